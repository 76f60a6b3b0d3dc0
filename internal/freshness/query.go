package freshness

import (
	"slices"
	"time"
)

const (
	// QueryTimeout is the longest time that a query waits. It outlasts an election and an assumed lease.
	QueryTimeout = 2 * time.Second
	// maxWaiters bounds the queries that wait for one shard. Further ones are refused.
	maxWaiters = 1 << 15
)

// Dependencies lists the keys that a query read, those of absent rows included.
type Dependencies [4]Key

// Query is a read that must not return stale state. Its methods must not block or call the Holder.
type Query interface {
	// Read reads the table and keeps the result, replacing any earlier one.
	Read() Dependencies
	// Answer says that the last result is current. Everything released before the query's arrival is
	// at or below floor.
	Answer(floor uint64)
	// Refuse says that freshness could not be proven.
	Refuse()
}

type waiter struct {
	query Query
	floor uint64
	// firstRequest is the number of the first grant request that is sent after the query's arrival.
	firstRequest uint64
	// blockedOn is a sequence that must be released before the query is read again.
	blockedOn uint64
	deadline  time.Duration
}

// TryLease reads the query and reports whether the lease proves the result current. It calls neither
// Answer nor Refuse. now is read after the query's arrival; sendTime is the caller's, or zero.
func (h *Holder[Change]) TryLease(now Instant, sendTime int64, query Query) bool {
	attempt := waiter{query: query, floor: h.computeLeaseFloor(now, sendTime)}
	return h.tryRead(&attempt)
}

// Submit calls the query's Answer or Refuse exactly once, now or from a later call. arrival is any reading
// taken after the query arrived.
//
// A query that waits for a release under a lease asks for a grant only at the next Tick, since the release
// usually comes first. If a dead lease holder stalls it, the grant lowers the floor below the pending change.
func (h *Holder[Change]) Submit(arrival Instant, sendTime int64, query Query) {
	if candidate := h.newWaiter(arrival, sendTime, query); h.enqueue(arrival, candidate) && h.isUncovered(candidate) {
		h.isRequestNeeded = true
	}
}

// newWaiter counts every request that was sent strictly after the arrival, even if it is already answered.
// A stopped clock gives equal readings, which prove no order.
func (h *Holder[Change]) newWaiter(arrival Instant, sendTime int64, query Query) waiter {
	created := waiter{query: query, floor: h.computeLeaseFloor(arrival, sendTime), firstRequest: h.lastRequest.number + 1}
	if h.lastGrantSendTime > arrival.Monotonic {
		created.floor = min(created.floor, h.lastGrantSequence)
	}
	for index := len(h.outstanding) - 1; index >= 0 && h.outstanding[index].sendTime.Monotonic > arrival.Monotonic; index-- {
		created.firstRequest = h.outstanding[index].number
	}
	return created
}

// isUncovered reports whether only a new request can give the waiter a floor.
func (h *Holder[Change]) isUncovered(candidate waiter) bool {
	return candidate.floor == noFloor && candidate.firstRequest > h.lastRequest.number
}

// AwaitRelease is like Submit, but answers once sequence is released. A result that was read elsewhere
// at that sequence may then be revealed (rule 3).
func (h *Holder[Change]) AwaitRelease(now Instant, sequence uint64, query Query) {
	h.enqueue(now, waiter{query: query, firstRequest: noFloor, blockedOn: sequence})
}

// enqueue answers, refuses or queues a query, and reports whether it was queued.
func (h *Holder[Change]) enqueue(now Instant, candidate waiter) bool {
	switch {
	case !h.isClosed && h.tryRead(&candidate):
		candidate.query.Answer(candidate.floor)
		return false
	case h.isClosed || h.IsCutOff(now) || len(h.waiters) >= maxWaiters:
		candidate.query.Refuse()
		return false
	}
	candidate.deadline = now.Monotonic + QueryTimeout
	h.waiters = append(h.waiters, candidate)
	return true
}

// tryRead reads the query if its floor allows an answer, and reports whether the result is current.
func (h *Holder[Change]) tryRead(candidate *waiter) bool {
	// Rule 1: the floor is fixed before the table is read. Rule 6: the snapshot is pending as a whole.
	if candidate.floor > h.received || h.released < max(candidate.blockedOn, h.snapshotSequence) {
		return false
	}
	// Rule 2: the result is that at the floor only if none of the keys changes between the two.
	candidate.blockedOn = h.changes.findBlockingSequence(candidate.query.Read(), candidate.floor)
	return candidate.blockedOn == 0
}

func (h *Holder[Change]) answerWaiters() {
	remaining := h.waiters[:0]
	for index := range h.waiters {
		if candidate := &h.waiters[index]; h.tryRead(candidate) {
			candidate.query.Answer(candidate.floor)
		} else {
			remaining = append(remaining, *candidate)
		}
	}
	clear(h.waiters[len(remaining):])
	h.waiters = remaining
}

// Tick refuses the queries that have timed out, or all of them if the holder is cut off, and asks for a
// grant for those that still wait.
func (h *Holder[Change]) Tick(now Instant) {
	if h.IsCutOff(now) {
		h.refuseWaiters(Never)
	} else {
		h.refuseWaiters(now.Monotonic)
	}
	h.isRequestNeeded = h.isRequestNeeded || slices.ContainsFunc(h.waiters, func(candidate waiter) bool {
		return candidate.firstRequest == h.lastRequest.number+1
	})
}

// refuseWaiters refuses the queries whose deadline is at or before limit.
func (h *Holder[Change]) refuseWaiters(limit time.Duration) {
	h.waiters = slices.DeleteFunc(h.waiters, func(candidate waiter) bool {
		if candidate.deadline > limit {
			return false
		}
		candidate.query.Refuse()
		return true
	})
}
