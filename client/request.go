package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/requestid"
)

const (
	// firstAttemptTimeout bounds the wait for one responsive gateway while there are others. It exceeds
	// the write stall after a node's failure, and doubles each time that an attempt has used most of it.
	firstAttemptTimeout = 2 * time.Second
	minRetryDelay       = 10 * time.Millisecond
	maxRetryDelay       = 250 * time.Millisecond
	// A gateway is avoided for failureAvoidance times the duration of an attempt that it failed, and
	// for at least minAvoidance, so that retesting a silent gateway takes a small share of the time.
	failureAvoidance = 5
	minAvoidance     = time.Second
	// overloadRetriesPerSecond bounds what one client adds to an overload by retrying. A request whose turn
	// is further away than maxOverloadWait fails instead.
	overloadRetriesPerSecond = 200
	maxOverloadWait          = time.Second
)

// attempt is one try of a request on one gateway. It implements grpc.ClientConnInterface.
type attempt struct {
	*grpc.ClientConn
	gateway *gateway
	peer    peer.Peer
	// isSentOnStream is set once a write stream may have sent the attempt.
	isSentOnStream bool
}

func (a *attempt) useRevocationConnection() { a.ClientConn = a.gateway.revocationConnection }

// Invoke makes a unary call and records whether it reached a connection.
func (a *attempt) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	return a.ClientConn.Invoke(ctx, method, request, response, append([]grpc.CallOption{grpc.Peer(&a.peer)}, options...)...)
}

// mayHaveArrived is false if the call failed before gRPC had an established connection for it.
func (a *attempt) mayHaveArrived() bool { return a.peer.Addr != nil || a.isSentOnStream }

// retryPolicy has the times of one request's attempts.
type retryPolicy struct {
	// timeout covers all attempts, and attemptTimeout the first.
	timeout, attemptTimeout time.Duration
	// minWatchDelay is how long an attempt runs at least before a health check can end it.
	minWatchDelay time.Duration
	// waitAfterRefusal reports whether a request that was refused as overloaded may be sent again.
	waitAfterRefusal func(ctx context.Context, isRevocation bool) bool
}

// runWithRetries calls send on one gateway after another until it succeeds, fails with an error that
// is not retryable, or runs out of time. It returns the last attempt's error, or that of an earlier
// attempt if only that one reached a gateway.
func (c *Client) runWithRetries(ctx context.Context, send func(context.Context, *attempt) error) *Error {
	return c.runWithPolicy(ctx, retryPolicy{timeout: c.options.RequestTimeout, attemptTimeout: firstAttemptTimeout, waitAfterRefusal: c.waitForOverloadRetry}, send)
}

func (c *Client) runWithPolicy(ctx context.Context, policy retryPolicy, send func(context.Context, *attempt) error) *Error {
	ctx, cancel := context.WithTimeout(c.pinAdminToken(ctx), policy.timeout)
	defer cancel()
	attemptTimeout, retryDelay := policy.attemptTimeout, minRetryDelay
	var failure *Error
	var triedGateways, rejectingGateways uint64
	attemptCount, abandonedCount, hasReachedGateway := 0, 0, false
	for c.lifetime.Err() == nil {
		g := c.selectRequestGateway(triedGateways)
		if triedGateways&g.bit != 0 {
			triedGateways = 0
		}
		triedGateways |= g.bit
		attemptCount++
		if !c.hasFailover() {
			attemptTimeout = c.options.RequestTimeout
		}
		startTime := c.readElapsed()
		// If every gateway seems silent, they or this process are busy, and further attempts would add load.
		watchDelay := attemptTimeout
		if attemptCount < len(c.routing.Load().gateways) {
			watchDelay = max(computeWatchDelay(abandonedCount), policy.minWatchDelay)
		}
		isRevocation := false
		mayHaveArrived, err := g.runAttempt(ctx, attemptTimeout, watchDelay, func(ctx context.Context, connection *attempt) error {
			err := send(ctx, connection)
			if errors.Is(ctx.Err(), context.Canceled) {
				abandonedCount++
			}
			isRevocation = connection.ClientConn == g.revocationConnection
			return err
		})
		if err == nil {
			return nil
		}
		latest := convertError(err)
		if g.isFinal(latest, &rejectingGateways) {
			return latest
		} else if latest.isCertificateRejected {
			latest = newError(ReasonUnavailable, "%s", latest.Message)
		}
		if latest.Reason == ReasonAttemptExpired {
			c.suspendAttemptTimes(latest)
		}
		// An attempt that was cut short or found no connection says less about the cause than the one before it.
		if failure == nil || ctx.Err() == nil && (mayHaveArrived || !hasReachedGateway) {
			hasReachedGateway = mayHaveArrived
			failure = newError(latest.Reason, "gateway=%s: %s", g.endpoint.Address, latest.Message)
		}
		now := c.readElapsed()
		if latest.Reason == ReasonUnavailable && !errors.Is(ctx.Err(), context.Canceled) {
			g.avoidRequestsUntil.Store(int64(now + max(minAvoidance, failureAvoidance*(now-startTime))))
		}
		// A gateway ends a step that is too long after three quarters of the timeout.
		if now-startTime >= attemptTimeout*2/3 {
			attemptTimeout *= 2
		}
		if latest.Reason == ReasonOverloaded && !policy.waitAfterRefusal(ctx, isRevocation) || !sleepWithJitter(ctx, retryDelay) {
			return failure.withContextError(ctx)
		}
		retryDelay = min(2*retryDelay, maxRetryDelay)
	}
	return newClosedError()
}

// sleepWithJitter waits for between half of maxDelay and all of it. It returns false if ctx has ended.
func sleepWithJitter(ctx context.Context, maxDelay time.Duration) bool {
	return wakeup.Sleep(ctx, maxDelay/2+rand.N(maxDelay/2))
}

// waitForOverloadRetry is the retryPolicy.waitAfterRefusal of every request but a large batch.
func (c *Client) waitForOverloadRetry(ctx context.Context, isRevocation bool) bool {
	if isRevocation {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, maxOverloadWait)
	defer cancel()
	return c.overloadRetries.Wait(ctx) == nil
}

// runAttempt calls send. From watchDelay on, it cancels the call once the gateway has failed.
func (g *gateway) runAttempt(
	ctx context.Context, timeout, watchDelay time.Duration, send func(context.Context, *attempt) error,
) (mayHaveArrived bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if watchDelay < timeout {
		defer time.AfterFunc(watchDelay, func() {
			if g.waitForFailure(ctx) {
				cancel()
			}
		}).Stop()
	}
	call, startTime := &attempt{ClientConn: g.requestConnection, gateway: g}, g.client.readElapsed()
	err = send(ctx, call)
	if ctx.Err() == nil && call.mayHaveArrived() {
		now := g.client.readElapsed()
		g.lastReplyTime.Store(int64(now))
		g.requestLatency.observe(now - startTime)
	}
	return call.mayHaveArrived(), err
}

// selectRequestGateway prefers a gateway that this request has not tried, then one that has not
// failed a request recently, then by the rank that checks use.
func (c *Client) selectRequestGateway(triedGateways uint64) *gateway {
	now := int64(c.readElapsed())
	return c.routing.Load().selectGateway(func(g *gateway) int {
		rank := g.computeRetryRank(triedGateways)
		if now < g.avoidRequestsUntil.Load() {
			rank += rankPenalty
		}
		if triedGateways&g.bit != 0 {
			rank += 2 * rankPenalty
		}
		return rank
	})
}

// Connection returns a connection for the generated clients of other services on the gateways. Unary calls are retried across
// gateways, and fail with an *Error. Each has a request ID and an attempt time in its metadata, by which a change of the membership takes
// effect once. Any other call must be idempotent. A streaming call goes to the best gateway and is not retried.
func (c *Client) Connection() grpc.ClientConnInterface { return failoverConnection{client: c} }

type failoverConnection struct {
	client *Client
	// hasUnrecordedRejections is set for calls of which a delayed attempt can succeed after another was rejected.
	hasUnrecordedRejections bool
}

func (f failoverConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	ctx = metadata.AppendToOutgoingContext(ctx, tessalyv1.RequestIDMetadataKey, requestid.Generate())
	var state writeState
	failure := f.client.runWithRetries(ctx, func(ctx context.Context, connection *attempt) error {
		err := connection.Invoke(f.client.attachAttemptTime(ctx), method, request, response, options...)
		if err != nil {
			state.recordFailure(convertError(err), connection.mayHaveArrived())
		}
		return err
	})
	switch {
	case failure == nil:
		return nil
	case f.hasUnrecordedRejections && state.hasUnknownAttempt && failure.Reason != ReasonUnavailable:
		return newError(ReasonUnavailable, "an attempt got no answer, and another was rejected: %s", failure.Message)
	default:
		return failure
	}
}

func (f failoverConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return f.client.selectRequestGateway(0).requestConnection.NewStream(ctx, description, method, options...)
}
