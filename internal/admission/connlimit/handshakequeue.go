package connlimit

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// ProcessorsPerHandshake leaves most processors to the established connections while thousands of callers reconnect.
	ProcessorsPerHandshake = 3
	// Once the oldest handshake has waited for standingHandshakeAge, the newest is next. In arrival order, an overload would
	// compute each one just as its caller gives up.
	standingHandshakeAge = time.Second
	// An overload begins when established connections wait for standingInputAge, and ends once none has waited for busyInputAge
	// during overloadRecoveryTime. Meanwhile handshakes get 1/overloadShareDivisor of the processors: each further connection
	// would lengthen that wait, until the callers time out and reconnect too.
	standingInputAge     = 100 * time.Millisecond
	busyInputAge         = 5 * time.Millisecond
	overloadRecoveryTime = time.Second
	overloadShareDivisor = 16
	// maxCountedHandshakeTime keeps a pause from delaying the next handshake.
	maxCountedHandshakeTime = 20 * time.Millisecond
)

// handshakeQueue has the slots of the handshakes that compute. The zero value is ready, and it is safe for concurrent use.
type handshakeQueue struct {
	mutex     sync.Mutex
	usedCount int
	// waiters holds *handshakeWaiter values, the oldest first.
	waiters         list.List
	overloadEndTime time.Time
}

type handshakeWaiter struct {
	arrivalTime time.Time
	// admitted is closed under the mutex.
	admitted chan struct{}
}

// countHandshakeSlots follows the number of processors, which can change.
func countHandshakeSlots() int { return max(runtime.GOMAXPROCS(0)/ProcessorsPerHandshake, 1) }

// acquire fails only if ctx ends.
func (q *handshakeQueue) acquire(ctx context.Context) error {
	waiter := &handshakeWaiter{arrivalTime: time.Now(), admitted: make(chan struct{})}
	q.mutex.Lock()
	element := q.waiters.PushBack(waiter)
	q.admitAndUnlock()
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	select {
	case <-waiter.admitted:
		q.usedCount--
	default:
		q.waiters.Remove(element)
	}
	q.admitAndUnlock()
	return ctx.Err()
}

// release returns a slot that was used for duration. inputAge is the present wait of the established connections.
func (q *handshakeQueue) release(duration, inputAge time.Duration) {
	q.mutex.Lock()
	now := time.Now()
	if inputAge >= standingInputAge || inputAge >= busyInputAge && now.Before(q.overloadEndTime) {
		q.overloadEndTime = now.Add(overloadRecoveryTime)
	}
	if !now.Before(q.overloadEndTime) {
		q.usedCount--
		q.admitAndUnlock()
		return
	}
	q.mutex.Unlock()
	duration = min(duration, maxCountedHandshakeTime)
	period := duration * time.Duration(overloadShareDivisor*countHandshakeSlots()) / time.Duration(runtime.GOMAXPROCS(0))
	time.AfterFunc(period-duration, func() {
		q.mutex.Lock()
		q.usedCount--
		q.admitAndUnlock()
	})
}

func (q *handshakeQueue) admitAndUnlock() {
	defer q.mutex.Unlock()
	for slotCount := countHandshakeSlots(); q.usedCount < slotCount && q.waiters.Len() > 0; q.usedCount++ {
		next := q.waiters.Front()
		if time.Since(next.Value.(*handshakeWaiter).arrivalTime) >= standingHandshakeAge {
			next = q.waiters.Back()
		}
		close(q.waiters.Remove(next).(*handshakeWaiter).admitted)
	}
}
