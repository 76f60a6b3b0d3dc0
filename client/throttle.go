package client

import (
	"context"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// throttleDuration is how long writes stay throttled after a gateway has refused one.
const throttleDuration = time.Second

var errThrottled = newError(ReasonOverloaded, "not sent, because the cluster is overloaded")

// writeThrottle keeps writes from an overloaded cluster, which must receive and decode each one that it refuses.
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

func (t *writeThrottle) finishAttempt(now time.Duration, isRefused bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inFlightCount--
	if !isRefused {
		return
	}
	if now >= t.endTime {
		t.limit = t.inFlightCount
	} else {
		t.limit = max(min(t.limit-1, t.inFlightCount), 0)
	}
	t.endTime = now + throttleDuration
}

// runWrite is runWithRetries for operations. Revocations use a connection of their own, and are never throttled.
func (c *Client) runWrite(ctx context.Context, operations []*tessalyv1.Operation, send func(context.Context, *attempt) error) *Error {
	isRevocation, isRefused := areRevocations(operations), false
	return c.runWithRetries(ctx, func(ctx context.Context, connection *attempt) error {
		if isRevocation {
			connection.useRevocationConnection()
			return send(ctx, connection)
		}
		if !c.throttle.startAttempt(c.readElapsed(), isRefused) {
			isRefused = true
			return errThrottled
		}
		err := send(ctx, connection)
		isRefused = err != nil && convertError(err).Reason == ReasonOverloaded
		c.throttle.finishAttempt(c.readElapsed(), isRefused)
		return err
	})
}

func areRevocations(operations []*tessalyv1.Operation) bool {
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
