// Package watchdog ends work that has stopped making progress, however long the work itself may take.
package watchdog

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// ticksPerTimeout divides the timeout. A pause of the whole process counts as one tick.
const ticksPerTimeout = 10

// ErrStalled is the error of work that Run has abandoned.
var ErrStalled = errors.New("no progress")

type contextKey struct{}

type state struct {
	hasProgressed   atomic.Bool
	suspensionCount atomic.Int64
}

// Run returns the result of work, or ErrStalled once work has not called RecordProgress for timeout. It then cancels the context
// of work but does not wait for it, because no context interrupts a read from a stalled disk.
func Run[T any](ctx context.Context, timeout time.Duration, work func(context.Context) (T, error)) (none T, _ error) {
	var (
		watched state
		value   T
	)
	ctx, cancel := context.WithCancel(context.WithValue(ctx, contextKey{}, &watched))
	defer cancel()
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = work(ctx)
		done <- err
	}()
	ticker := time.NewTicker(timeout / ticksPerTimeout)
	defer ticker.Stop()
	for idleTickCount := 0; idleTickCount < ticksPerTimeout; {
		select {
		case err := <-done:
			return value, err
		case <-ticker.C:
			if idleTickCount++; watched.suspensionCount.Load() > 0 || watched.hasProgressed.Swap(false) {
				idleTickCount = 0
			}
		}
	}
	return none, fmt.Errorf("%w for timeout=%s", ErrStalled, timeout)
}

// RecordProgress restarts the timeout of the Run that ctx comes from, if any.
func RecordProgress(ctx context.Context) {
	if watched, found := ctx.Value(contextKey{}).(*state); found && !watched.hasProgressed.Load() {
		watched.hasProgressed.Store(true)
	}
}

// Suspend stops that timeout until resume is called. It is for a wait on a peer, whose failure is detected otherwise.
func Suspend(ctx context.Context) (resume func()) {
	watched, found := ctx.Value(contextKey{}).(*state)
	if !found {
		return func() {}
	}
	watched.suspensionCount.Add(1)
	return func() {
		RecordProgress(ctx)
		watched.suspensionCount.Add(-1)
	}
}
