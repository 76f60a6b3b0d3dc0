package poller

import "time"

// maxAffinityDelay is how much older than a runner's own tasks another's may be before it takes those.
const maxAffinityDelay = 200 * time.Microsecond

// turn lets a connection run its tasks, and also read if hasInput is true.
type turn struct {
	fileDescriptor int
	readyTime      time.Duration
	hasInput       bool
}

// turnQueue orders the turns. The zero value is empty.
type turnQueue struct {
	length        int
	urgent, input turnRing
	// tasks is indexed by the runner that served the connection last, and so has it in its processor's cache.
	tasks []turnRing
}

func (q *turnQueue) addInput(added turn, isUrgent bool) {
	if q.length++; isUrgent {
		q.urgent.add(added)
	} else {
		q.input.add(added)
	}
}

func (q *turnQueue) addTasks(added turn, runnerIndex int) {
	for runnerIndex >= len(q.tasks) {
		q.tasks = append(q.tasks, turnRing{})
	}
	q.length++
	q.tasks[runnerIndex].add(added)
}

// take requires a queue that is not empty.
func (q *turnQueue) take(runnerIndex int, now time.Duration) turn {
	if q.length--; q.urgent.length > 0 {
		return q.urgent.take()
	}
	oldest := q.findOldestTasks()
	if oldest == nil || q.input.length > 0 && now-oldest.firstTime < X.MaxTaskDelay {
		return q.input.take()
	}
	if runnerIndex < len(q.tasks) {
		if own := &q.tasks[runnerIndex]; own.length > 0 && own.firstTime-oldest.firstTime < maxAffinityDelay {
			return own.take()
		}
	}
	return oldest.take()
}

// findOldestTasks returns nil if there are none.
func (q *turnQueue) findOldestTasks() (oldest *turnRing) {
	if q.length < q.urgent.length+q.input.length {
		return nil
	}
	for index := range q.tasks {
		if ring := &q.tasks[index]; ring.length > 0 && (oldest == nil || ring.firstTime < oldest.firstTime) {
			oldest = ring
		}
	}
	return oldest
}

// getAge returns how long the oldest turn has waited, or zero.
func (q *turnQueue) getAge(now time.Duration) (age time.Duration) {
	for _, ring := range [...]*turnRing{&q.urgent, &q.input, q.findOldestTasks()} {
		if ring != nil && ring.length > 0 {
			age = max(age, now-ring.firstTime)
		}
	}
	return age
}

// turnRing is first in, first out.
type turnRing struct {
	// turns has a length of zero or a power of two.
	turns         []turn
	first, length int
	// firstTime is the readyTime of the first turn.
	firstTime time.Duration
}

func (r *turnRing) add(added turn) {
	if r.length == len(r.turns) {
		grown := make([]turn, max(2*len(r.turns), 16))
		copy(grown[copy(grown, r.turns[r.first:]):], r.turns[:r.first])
		r.turns, r.first = grown, 0
	}
	r.turns[(r.first+r.length)&(len(r.turns)-1)] = added
	if r.length++; r.length == 1 {
		r.firstTime = added.readyTime
	}
}

func (r *turnRing) take() turn {
	taken := r.turns[r.first]
	r.first = (r.first + 1) & (len(r.turns) - 1)
	r.length--
	r.firstTime = r.turns[r.first].readyTime
	return taken
}
