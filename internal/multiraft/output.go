package multiraft

import (
	"sync"
	"sync/atomic"
)

// Stepping Raft only stages messages, log writes and apply tasks. The goroutine that stepped calls Flush
// once it has released the replicas' locks, so that a batch of inputs costs one message per peer, one log
// frame and one apply worker. Paths that are not frequent leave that call to runFlusher.

// stagedOutput lists what the next Flush has to start.
type stagedOutput struct {
	// isStaged is set after each staging, and cleared when a Flush starts.
	isStaged atomic.Bool
	signal   chan struct{}

	mutex sync.Mutex
	links []*link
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
	h.log.Flush()
	h.applyWorkers.startWork()
}

// requestFlush is Flush for a caller that holds a replica's lock.
func (h *Host) requestFlush() {
	if h.output.isStaged.Load() {
		sendSignal(h.output.signal)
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
