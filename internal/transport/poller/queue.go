package poller

import "time"

// priority orders the turns. None can starve another: urgent connections carry little, and input causes every task.
type priority int

const (
	priorityUrgent priority = iota
	// priorityInput precedes tasks. Input that waited behind a round's answers would join one large round, and so repeat the wait.
	priorityInput
	priorityTasks

	priorityCount
)

// maxTaskDelay is the wait from which tasks precede input, so the backlog of an overload stays in the kernel.
const maxTaskDelay = time.Millisecond

// turn lets a connection run its tasks, and also read if hasInput is true.
type turn struct {
	fileDescriptor int
	readyTime      time.Duration
	hasInput       bool
}

// turnQueue is first in, first out within each priority. The zero value is empty.
type turnQueue struct {
	rings  [priorityCount]turnRing
	length int
}

type turnRing struct {
	// turns has a length of zero or a power of two.
	turns         []turn
	first, length int
}

func (q *turnQueue) add(class priority, added turn) {
	ring := &q.rings[class]
	if ring.length == len(ring.turns) {
		grown := make([]turn, max(2*len(ring.turns), 16))
		copy(grown[copy(grown, ring.turns[ring.first:]):], ring.turns[:ring.first])
		ring.turns, ring.first = grown, 0
	}
	ring.turns[(ring.first+ring.length)&(len(ring.turns)-1)] = added
	ring.length++
	q.length++
}

// take requires a queue that is not empty.
func (q *turnQueue) take(now time.Duration) turn {
	ring := &q.rings[priorityUrgent]
	if ring.length == 0 {
		if ring = &q.rings[priorityInput]; ring.length == 0 || q.rings[priorityTasks].getAge(now) >= maxTaskDelay {
			ring = &q.rings[priorityTasks]
		}
	}
	taken := ring.turns[ring.first]
	ring.first = (ring.first + 1) & (len(ring.turns) - 1)
	ring.length--
	q.length--
	return taken
}

// getAge returns how long the oldest turn has waited, or zero.
func (q *turnQueue) getAge(now time.Duration) (age time.Duration) {
	for class := range q.rings {
		age = max(age, q.rings[class].getAge(now))
	}
	return age
}

func (r *turnRing) getAge(now time.Duration) time.Duration {
	if r.length == 0 {
		return 0
	}
	return now - r.turns[r.first].readyTime
}
