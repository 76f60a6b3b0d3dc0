package gateway

import (
	"context"
	"errors"
	"sync"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/barrier"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// CheckResponder is the connection's side of a check that waits without a goroutine.
type CheckResponder = interface {
	// Post runs task later, preferably on the goroutine that serves the connection. It must not block or run task itself, because
	// its caller may hold a shard's lock.
	Post(task func())
	// Respond is called once, by the call that starts the check or by a posted task. The result is valid or invalid unless err is set.
	Respond(response *tessalyv1.CheckResponse, err error)
}

// callResponder is the CheckResponder of a unary gRPC call.
type callResponder grpcserver.Call

func (r *callResponder) Post(task func()) { (*grpcserver.Call)(r).Post(task) }

func (r *callResponder) Respond(response *tessalyv1.CheckResponse, err error) {
	(*grpcserver.Call)(r).Respond(response, err)
}

// singleCheck serves a protocol that has one check per request: it awaits a round, authorizes the caller, and checks the token.
// Each step may have to wait, which wait does on the caller's goroutine, and respondLater without one.
type singleCheck struct {
	caller      caller
	tokenString string
	requirement registry.Requirement
	arrival     freshness.Instant
	sendTime    int64

	// isStarted is set once the request has passed the barrier, where it has awaited round.
	isStarted bool
	round     barrier.Round
	// responder is that of respondLater.
	responder CheckResponder
	// resumeTask is resumeAtResponder. It stays with the pooled value, so that a check allocates no closure.
	resumeTask func()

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
	if c.gateway.prober.mayUseLease(s.arrival, s.sendTime) {
		s.authorizeCaller()
	}
	return s
}

// authorizeCaller is the first step after the barrier.
func (s *singleCheck) authorizeCaller() {
	s.isStarted = true
	if access, isDecided, err := s.attempt.tryAuthorizeChecks(&s.caller, s.arrival, s.sendTime); isDecided {
		s.checkToken(access, err)
	}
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
		s.finishStep(&s.attempt.check)
	}
}

// finishStep takes the result of the present step.
func (s *singleCheck) finishStep(finished *check) {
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
	if s.isStarted {
		s.caller.gateway.checkLatency.sampleRequest(s.arrival.Monotonic, s.round)
	}
	storage := s.attempt.check.storage
	storage.Detach()
	*s = singleCheck{resumeTask: s.resumeTask}
	s.attempt.check.storage = storage
	singleCheckPool.Put(s)
	return response, err
}

func (s *singleCheck) wait(ctx context.Context) (*tessalyv1.CheckResponse, error) {
	if !s.isDone && !s.isStarted {
		var err error
		if s.round, err = s.caller.gateway.awaitRound(ctx, s.arrival, s.sendTime); err != nil {
			s.fail(err)
		} else {
			s.authorizeCaller()
		}
	}
	for !s.isDone {
		if finished, err := s.attempt.check.wait(ctx); err != nil {
			s.fail(err)
		} else {
			s.finishStep(finished)
		}
	}
	return s.takeResult()
}

// respondLater ends the check without blocking. Each wait ends within freshness.QueryTimeout.
func (s *singleCheck) respondLater(responder CheckResponder) {
	if s.responder = responder; s.isDone || s.isStarted {
		s.respondOrSubmit()
		return
	}
	if s.resumeTask == nil {
		s.resumeTask = s.resumeAtResponder
	}
	if !s.caller.gateway.prober.park(s.arrival, 1, s) {
		s.resumeAtResponder()
	}
}

// Resume implements barrier.Waiter.
func (s *singleCheck) Resume(round barrier.Round) {
	s.round = round
	s.responder.Post(s.resumeTask)
}

func (s *singleCheck) resumeAtResponder() {
	s.authorizeCaller()
	s.respondOrSubmit()
}

func (s *singleCheck) respondOrSubmit() {
	responder := s.responder
	if s.isDone {
		responder.Respond(s.takeResult())
		return
	}
	s.attempt.check.submit(func(finished *check) {
		responder.Post(func() {
			s.finishStep(finished)
			s.respondOrSubmit()
		})
	})
}
