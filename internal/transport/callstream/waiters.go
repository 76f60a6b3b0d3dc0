package callstream

import (
	"container/list"
	"context"
	"time"
)

// waiter is an item that waits for space in an outbox. A send wakes only the waiters that fit: thousands that
// compete for the mutex would starve the sender, and so prolong the backlog. See journal/overload.md.
type waiter struct {
	size int
	// deadline is zero if the item waits for as long as it takes.
	deadline time.Time
	// decided receives nil once size is reserved, or ErrBacklog.
	decided chan error
}

// addInTurn is Add once the earlier calls have had their turn and the backlog is at most maxUnsentBytes. It returns
// ErrBacklog if a send ends after a positive maxWait without that. After an error the item is never sent.
func (o *Outbox) addInTurn(ctx context.Context, abandoned <-chan struct{}, item Item, maxWait time.Duration) error {
	size := item.SizeVT()
	if queued := o.reserveOrEnqueue(size, maxWait); queued != nil {
		if err := o.waitForTurn(ctx, abandoned, queued); err != nil {
			return err
		}
	}
	o.encodeItem(item, size, size)
	return nil
}

// tryAdd is addInTurn that returns false instead of waiting.
func (o *Outbox) tryAdd(item Item) bool {
	size := item.SizeVT()
	o.mutex.Lock()
	isReserved := o.tryReserve(size)
	o.mutex.Unlock()
	if isReserved {
		o.encodeItem(item, size, size)
	}
	return isReserved
}

// tryReserve requires o.mutex.
func (o *Outbox) tryReserve(size int) bool {
	isAvailable := o.unsentBytes <= maxUnsentBytes && o.waiters.Len() == 0
	if isAvailable {
		o.unsentBytes += size
	}
	return isAvailable
}

// reserveOrEnqueue returns nil if it has reserved size.
func (o *Outbox) reserveOrEnqueue(size int, maxWait time.Duration) *list.Element {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.tryReserve(size) {
		return nil
	}
	queued := &waiter{size: size, decided: make(chan error, 1)}
	if maxWait > 0 {
		queued.deadline = time.Now().Add(maxWait)
	}
	return o.waiters.PushBack(queued)
}

func (o *Outbox) waitForTurn(ctx context.Context, abandoned <-chan struct{}, queued *list.Element) error {
	decided := queued.Value.(*waiter).decided
	select {
	case err := <-decided:
		return err
	case <-o.ended:
	case <-abandoned:
	case <-ctx.Done():
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	select {
	case err := <-decided:
		if err == nil {
			o.unsentBytes -= queued.Value.(*waiter).size
			o.admitWaiters()
		}
	default:
		o.waiters.Remove(queued)
	}
	return errAbandoned
}

// admitWaiters requires o.mutex.
func (o *Outbox) admitWaiters() {
	for o.unsentBytes <= maxUnsentBytes && o.waiters.Len() > 0 {
		next := o.waiters.Remove(o.waiters.Front()).(*waiter)
		o.unsentBytes += next.size
		next.decided <- nil
	}
}

// refuseLateWaiters requires o.mutex.
func (o *Outbox) refuseLateWaiters() {
	for o.waiters.Len() > 0 {
		oldest := o.waiters.Front().Value.(*waiter)
		if oldest.deadline.IsZero() || time.Now().Before(oldest.deadline) {
			return
		}
		o.waiters.Remove(o.waiters.Front())
		oldest.decided <- ErrBacklog
	}
}
