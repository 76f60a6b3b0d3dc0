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

// bulkUnitBytes of input take about as long as a turn with one small request.
const bulkUnitBytes = 1 << 10

// turn lets a connection run its tasks, and also read if hasInput is true.
type turn struct {
	fileDescriptor int
	readyTime      time.Duration
	hasInput       bool
	// bulkUnitCount is slot.bulkUnitCount.
	bulkUnitCount uint16
}

// turnQueue is first in, first out within each priority. Bulk input gets as much time as the other input, so a small request
// does not wait for a turn of every busy connection. The zero value is empty.
type turnQueue struct {
	rings [priorityCount]turnRing
	bulk  bulkQueue
	// bulkDelay is the number of turns of priorityInput that may precede the next bulk turn.
	bulkDelay int
	length    int
}

type turnRing struct {
	// turns has a length of zero or a power of two.
	turns         []turn
	first, length int
}

func (q *turnQueue) add(class priority, added turn) {
	q.rings[class].add(added)
	q.length++
}

func (q *turnQueue) addBulk(group string, added turn) {
	q.bulk.add(group, added)
	q.length++
}

// take requires a queue that is not empty.
func (q *turnQueue) take(now time.Duration) turn {
	q.length--
	input, hasBulk := &q.rings[priorityInput], len(q.bulk.groups) > 0
	switch {
	case q.rings[priorityUrgent].length > 0:
		return q.rings[priorityUrgent].take()
	case input.length == 0 && !hasBulk || q.rings[priorityTasks].getAge(now) >= maxTaskDelay:
		return q.rings[priorityTasks].take()
	case hasBulk && (input.length == 0 || q.bulkDelay == 0):
		taken := q.bulk.take()
		q.bulkDelay = int(taken.bulkUnitCount)
		return taken
	default:
		q.bulkDelay = max(q.bulkDelay-1, 0)
		return input.take()
	}
}

// getAge returns the longest wait among the turns that take chooses from, or zero.
func (q *turnQueue) getAge(now time.Duration) time.Duration {
	age := q.bulk.getAge(now)
	for class := range q.rings {
		age = max(age, q.rings[class].getAge(now))
	}
	return age
}

func (r *turnRing) add(added turn) {
	if r.length == len(r.turns) {
		grown := make([]turn, max(2*len(r.turns), 16))
		copy(grown[copy(grown, r.turns[r.first:]):], r.turns[:r.first])
		r.turns, r.first = grown, 0
	}
	r.turns[(r.first+r.length)&(len(r.turns)-1)] = added
	r.length++
}

// take requires a ring that is not empty.
func (r *turnRing) take() turn {
	taken := r.turns[r.first]
	r.first = (r.first + 1) & (len(r.turns) - 1)
	r.length--
	return taken
}

func (r *turnRing) getAge(now time.Duration) time.Duration {
	if r.length == 0 {
		return 0
	}
	return now - r.turns[r.first].readyTime
}
