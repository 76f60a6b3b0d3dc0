//go:build !linux

package linkproxy

import "time"

// preciseTimer uses the runtime's timers, whose kqueue timeouts have nanosecond resolution.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleepUntil(dueTime time.Time) error {
	time.Sleep(time.Until(dueTime))
	return nil
}

func (*preciseTimer) close() {}
