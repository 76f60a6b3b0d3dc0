package grpcserver

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// busyReadInterval is the longest time between two reads of a busy stream.
	busyReadInterval  = time.Millisecond
	threadWaitTimeout = 2 * time.Millisecond
	// processorsPerWaitingThread bounds the waiting threads, because each keeps its processor for a while.
	processorsPerWaitingThread = 3
	// maxBoundThreads bounds the locked threads, including those whose handlers are blocked between two reads. The
	// runtime ends a process that has 10,000 threads.
	maxBoundThreads = 256
	// readerTimeSlice is the shortest that Linux accepts.
	readerTimeSlice = 100 * time.Microsecond
)

// readerThread lets the reader of a busy stream wait for input in the kernel, on a thread of its own whose time slice is
// short. Input then wakes that very thread, and it preempts the compaction or collection that holds its core. The
// runtime's poller would first need an idle thread, which may queue for a whole time slice. See journal/check-latency.md.
//
// It belongs to one goroutine, which must unbind it before it ends.
type readerThread struct {
	lastReadTime time.Time
	// boundCount is the counter that includes this thread, or nil if the goroutine is not bound.
	boundCount *atomic.Int32
}

// waitForInput may return before there is any. The goroutine is then not bound, since the runtime would wake two
// threads to resume it.
func (t *readerThread) waitForInput(c *connection) {
	previousReadTime := t.lastReadTime
	t.lastReadTime = time.Now()
	if t.lastReadTime.Sub(previousReadTime) > busyReadInterval {
		t.unbind()
		return
	}
	defer c.server.waitingThreadCount.Add(-1)
	if int(c.server.waitingThreadCount.Add(1)) > runtime.GOMAXPROCS(0)/processorsPerWaitingThread {
		t.unbind()
		return
	}
	if t.tryBind(&c.server.boundThreadCount) && !c.socket.WaitForInput(threadWaitTimeout) {
		t.unbind()
	}
}

// tryBind returns false if boundCount has reached maxBoundThreads.
func (t *readerThread) tryBind(boundCount *atomic.Int32) bool {
	if t.boundCount != nil {
		return true
	}
	if boundCount.Add(1) > maxBoundThreads {
		boundCount.Add(-1)
		return false
	}
	t.boundCount = boundCount
	runtime.LockOSThread()
	setTimeSlice(readerTimeSlice)
	// This thread may be the one that has just left the runtime's poller, and it will not return there while the stream is
	// busy. Every other socket and timer would wait for the monitor thread, 10 to 20 ms. A new goroutine wakes a successor.
	go func() {}()
	return true
}

// unbind accepts a nil receiver.
func (t *readerThread) unbind() {
	if t != nil && t.boundCount != nil {
		setTimeSlice(0)
		runtime.UnlockOSThread()
		t.boundCount.Add(-1)
		t.boundCount = nil
	}
}
