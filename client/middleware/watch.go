package middleware

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	// maxUncheckedDuration is how long a request continues after the start of its latest valid check. It leaves 100 ms of
	// the promised second for ending the request.
	maxUncheckedDuration = 900 * time.Millisecond
	// recheckInterval leaves a check the rest of maxUncheckedDuration for a failover.
	recheckInterval = 250 * time.Millisecond
)

// watchToken checks secret periodically until stop is called, and calls refuse once if it is invalid or cannot be checked in time.
// After stop returns, refuse is not running and will not be called. A request shorter than recheckInterval starts no goroutine.
func (a *Authorizer) watchToken(secret string, refuse func(*refusalError)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	deadline, done := time.Now().Add(maxUncheckedDuration), make(chan struct{})
	timer := time.AfterFunc(recheckInterval, func() {
		defer close(done)
		if refusal := a.waitForRefusal(ctx, secret, deadline); ctx.Err() == nil {
			refuse(refusal)
		}
	})
	return func() {
		cancel()
		if timer.Stop() {
			close(done)
		}
		<-done
	}
}

// waitForRefusal also returns when ctx ends. Each valid check extends deadline.
func (a *Authorizer) waitForRefusal(ctx context.Context, secret string, deadline time.Time) *refusalError {
	for {
		start := time.Now()
		checkContext, cancel := context.WithDeadline(ctx, deadline)
		_, refusal := a.checkToken(checkContext, secret)
		cancel()
		if refusal == nil {
			deadline = start.Add(maxUncheckedDuration)
		} else if refusal.code != codes.Unavailable {
			return refusal
		}
		if !wakeup.Sleep(ctx, min(recheckInterval-time.Since(start), time.Until(deadline))) || !time.Now().Before(deadline) {
			return errUnavailable
		}
	}
}
