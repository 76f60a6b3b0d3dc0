package gateway

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// The estimated CPU time of a gRPC message and of an HTTP request, with their system calls, and of each token.
const (
	workPerMessage     = 40 * time.Microsecond
	workPerHTTPRequest = 80 * time.Microsecond
	workPerToken       = 2 * time.Microsecond
)

// A refused message is part of a backlog, so it shares its system calls with others. None of its tokens is parsed.
const (
	workPerRefusedMessage = 4 * time.Microsecond
	workPerRefusedToken   = 100 * time.Nanosecond
	// minPacedRefusalWork accumulates before a stream waits, because a wait costs more than a refusal.
	minPacedRefusalWork = 200 * time.Microsecond
)

// paceSingleCheck precedes the check of one request, whose context is ctx.
func (g *Gateway) paceSingleCheck(ctx context.Context, requestWork time.Duration) {
	g.metrics.checkRate.countMessage(1)
	g.paceWork(ctx, overload.KindSingleRequest, requestWork+workPerToken)
}

// paceBatch precedes the checks of one message, and returns false if they must be refused.
func (s *checkStream) paceBatch(ctx context.Context, checkCount int) (isAdmitted bool) {
	g, kind := s.gateway, overload.KindLargeBatch
	if checkCount < minChecksPerMessage {
		kind = overload.KindSmallBatch
	}
	g.metrics.checkRate.countMessage(checkCount)
	isPacing, work := g.admission.checks.IsPacing(), workPerMessage+time.Duration(checkCount)*workPerToken
	if isAdmitted = s.backlog.admitMessage(s.call, g.options.Clock.Monotonic(), checkCount, isPacing); !isAdmitted {
		if s.refusalWork += workPerRefusedMessage + time.Duration(checkCount)*workPerRefusedToken; s.refusalWork < minPacedRefusalWork {
			return false
		}
		kind, work, s.refusalWork = overload.KindRefusal, s.refusalWork, 0
	}
	if isPacing {
		runningTime := g.paceWork(ctx, kind, work)
		s.backlog.countPacingDelay(g.options.Clock.Monotonic(), runningTime)
	}
	return isAdmitted
}

// paceWork keeps the connection's reader during a wait, so that the backlog stays with the caller. The poller's runners never
// wait: they limit themselves. It returns the result of overload.Pacer.Wait.
func (g *Gateway) paceWork(ctx context.Context, kind overload.MessageKind, work time.Duration) (runningTime time.Duration) {
	if pacer := g.admission.checks; pacer.IsPacing() && !grpcserver.IsOnRunner(ctx) {
		return pacer.Wait(overload.Flow{Principal: connlimit.FromContext(ctx).GetPrincipal(), Kind: kind}, work)
	}
	return 0
}

// submitFromBatch is submit for one of a message's checkCount checks. Large batches queue at a lock of their own, so that a single
// check competes with one of them at a time. Its connection could otherwise make one check for each batch of every stream.
func (c *check) submitFromBatch(checkCount int, done func(*check)) {
	if target := c.shard; checkCount >= minChecksPerMessage {
		target.callerQueue.Lock(&target.batchMutex)
		defer target.batchMutex.Unlock()
	}
	c.submit(done)
}
