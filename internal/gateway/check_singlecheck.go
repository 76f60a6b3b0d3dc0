package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/barrier"
)

// CheckResponder is the connection's side of a check that waits without a goroutine.
type CheckResponder = interface {
	// Post runs task later, preferably on the goroutine that serves the connection. It must not block or run task itself, because
	// its caller may hold a shard's lock.
	Post(task func())
	// Respond is called once, by the call that starts the check or by a posted task. The result is valid or invalid unless err is set.
	// The response and its strings and lists are reused after the call.
	Respond(response *tessalyv1.CheckResponse, err error)
}

// singleCheck serves a protocol that has one check per request: it awaits a round, authorizes the caller, and checks the token.
// Each step may have to wait, which wait does on the caller's goroutine, and respondLater without one.
type singleCheck struct {
	caller      caller
	tokenString string
	requirement registry.Requirement
	arrival     freshness.Instant
	sendTime    int64

	// storage receives the result. Nil selects the attempt's own response.
	storage *tessalyv1.CheckResponse
	// round is zero unless the request was parked.
	round barrier.Round
	// responder is that of respondLater.
	responder CheckResponder
	// resumeTask is resumeAtResponder. It stays with the pooled value, so that a check allocates no closure.
	resumeTask func()

	// attempt is the present step, or nil before the barrier: memory that has waited for a round is no longer in the processor's
	// cache. It is the check of the token once isAuthorized is true.
	attempt      *tokenAttempt
	isAuthorized bool

	// Once isDone is true, response is valid or invalid, or err is set.
	isDone   bool
	response *tessalyv1.CheckResponse
	err      error
}

var singleCheckPool = sync.Pool{New: func() any { return new(singleCheck) }}

// startCheck validates the request. One call of wait or respondLater must follow.
func (c *caller) startCheck(tokenString string, arrival freshness.Instant, sendTime int64, requirement registry.Requirement) *singleCheck {
	s := singleCheckPool.Get().(*singleCheck)
	if s.err = requirement.Validate(); s.err != nil {
		s.isDone = true
		return s
	}
	s.caller, s.tokenString, s.requirement = *c, tokenString, requirement
	s.sendTime, s.arrival = c.filterSendTime(sendTime), arrival
	return s
}

// authorizeCaller is the first step after the barrier.
func (s *singleCheck) authorizeCaller() {
	s.attempt = tokenAttemptPool.Get().(*tokenAttempt)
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
	if s.attempt.check.tryNow(s.tokenString, cmp.Or(s.storage, &s.attempt.response)) {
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

func (s *singleCheck) sampleLatency() {
	if s.attempt != nil {
		s.caller.gateway.checkLatency.sampleRequest(s.arrival.Monotonic, s.round)
	}
}

// release ends the use of s, and of a response that shares the attempt's storage.
func (s *singleCheck) release() {
	if s.attempt != nil {
		tokenAttemptPool.Put(s.attempt)
	}
	*s = singleCheck{resumeTask: s.resumeTask}
	singleCheckPool.Put(s)
}

// wait returns the result, which is storage unless the check had to wait at its shard.
func (s *singleCheck) wait(ctx context.Context, storage *tessalyv1.CheckResponse) (*tessalyv1.CheckResponse, error) {
	if s.storage = storage; !s.isDone {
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
	defer s.release()
	if s.sampleLatency(); s.err != nil {
		return nil, s.err
	}
	// The result outlasts the attempt, and keeps the part of its storage that it uses.
	s.attempt.check.storage.Detach()
	return s.response, nil
}

// respondLater ends the check without blocking. Each wait ends within freshness.QueryTimeout.
func (s *singleCheck) respondLater(responder CheckResponder) {
	if s.responder = responder; s.isDone {
		s.respondOrSubmit()
		return
	}
	if s.resumeTask == nil {
		s.resumeTask = s.resumeAtResponder
	}
	if rounds := &s.caller.gateway.prober; rounds.mayUseLease(s.arrival, s.sendTime) || !rounds.park(s.arrival, 1, s) {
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
		s.sampleLatency()
		responder.Respond(s.response, s.err)
		s.release()
		return
	}
	s.attempt.check.submit(func(finished *check) {
		responder.Post(func() {
			s.finishStep(finished)
			s.respondOrSubmit()
		})
	})
}
