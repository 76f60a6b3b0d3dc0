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
	// minRecheckDuration is the least part of maxUncheckedDuration with which a request is admitted.
	minRecheckDuration = 50 * time.Millisecond
)

// watch is the state of an admitted request, whose token may be refused later.
type watch struct {
	secret string
	// checkTime is the start of the check that admitted the request.
	checkTime time.Time
	// cancel ends the request's context.
	cancel context.CancelCauseFunc
	// refusal is set before refused is closed.
	refusal *refusalError
	refused chan struct{}
}

// admitRequest returns the request's context, which the caller must cancel through the watch.
func (a *Authorizer) admitRequest(parent context.Context, secret string) (context.Context, *watch, *refusalError) {
	checkTime := time.Now()
	ctx, refusal := a.checkToken(parent, secret)
	// An answer after a failover leaves too little of maxUncheckedDuration for the next check.
	if refusal == nil && time.Since(checkTime) > maxUncheckedDuration-minRecheckDuration {
		checkTime = time.Now()
		if ctx, refusal = a.checkToken(parent, secret); refusal == nil && time.Since(checkTime) >= maxUncheckedDuration {
			refusal = errUnavailable
		}
	}
	if refusal != nil {
		return nil, nil, refusal
	}
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &watch{secret: secret, checkTime: checkTime, cancel: cancel, refused: make(chan struct{})}, nil
}

// refuse may be called once.
func (w *watch) refuse(refusal *refusalError) {
	w.refusal = refusal
	close(w.refused)
	w.cancel(refusal)
}

func (w *watch) getRefusal() error {
	select {
	case <-w.refused:
		return w.refusal
	default:
		return nil
	}
}

// runUntilRefused calls transfer on another goroutine, and abandons it at a refusal. A panic of transfer continues on the caller's
// goroutine, where the server can recover from it.
func (w *watch) runUntilRefused(transfer func() error) error {
	type transferResult struct {
		err        error
		panicValue any
	}
	results := make(chan transferResult, 1)
	go func() {
		var err error
		defer func() { results <- transferResult{err, recover()} }()
		err = transfer()
	}()
	select {
	case result := <-results:
		if result.panicValue != nil {
			panic(result.panicValue)
		}
		return result.err
	case <-w.refused:
		return w.refusal
	}
}

// watchToken checks secret periodically until stop is called, and calls refuse once if it is invalid or cannot be checked in time.
// checkTime is the start of its last valid check. After stop returns, refuse is not running and will not be called. A request
// shorter than recheckInterval starts no goroutine.
func (a *Authorizer) watchToken(secret string, checkTime time.Time, refuse func(*refusalError)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	deadline, done := checkTime.Add(maxUncheckedDuration), make(chan struct{})
	timer := time.AfterFunc(time.Until(checkTime.Add(recheckInterval)), func() {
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
