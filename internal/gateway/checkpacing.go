package gateway

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// The estimated CPU time of a gRPC message and of an HTTP request, with their system calls, and of each token.
const (
	workPerMessage     = 40 * time.Microsecond
	workPerHTTPRequest = 80 * time.Microsecond
	workPerToken       = 2 * time.Microsecond
)

// paceChecks precedes the checks of one request or message, whose context is ctx. It keeps the connection's reader during
// a wait, so that the backlog stays with the caller. The poller's runners never wait: they limit themselves.
func (g *Gateway) paceChecks(ctx context.Context, messageWork time.Duration, checkCount int) {
	g.metrics.checkRate.countMessage(checkCount)
	g.paceWork(ctx, messageWork+time.Duration(checkCount)*workPerToken)
}

func (g *Gateway) paceWork(ctx context.Context, work time.Duration) {
	if pacer := g.admission.checks; pacer.IsPacing() && !grpcserver.IsOnRunner(ctx) {
		pacer.Wait(work)
	}
}
