package write

import (
	"container/list"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/gateway/admit"
)

const (
	// stallDuration is how long a shard may answer none of its writes before it counts as stalled. It is below the time for
	// which a request waits for the CPUs.
	stallDuration = 200 * time.Millisecond
	// Ticks do not pass while the gateway itself gets no CPU.
	stallTicks = int(stallDuration / TickInterval)
)

// waitingWrites holds the reservations of the writes that wait for one shard. A write keeps its share of the CPUs while it
// waits, which also paces the store in this process. Those of a stalled shard cause no work, and would take every share from
// the other shards' writes, so they give theirs up. The zero value is ready to use, and it is safe for concurrent use.
type waitingWrites struct {
	mutex sync.Mutex
	// holders has a *admit.Reservation for each write that has not given up its share.
	holders             list.List
	writeCount          int
	unansweredTickCount int
}

// addWrite returns the argument of removeWrite.
func (w *waitingWrites) addWrite(reserved *admit.Reservation) *list.Element {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeCount++
	element := w.holders.PushBack(reserved)
	w.releaseIfStalled()
	return element
}

func (w *waitingWrites) removeWrite(element *list.Element, isAnswered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.holders.Remove(element)
	if w.writeCount--; isAnswered || w.writeCount == 0 {
		w.unansweredTickCount = 0
	}
}

func (w *waitingWrites) recordTick() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.writeCount > 0 {
		w.unansweredTickCount++
	}
	w.releaseIfStalled()
}

func (w *waitingWrites) getUnansweredTickCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.unansweredTickCount
}

// releaseIfStalled requires w.mutex.
func (w *waitingWrites) releaseIfStalled() {
	for w.unansweredTickCount >= stallTicks && w.holders.Len() > 0 {
		w.holders.Remove(w.holders.Front()).(*admit.Reservation).ReleaseCPU()
	}
}
