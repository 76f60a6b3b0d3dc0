package multiraft

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/base/wakeup"
)

// Stepping Raft only stages messages, log writes and apply tasks. The goroutine that stepped calls Flush
// once it has released the replicas' locks, so that a batch of inputs costs one message per peer, one log
// frame and one apply worker. Paths that are not frequent leave that call to runFlusher.

// stagedOutput lists what the next Flush has to start.
type stagedOutput struct {
	// isStaged is set after each staging, and cleared when a Flush starts.
	isStaged atomic.Bool
	signal   chan struct{}
	// isLogWriteDue is set after a staged log write that may not wait for a later one.
	isLogWriteDue atomic.Bool
	// followerWriteTime is when a follower that is no spare last staged entries, as a duration since clockOrigin.
	followerWriteTime atomic.Int64
	// spareTimer flushes the log. It is set while hasSpareWrite is.
	spareTimer nonblocking.Timer

	mutex         sync.Mutex
	links         []*link
	hasSpareWrite bool
}

// sharedFrameInterval is how recent a follower's log write must be for a leader to expect another soon.
const sharedFrameInterval = 4 * time.Millisecond

// addLogWrite follows the staging of a log write. A leader needs its own copy of an entry only once a follower
// has acknowledged it. So on a store that also follows busy groups, its write waits for one of their frames, for
// that acknowledgement or for the next tick, whichever is first.
func (o *stagedOutput) addLogWrite(isLeader bool) {
	if !isLeader {
		o.followerWriteTime.Store(int64(time.Since(clockOrigin)))
	} else if o.expectsFrame() {
		return
	}
	o.requireLogWrite()
}

func (o *stagedOutput) expectsFrame() bool {
	return time.Since(clockOrigin)-time.Duration(o.followerWriteTime.Load()) < sharedFrameInterval
}

// addSpareWrite follows the staging of a write that waits for the next frame, for at most maxSpareDelay.
func (o *stagedOutput) addSpareWrite() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.hasSpareWrite {
		o.hasSpareWrite = true
		o.spareTimer.Reset(maxSpareDelay)
	}
}

// flushSpareWrite ends the wait of a spare's write, if there is one.
func (h *Host) flushSpareWrite() {
	h.output.mutex.Lock()
	hasSpareWrite := h.output.hasSpareWrite
	h.output.mutex.Unlock()
	if hasSpareWrite {
		h.flushLog()
	}
}

// flushLog starts a frame for every staged write.
func (h *Host) flushLog() {
	o := &h.output
	o.mutex.Lock()
	if o.hasSpareWrite {
		o.hasSpareWrite = false
		o.spareTimer.Stop()
	}
	o.mutex.Unlock()
	h.log.Flush()
}

func (o *stagedOutput) requireLogWrite() {
	o.isLogWriteDue.Store(true)
	o.isStaged.Store(true)
}

func (o *stagedOutput) addLink(l *link) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.links = append(o.links, l)
	o.isStaged.Store(true)
}

func (o *stagedOutput) takeLink() *link {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.links) == 0 {
		return nil
	}
	first := o.links[0]
	o.links = append(o.links[:0], o.links[1:]...)
	return first
}

// Flush sends the queued proposals of all groups, and starts their log write. It waits for neither a
// peer nor a disk, but performs system calls, so the caller should hold no contended lock.
func (h *Host) Flush() {
	h.output.isStaged.Store(false)
	for l := h.output.takeLink(); l != nil; l = h.output.takeLink() {
		l.flush()
	}
	if h.output.isLogWriteDue.Swap(false) {
		h.flushLog()
	}
	h.applyWorkers.startWork()
}

// requestFlush is Flush for a caller that holds a replica's lock.
func (h *Host) requestFlush() {
	if h.output.isStaged.Load() {
		wakeup.Signal(h.output.signal)
	}
}

func (h *Host) runFlusher() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.output.signal:
			h.Flush()
		}
	}
}
