package gateway

import (
	"context"
	"errors"
	"sync"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// singleCheck serves a protocol that has one check per request: it authorizes the caller, and then checks the token.
// Either step may have to wait, which wait does on the caller's goroutine, and respondLater without one.
type singleCheck struct {
	caller      caller
	tokenString string
	requirement registry.Requirement
	arrival     freshness.Instant
	sendTime    int64

	// attempt is the present step. It is the check of the token once isAuthorized is true.
	attempt      tokenAttempt
	isAuthorized bool

	// response is the storage for the result until isDone is true. Then it is valid or invalid, or err is set.
	response *tessalyv1.CheckResponse
	err      error
	isDone   bool
}

// singleCheckPool holds values that have only a storage, which no response shares.
var singleCheckPool = sync.Pool{New: func() any { return new(singleCheck) }}

// startCheck does what needs no wait. One call of wait or respondLater must follow. Unless the check has to wait, its response
// is storage.
func (c *caller) startCheck(tokenString string, sendTime int64, requirement registry.Requirement, storage *tessalyv1.CheckResponse) *singleCheck {
	s := singleCheckPool.Get().(*singleCheck)
	if s.err = requirement.Validate(); s.err != nil {
		s.isDone = true
		return s
	}
	s.caller, s.tokenString, s.requirement, s.response = *c, tokenString, requirement, storage
	s.sendTime, s.arrival = c.filterSendTime(sendTime), c.gateway.readClocks()
	if access, isDecided, err := s.attempt.tryAuthorizeChecks(&s.caller, s.arrival, s.sendTime); isDecided {
		s.checkToken(access, err)
	} else {
		c.gateway.prefetchProofs(s.arrival, s.sendTime, tokenString)
	}
	return s
}

// checkToken takes the result of the authorization.
func (s *singleCheck) checkToken(access *registry.Access, err error) {
	if err != nil {
		s.fail(err)
		return
	}
	s.isAuthorized = true
	s.attempt.check.begin(s.caller.gateway, access, s.arrival, s.sendTime)
	if s.attempt.check.tryNow(s.tokenString, s.response) {
		s.resume(&s.attempt.check)
	}
}

// resume takes the result of the present step.
func (s *singleCheck) resume(finished *check) {
	switch {
	case !s.isAuthorized:
		s.checkToken(s.caller.authorizeToken(finished))
	case finished.response.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE:
		s.fail(errNotFresh)
	default:
		s.requirement.Apply(finished.response)
		s.caller.gateway.metrics.countChecks(finished.response)
		s.response, s.isDone = finished.response, true
	}
}

func (s *singleCheck) fail(err error) {
	if errors.Is(err, errNotFresh) {
		s.caller.gateway.metrics.checks[tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE].Inc()
	}
	s.err, s.isDone = err, true
}

// takeResult ends the use of s.
func (s *singleCheck) takeResult() (response *tessalyv1.CheckResponse, err error) {
	if err = s.err; err == nil {
		response = s.response
	}
	storage := s.attempt.check.storage
	storage.Detach()
	*s = singleCheck{}
	s.attempt.check.storage = storage
	singleCheckPool.Put(s)
	return response, err
}

func (s *singleCheck) wait(ctx context.Context) (*tessalyv1.CheckResponse, error) {
	for !s.isDone {
		if finished, err := s.attempt.check.wait(ctx); err != nil {
			s.fail(err)
		} else {
			s.resume(finished)
		}
	}
	return s.takeResult()
}

// respondLater requires that isDone is false. Each wait ends within freshness.QueryTimeout.
func (s *singleCheck) respondLater(call *grpcserver.Call) {
	s.attempt.check.submit(func(finished *check) {
		call.Post(func() {
			if s.resume(finished); s.isDone {
				call.Respond(s.takeResult())
			} else {
				s.respondLater(call)
			}
		})
	})
}
