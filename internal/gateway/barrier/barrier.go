// Package barrier parks a gateway's requests until a round of probes that was sent after their arrival has completed, and
// paces those rounds. It decides only when a request is tried. Package freshness decides whether it may be answered, so a
// request that is resumed too early just waits again at its shard. See journal/single-barrier.md.
package barrier

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/spin"
	"github.com/tessaly/registry/internal/transport/poller"
)

// Sender sends the rounds of a Barrier. All times in this package are readings of ReadTime.
type Sender interface {
	// ReadTime returns a monotonic time.
	ReadTime() time.Duration
	// SendRound must not block. It returns the least time from now to the next round. Calls do not overlap.
	SendRound(now time.Duration) (spacing time.Duration)
}

// Round describes the round for which a request was parked. SendTime is zero if none was sent.
type Round struct{ SendTime, EndTime time.Duration }

// Waiter is a parked request.
type Waiter interface {
	// Resume must not block. The waiters of a round are resumed back to back, by a timer or the caller of ObserveProgress or Tick.
	Resume(Round)
}

// WaiterFunc adapts a function to Waiter.
type WaiterFunc func(Round)

// Resume implements Waiter.
func (f WaiterFunc) Resume(round Round) { f(round) }

type parkedWaiter struct {
	waiter            Waiter
	arrival, sendTime time.Duration
}

var resumedListPool = sync.Pool{New: func() any { return new([]parkedWaiter) }}

// Barrier is safe for concurrent use. The zero value is ready, and parks nothing outside Run.
type Barrier struct {
	// Both change only under mutex.
	completedTime atomic.Int64
	isFailing     atomic.Bool

	mutex spin.Mutex
	// sender and the timers are nil outside Run.
	sender                 Sender
	timer, completionTimer *poller.Timer
	parked                 []parkedWaiter
	// A round is due while requestedTime is not before lastSendTime.
	requestedTime, lastSendTime, nextSendTime time.Duration
	// spacing is the last result of SendRound.
	spacing time.Duration
	// isScheduled is set while the timer runs or a round is being sent.
	isScheduled bool
	// anyShardTime is the highest of any Progress. delayedTime is the round that completionTimer will complete, or zero.
	anyShardTime, delayedTime time.Duration
	// tickTime is that of the last Tick.
	tickTime time.Duration
}

// Run serves until ctx ends, and then resumes every waiter. Delayed rounds are sent on eventLoop, which may be nil.
func (b *Barrier) Run(ctx context.Context, sender Sender, eventLoop *poller.Poller) {
	b.mutex.Lock()
	b.sender, b.timer, b.completionTimer = sender, eventLoop.NewTimer(b.sendRound), eventLoop.NewTimer(b.completeDelayedRound)
	b.mutex.Unlock()
	<-ctx.Done()

	b.mutex.Lock()
	remaining := b.parked
	b.sender, b.timer, b.completionTimer, b.parked = nil, nil, nil, nil
	b.mutex.Unlock()
	resumeAll(remaining, sender)
}

// Park resumes the waiter once, after a round that is sent after arrival has completed or failed. It may send that round
// itself, so the caller must hold no lock that the Sender takes. It returns false, and does nothing, while rounds are failing.
func (b *Barrier) Park(arrival time.Duration, waiter Waiter) bool {
	b.mutex.Lock()
	if b.sender == nil || b.IsFailing() || arrival < b.GetCompletedTime() {
		b.mutex.Unlock()
		return false
	}
	added := parkedWaiter{waiter: waiter, arrival: arrival}
	if arrival < b.lastSendTime {
		added.sendTime = b.lastSendTime
	}
	b.parked = append(b.parked, added)
	sendsNow := !b.isScheduled && arrival >= b.nextSendTime
	b.isScheduled = b.isScheduled || sendsNow
	b.requestLocked(arrival)
	b.mutex.Unlock()
	if sendsNow {
		b.sendRound()
	}
	return true
}

// Request makes a round start after arrival, on another goroutine.
func (b *Barrier) Request(arrival time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestLocked(arrival)
}

// RequestNext makes a round start after this call, on another goroutine.
func (b *Barrier) RequestNext() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestLocked(b.lastSendTime)
}

func (b *Barrier) requestLocked(arrival time.Duration) {
	b.requestedTime = max(b.requestedTime, arrival)
	if b.sender != nil && !b.isScheduled && b.requestedTime >= b.lastSendTime {
		b.isScheduled = true
		b.timer.Schedule(b.nextSendTime - b.sender.ReadTime())
	}
}

// sendRound is called once each time that isScheduled was set.
func (b *Barrier) sendRound() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sender := b.sender
	if sender == nil {
		return
	}
	now := sender.ReadTime()
	b.lastSendTime = now
	for index := len(b.parked) - 1; index >= 0 && b.parked[index].sendTime == 0; index-- {
		b.parked[index].sendTime = now
	}
	b.mutex.Unlock()
	spacing := sender.SendRound(now)
	b.mutex.Lock()
	b.nextSendTime, b.spacing, b.isScheduled = now+spacing, spacing, false
	b.requestLocked(b.requestedTime)
}

// complete resumes the waiters that arrived before sendTime, which is that of a round that the stores have answered.
func (b *Barrier) complete(sendTime time.Duration) {
	if sendTime <= b.GetCompletedTime() {
		return
	}
	b.resumeBefore(sendTime, func(int) {
		b.completedTime.Store(int64(max(sendTime, b.GetCompletedTime())))
		b.isFailing.Store(false)
	})
}

// Tick resumes the waiters that arrived before the previous call. If there are any, rounds count as failing until one
// completes. That bounds the time and memory of parking, and leaves timeouts and refusals to the shards. Calls must not overlap.
func (b *Barrier) Tick(now time.Duration) {
	b.resumeBefore(b.tickTime, func(waiterCount int) {
		b.isFailing.Store(b.IsFailing() || waiterCount > 0)
	})
	b.tickTime = now
}

// resumeBefore calls updateState under the lock that removes the waiters.
func (b *Barrier) resumeBefore(limit time.Duration, updateState func(waiterCount int)) {
	resumed := resumedListPool.Get().(*[]parkedWaiter)
	b.mutex.Lock()
	b.parked = slices.DeleteFunc(b.parked, func(parked parkedWaiter) bool {
		if parked.arrival < limit {
			*resumed = append(*resumed, parked)
		}
		return parked.arrival < limit
	})
	updateState(len(*resumed))
	sender := b.sender
	b.mutex.Unlock()

	resumeAll(*resumed, sender)
	clear(*resumed)
	*resumed = (*resumed)[:0]
	resumedListPool.Put(resumed)
}

func resumeAll(waiters []parkedWaiter, sender Sender) {
	if len(waiters) == 0 {
		return
	}
	now := sender.ReadTime()
	for _, parked := range waiters {
		parked.waiter.Resume(Round{SendTime: parked.sendTime, EndTime: now})
	}
}

// GetCompletedTime returns the send time of the newest completed round, or zero.
func (b *Barrier) GetCompletedTime() time.Duration { return time.Duration(b.completedTime.Load()) }

// IsFailing reports whether a round has timed out since the last one completed.
func (b *Barrier) IsFailing() bool { return b.isFailing.Load() }

// HasWaiters reports whether any request is parked.
func (b *Barrier) HasWaiters() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.parked) > 0
}
