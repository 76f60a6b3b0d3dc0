package grpcserver

import (
	"runtime"
	"time"
)

const (
	// busyReadInterval is the longest time between two reads of a busy stream.
	busyReadInterval  = time.Millisecond
	threadWaitTimeout = 2 * time.Millisecond
	// processorsPerWaitingThread bounds the waiting threads, because each keeps its processor for a while.
	processorsPerWaitingThread = 3
)

// threadWait is the state of waitOnThread. Only the reader uses it.
type threadWait struct {
	// isAllowed is set while a borrower reads.
	isAllowed    bool
	lastReadTime time.Time
}

// waitOnThread lets the reader of a busy stream wait for input in the kernel, which then wakes this very thread.
// The runtime's poller notices input only on a thread that has no other work, and that thread must often be woken
// first. See journal/check-latency.md.
func (c *connection) waitOnThread() {
	if !c.threadWait.isAllowed {
		return
	}
	previousReadTime := c.threadWait.lastReadTime
	c.threadWait.lastReadTime = time.Now()
	if c.threadWait.lastReadTime.Sub(previousReadTime) > busyReadInterval {
		return
	}
	defer c.server.waitingThreadCount.Add(-1)
	if int(c.server.waitingThreadCount.Add(1)) <= runtime.GOMAXPROCS(0)/processorsPerWaitingThread {
		c.socket.WaitForInput(threadWaitTimeout)
	}
}
