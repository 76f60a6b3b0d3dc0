package loadgen

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// dedicateThread binds the goroutine to its thread until it exits, and removes the thread's default
// timer slack of 50 µs. If the kernel refuses, the slack shows in the reported scheduling lag.
func dedicateThread() {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
}

// sleepPrecisely avoids Go's timers, which an idle process rounds up to a millisecond. A signal may end
// the sleep early.
func sleepPrecisely(duration time.Duration) {
	interval := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&interval, nil)
}
