package grpcserver

import (
	"time"

	"golang.org/x/sys/unix"
)

// setTimeSlice sets the calling thread's time slice, or restores the default if slice is zero. That needs no privilege,
// and does not change the thread's share of the CPU. Linux before 6.12 ignores it, and a refusal only costs latency.
func setTimeSlice(slice time.Duration) {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
