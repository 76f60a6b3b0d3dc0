package freshness

import "time"

// waiterGroupSize balances the waiters that a message visits in vain against the groups whose bounds it compares.
const waiterGroupSize = 128

// waiterBounds summarizes waiters, as of the last attempt to answer them.
type waiterBounds struct {
	minFirstRequest, maxFirstRequest, maxFloor uint64
	// maxBlockedRequest is the highest firstRequest of a waiter that a pending change blocks.
	maxBlockedRequest uint64
	// minUncomparedArrival is the earliest arrival of a waiter that no reported change has blocked.
	minArrival, minUncomparedArrival time.Duration
	// nextKnown and nextReleased are the lowest known and released sequences that a waiter awaits.
	nextKnown, nextReleased uint64
	minDeadline             time.Duration
}

var emptyBounds = waiterBounds{
	minFirstRequest: noFloor, minArrival: Never, minUncomparedArrival: Never, nextKnown: noFloor, nextReleased: noFloor, minDeadline: Never,
}

// mayLowerFloor reports whether floor, from the reply to the request with that number, may be news to a waiter.
func (b *waiterBounds) mayLowerFloor(number, floor uint64) bool {
	return b.minFirstRequest <= number && b.maxFloor > floor
}

// waiterGroup is at most waiterGroupSize consecutive waiters. They arrived at about the same time, so they await about the same.
type waiterGroup[Change any] struct {
	waiterBounds
	waiters []waiter[Change]
}

// waiterQueue holds the waiters of one kind in the order of their submission. A message visits only the groups that it can
// advance. If it visited all, its cost would grow with the lag of its stream, which would then never catch up.
type waiterQueue[Change any] struct {
	groups []waiterGroup[Change]
	// spare is the empty list of the last group that was removed.
	spare []waiter[Change]
}

// addWaiter queues a waiter that has just been tried.
func (h *Holder[Change]) addWaiter(added *waiter[Change]) {
	queue := &h.waiters[added.kind]
	if count := len(queue.groups); count == 0 || len(queue.groups[count-1].waiters) == waiterGroupSize {
		queue.groups, queue.spare = append(queue.groups, waiterGroup[Change]{emptyBounds, queue.spare}), nil
	}
	h.addToGroup(&queue.groups[len(queue.groups)-1], added)
	h.waiterCount++
}

func (h *Holder[Change]) addToGroup(group *waiterGroup[Change], added *waiter[Change]) {
	group.minFirstRequest, group.maxFirstRequest = min(group.minFirstRequest, added.firstRequest), max(group.maxFirstRequest, added.firstRequest)
	group.maxFloor, group.minDeadline = max(group.maxFloor, added.floor), min(group.minDeadline, added.deadline)
	if added.blockedOn != 0 {
		group.maxBlockedRequest = max(group.maxBlockedRequest, added.firstRequest)
	}
	group.minArrival = min(group.minArrival, added.arrival)
	if !added.isBlockedByReport {
		group.minUncomparedArrival = min(group.minUncomparedArrival, added.arrival)
	}
	if added.floor > h.known {
		group.nextKnown = min(group.nextKnown, added.floor)
	}
	if awaited := max(added.blockedOn, h.snapshotSequence); awaited > h.released {
		group.nextReleased = min(group.nextReleased, awaited)
	}
	group.waiters = append(group.waiters, *added)
}

// removeWaiters calls isFinished for each waiter of the groups that isSelected accepts, and removes it if that returns true.
func (h *Holder[Change]) removeWaiters(kind waiterKind, isSelected func(*waiterBounds) bool, isFinished func(*waiter[Change]) bool) {
	queue, keptCount := &h.waiters[kind], 0
	for index := range queue.groups {
		group := &queue.groups[index]
		if isSelected(&group.waiterBounds) {
			h.filterGroup(group, isFinished)
		}
		switch {
		case len(group.waiters) == 0:
			queue.spare = group.waiters
		case keptCount > 0 && len(queue.groups[keptCount-1].waiters)+len(group.waiters) <= waiterGroupSize:
			// Merging keeps the groups half full on average.
			for position := range group.waiters {
				h.addToGroup(&queue.groups[keptCount-1], &group.waiters[position])
			}
		default:
			if keptCount != index {
				queue.groups[keptCount] = *group
			}
			keptCount++
		}
	}
	clear(queue.groups[keptCount:])
	queue.groups = queue.groups[:keptCount]
}

func (h *Holder[Change]) filterGroup(group *waiterGroup[Change], isFinished func(*waiter[Change]) bool) {
	candidates := group.waiters
	group.waiterBounds, group.waiters = emptyBounds, candidates[:0]
	for index := range candidates {
		if candidate := &candidates[index]; isFinished(candidate) {
			h.waiterCount--
		} else {
			h.addToGroup(group, candidate)
		}
	}
	clear(candidates[len(group.waiters):])
}

// answerWaiters answers and removes the waiters for which tryRead returns true. It skips a group unless the log has reached
// what one of its waiters awaits, or hasNewProof accepts it.
func (h *Holder[Change]) answerWaiters(kind waiterKind, hasNewProof func(*waiterBounds) bool, tryRead func(*waiter[Change]) bool) {
	h.removeWaiters(kind, func(bounds *waiterBounds) bool {
		return bounds.nextKnown <= h.known || bounds.nextReleased <= h.released || hasNewProof(bounds)
	}, func(candidate *waiter[Change]) bool {
		isCurrent := tryRead(candidate)
		if isCurrent {
			candidate.query.Answer(candidate.floor)
		}
		return isCurrent
	})
}

// refuseWaiters refuses and removes the waiters whose deadline is at most maxDeadline.
func (h *Holder[Change]) refuseWaiters(kind waiterKind, maxDeadline time.Duration) {
	h.removeWaiters(kind, func(bounds *waiterBounds) bool { return bounds.minDeadline <= maxDeadline }, func(candidate *waiter[Change]) bool {
		isRefused := candidate.deadline <= maxDeadline
		if isRefused {
			candidate.query.Refuse()
		}
		return isRefused
	})
}

// hasGroup reports whether isSelected accepts a group of waiters of that kind.
func (h *Holder[Change]) hasGroup(kind waiterKind, isSelected func(*waiterBounds) bool) bool {
	groups := h.waiters[kind].groups
	for index := range groups {
		if isSelected(&groups[index].waiterBounds) {
			return true
		}
	}
	return false
}
