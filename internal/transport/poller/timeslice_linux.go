package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

// shortTimeSlice is the shortest that Linux accepts.
const shortTimeSlice = 100 * time.Microsecond

// preemptingThread gives a short time slice to the thread on which a runner waits. When input wakes that thread, it preempts
// the compaction or collection that holds its core, instead of queuing for a whole time slice. See journal/check-latency.md.
//
// The goroutine is not locked to the thread, since the runtime would then wake two threads to resume it. The zero value has no thread.
type preemptingThread struct{ id int }

// enable moves the short time slice to the calling thread.
func (t *preemptingThread) enable() {
	if id := unix.Gettid(); id != t.id {
		t.restore()
		t.id = id
		setTimeSlice(id, shortTimeSlice)
	}
}

func (t *preemptingThread) restore() {
	if t.id != 0 {
		setTimeSlice(t.id, 0)
		t.id = 0
	}
}

// setTimeSlice restores the default if slice is zero. It needs no privilege, and does not change the thread's share of the
// CPU. Linux before 6.12 ignores it, and a refusal only costs latency.
func setTimeSlice(threadID int, slice time.Duration) {
	// A thread that has ended may have left its ID to another process.
	if unix.Tgkill(unix.Getpid(), threadID, 0) != nil {
		return
	}
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
		attributes.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
}
