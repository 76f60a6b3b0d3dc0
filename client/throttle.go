package client

import (
	"context"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const (
	// throttleDuration is the longest time that writes stay throttled after a gateway has refused one.
	throttleDuration = time.Second
	// A write that is answered within unqueuedWriteLatency has met no queue. An overloaded gateway's is 500 ms long.
	unqueuedWriteLatency = 100 * time.Millisecond
)

var errThrottled = newError(ReasonOverloaded, "not sent, because the gateway is overloaded")

// writeThrottle keeps writes from an overloaded gateway, which must receive and decode each one that it refuses.
// Every refusal lowers the limit on attempts in flight by one, and every retry raises it by one, so the gateways
// refuse about overloadRetriesPerSecond writes however many the callers start.
type writeThrottle struct {
	mutex         sync.Mutex
	inFlightCount int
	// limit applies until the elapsed time endTime.
	limit   int
	endTime time.Duration
}

// startAttempt reports whether an attempt may be sent. One that has waited for its turn to retry always may.
func (t *writeThrottle) startAttempt(now time.Duration, hasWaited bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hasWaited {
		t.limit++
	} else if now < t.endTime && t.inFlightCount >= t.limit {
		return false
	}
	t.inFlightCount++
	return true
}

// finishAttempt records the result of an attempt that was sent at startTime. failure is nil if it committed. A
// refusal by one shard changes no limit, because the gateway can still serve the others.
func (t *writeThrottle) finishAttempt(startTime, now time.Duration, failure *Error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inFlightCount--
	if failure == nil && now-startTime < unqueuedWriteLatency && startTime >= t.endTime-throttleDuration {
		// The overload has ended since the last refusal.
		t.endTime = 0
	}
	if !isGatewayRefusal(failure) {
		return
	}
	if now >= t.endTime {
		t.limit = t.inFlightCount
	} else {
		t.limit = max(min(t.limit-1, t.inFlightCount), 0)
	}
	t.endTime = now + throttleDuration
}

func isGatewayRefusal(failure *Error) bool {
	return failure != nil && failure.Reason == ReasonOverloaded && !failure.isShardOverloaded
}

// runWrite is runWithRetries for a write. Revocations use a connection of their own, and are never throttled.
func (c *Client) runWrite(ctx context.Context, isRevocation bool, send func(context.Context, *attempt) error) *Error {
	isRefused := false
	return c.runWithRetries(ctx, func(ctx context.Context, connection *attempt) error {
		if isRevocation {
			connection.useRevocationConnection()
			return send(ctx, connection)
		}
		throttle, startTime := &connection.gateway.throttle, c.readElapsed()
		if !throttle.startAttempt(startTime, isRefused) {
			isRefused = true
			return errThrottled
		}
		var failure *Error
		err := send(ctx, connection)
		if err != nil {
			failure = convertError(err)
		}
		isRefused = isGatewayRefusal(failure)
		throttle.finishAttempt(startTime, c.readElapsed(), failure)
		return err
	})
}

func areRevocations(operations ...*tessalyv1.Operation) bool {
	for _, operation := range operations {
		switch operation.GetKind().(type) {
		case *tessalyv1.Operation_RevokeToken, *tessalyv1.Operation_RevokeAccount, *tessalyv1.Operation_RevokeAccountTokens,
			*tessalyv1.Operation_RevokePrefix, *tessalyv1.Operation_RotateToken:
		default:
			return false
		}
	}
	return true
}
