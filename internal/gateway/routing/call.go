// Package routing carries a gateway's calls to the leaders of shards, and repeats them after a change of leader.
package routing

import (
	"cmp"
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// LeaderTimeout bounds a call to a shard's leader, with its retries.
	LeaderTimeout = 10 * time.Second
	// leaderRetryInterval is the wait before a store that refused is asked again.
	leaderRetryInterval = 25 * time.Millisecond
	// maxPausedRetryInterval ends the growth of that wait for an issuance that a prefix revocation has paused.
	maxPausedRetryInterval = 250 * time.Millisecond
)

// Errors of a gateway that cannot serve a request.
var (
	ErrNotFresh = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the gateway cannot prove that its state is current: it is loading, has no contact with a majority, a recovery has quarantined the token, or the clocks disagree on its expiry")
	ErrStopping = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the gateway is stopping")
)

// Router calls the leaders of shards. It is safe for concurrent use.
type Router struct {
	// FindLeader returns the route to a shard's leader, if one is known, and a channel that is closed when the next leader is found.
	FindLeader func(shard uint32) (found *Route, leaderFound <-chan struct{}, isCutOff bool)
	// Stopped is closed once every shard has stopped serving.
	Stopped <-chan struct{}
}

// CallLeader is CallLeaderConnection for a call of the shard service.
func (r *Router) CallLeader(ctx context.Context, shard uint32, call func(context.Context, nodepb.ShardServiceClient) error) error {
	return r.CallLeaderConnection(ctx, shard, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		return call(ctx, nodepb.NewShardServiceClient(connection))
	})
}

// CallLeaderConnection is Call.Run for a unary call.
func (r *Router) CallLeaderConnection(ctx context.Context, shard uint32, call func(context.Context, grpc.ClientConnInterface) error) error {
	attempts := r.NewCall(ctx, shard)
	defer attempts.Close()
	return attempts.Run(func(ctx context.Context, leader *Route) error { return leader.Call(ctx, call) })
}

// Call is the attempts of one call to a shard's leader. They must not overlap.
type Call struct {
	router *Router
	shard  uint32
	// ctx ends within LeaderTimeout.
	ctx    context.Context
	cancel context.CancelFunc
	// leaderFound is closed once the result of FindRoute is outdated.
	leaderFound <-chan struct{}
	// lastErr is nil until an attempt has failed.
	lastErr error
	// pausedCount counts the attempts that registry.ErrIssuancePaused has ended.
	pausedCount int
}

// NewCall returns a call that must be closed.
func (r *Router) NewCall(ctx context.Context, shard uint32) Call {
	call := Call{router: r, shard: shard, ctx: ctx, cancel: func() {}}
	if deadline, hasDeadline := ctx.Deadline(); !hasDeadline || time.Until(deadline) > LeaderTimeout {
		call.ctx, call.cancel = context.WithTimeout(ctx, LeaderTimeout)
	}
	return call
}

// GetContext returns the context of the attempts.
func (c *Call) GetContext() context.Context { return c.ctx }

// HasFailedAttempt reports whether an attempt has ended with an unknown outcome.
func (c *Call) HasFailedAttempt() bool { return c.lastErr != nil }

// Close must follow the last attempt.
func (c *Call) Close() { c.cancel() }

// Run calls attempt with the shard's leader, and again after each UNAVAILABLE or change of leader, so attempt must be
// safe to repeat. It fails with reason OVERLOADED only if no attempt can have had an effect; every other failure has
// reason UNAVAILABLE.
func (c *Call) Run(attempt func(context.Context, *Route) error) error {
	for mustWait := c.lastErr != nil; ; mustWait = true {
		if mustWait {
			if err := c.WaitForRetry(); err != nil {
				return err
			}
		}
		leader, err := c.FindRoute()
		if err != nil {
			return err
		}
		if leader != nil {
			if isFinal, err := c.RecordAttempt(attempt(c.ctx, leader)); isFinal {
				return err
			}
		}
	}
}

// FindRoute returns neither a route nor an error while a leader may still be found.
func (c *Call) FindRoute() (leader *Route, err error) {
	var isCutOff bool
	if leader, c.leaderFound, isCutOff = c.router.FindLeader(c.shard); isCutOff {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "shard %d has no leader that this gateway can reach", c.shard)
	}
	return leader, nil
}

// RecordAttempt returns the call's result if no attempt may follow.
func (c *Call) RecordAttempt(err error) (isFinal bool, result error) {
	switch code := status.Code(err); {
	case code == codes.OK:
		return true, nil
	case code == codes.ResourceExhausted && c.lastErr == nil:
		return true, apierror.NewShardOverloaded(c.shard, status.Convert(err).Message())
	case code != codes.Unavailable && code != codes.Canceled:
		return true, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "call to the leader of shard %d failed: %v", c.shard, err)
	}
	if c.lastErr = err; strings.HasSuffix(err.Error(), registry.ErrIssuancePaused.Error()) {
		c.pausedCount++
	}
	return false, nil
}

// computeRetryDelay grows only for a paused issuance, whose leader evaluates every attempt.
func (c *Call) computeRetryDelay() time.Duration {
	return min(time.Duration(max(c.pausedCount, 1))*leaderRetryInterval, maxPausedRetryInterval)
}

// WaitForRetry returns nil when the next attempt is due.
func (c *Call) WaitForRetry() error {
	select {
	case <-c.leaderFound:
		return nil
	case <-time.After(c.computeRetryDelay()):
		return nil
	case <-c.router.Stopped:
		return ErrStopping
	case <-c.ctx.Done():
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "no leader of shard %d answered in time: %v", c.shard, cmp.Or(c.lastErr, c.ctx.Err()))
	}
}
