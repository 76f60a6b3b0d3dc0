package follow

import (
	"sync"

	"github.com/tessaly/registry/internal/transport"
)

// dispatcher sends the pending responses of all streams from one goroutine at a time, so that an event
// for many gateways wakes one thread, or none. It leaves a stream that might block to that stream's own sender.
type dispatcher struct {
	multiplexer *transport.Multiplexer

	mutex     sync.Mutex
	scheduled []*stream
	// isRunning is true while a goroutine is bound to dispatch the scheduled streams.
	isRunning bool
	// batch belongs to that goroutine.
	batch []*stream
}

// schedule makes the stream send a response soon. It may be called under any other lock.
func (d *dispatcher) schedule(target *stream) {
	if target.isScheduled.Swap(true) {
		return
	}
	d.mutex.Lock()
	d.scheduled = append(d.scheduled, target)
	d.mutex.Unlock()
	if d.claim() {
		d.multiplexer.Post(d.dispatchAll)
	}
}

func (d *dispatcher) claim() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasRunning := d.isRunning
	d.isRunning = true
	return !wasRunning
}

// dispatchAfter runs work, which must not block, and then sends what it scheduled from the calling goroutine.
func (d *dispatcher) dispatchAfter(work func()) {
	isClaimed := d.claim()
	work()
	if isClaimed && d.dispatchBatch() {
		d.multiplexer.Post(d.dispatchAll)
	}
}

func (d *dispatcher) dispatchAll() {
	for d.dispatchBatch() {
	}
}

// dispatchBatch gives up the caller's claim unless further streams are scheduled.
func (d *dispatcher) dispatchBatch() (hasMore bool) {
	d.mutex.Lock()
	d.batch, d.scheduled = d.scheduled, d.batch[:0]
	d.mutex.Unlock()
	for _, next := range d.batch {
		next.isScheduled.Store(false)
		next.sendWithoutBlocking()
	}
	clear(d.batch)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRunning = len(d.scheduled) > 0
	return d.isRunning
}
