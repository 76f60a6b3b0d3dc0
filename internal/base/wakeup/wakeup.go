// Package wakeup has the signals and waits with which goroutines wake each other.
package wakeup

import (
	"context"
	"time"
)

// Signal puts a value into a channel of capacity 1, unless it has one. It never blocks.
func Signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Sleep waits for duration or the end of ctx, and reports whether ctx has not ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
