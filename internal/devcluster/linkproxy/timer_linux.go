package linkproxy

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd through the Go poller. On Linux the runtime's own timers round up
// to whole milliseconds, which is as long as the delay to emulate. See journal/link-proxy.md.
type preciseTimer struct {
	descriptor int
	file       *os.File
	// expirationCount receives the timerfd's counter.
	expirationCount [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (t *preciseTimer) sleepUntil(dueTime time.Time) error {
	duration := time.Until(dueTime)
	if duration <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set timerfd: duration=%s: %w", duration, err)
	}
	_, err := t.file.Read(t.expirationCount[:])
	return err
}

func (t *preciseTimer) close() { _ = t.file.Close() }
