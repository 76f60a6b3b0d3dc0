package freshness

import (
	"slices"
	"time"
)

const (
	// QueryTimeout is the longest time that a query waits. It outlasts an election and an assumed lease.
	QueryTimeout = 2 * time.Second
	// MaxWaiters bounds the queries that wait for one shard. Further ones are refused.
	MaxWaiters = 1 << 15
)

// Dependencies lists the keys that a query read, those of absent rows included.
type Dependencies [6]Key

// Query is a read that must not return stale state. Its methods must not block or call the Holder.
type Query[Change any] interface {
	// Read reads the table and keeps the result, replacing any earlier one.
	Read() Dependencies
	// IsAffectedBy may return false only if the last result stays the same after the change, and after any other
	// changes for which it returns false.
	IsAffectedBy(change Change) bool
	// Answer says that the last result is current. For a query of SubmitBarrier, floor is a committed sequence that
	// covers everything released before its arrival.
	Answer(floor uint64)
	// Refuse says that freshness could not be proven.
	Refuse()
}

type waiterKind uint8

const (
	// awaitsAnyProof is answered under a lease, by a grant or by a quorum of probe replies.
	awaitsAnyProof waiterKind = iota
	awaitsGrant
	awaitsRelease

	waiterKindCount
)

type waiter[Change any] struct {
	query Query[Change]
	kind  waiterKind
	// isBlockedByReport is set once a change has failed tryReportedChanges, which is then not repeated in this subscription.
	isBlockedByReport bool
	floor             uint64
	// firstRequest is the number of the first grant request that is sent after the query's arrival.
	firstRequest uint64
	// arrival is a monotonic time. Only the rounds that are sent later count.
	arrival time.Duration
	// blockedOn is a sequence that must be released before the query is read again.
	blockedOn uint64
	deadline  time.Duration
}

func (w *waiter[Change]) lowerFloor(floor uint64) {
	if floor < w.floor {
		w.floor, w.blockedOn = floor, 0
	}
}

// TryAnswer reads the query and reports whether the lease, or a proof that has come since its arrival, shows that the result
// is current. It calls neither Answer nor Refuse. arrival is any reading taken after the query arrived; sendTime is the
// caller's, or zero.
func (h *Holder[Change]) TryAnswer(arrival Instant, sendTime int64, query Query[Change]) bool {
	attempt := waiter[Change]{query: query, floor: h.computeLeaseFloor(arrival, sendTime), firstRequest: noFloor, arrival: Never}
	if attempt.floor != noFloor {
		return h.tryRead(&attempt)
	}
	attempt = h.newWaiter(arrival, sendTime, query, awaitsAnyProof)
	return h.tryAnyProof(&attempt)
}

// Submit calls the query's Answer or Refuse exactly once, now or from a later call. arrival is any reading
// taken after the query arrived. The caller starts a round after it.
//
// A query that a pending change blocks needs the leader's response to that round, or else asks for a grant at once. The release
// usually comes as soon, but if a dead lease holder stalls it, either lowers the floor below the change.
func (h *Holder[Change]) Submit(arrival Instant, sendTime int64, query Query[Change]) {
	if candidate := h.newWaiter(arrival, sendTime, query, awaitsAnyProof); h.enqueue(arrival, &candidate) {
		h.requestProof(&candidate)
	}
}

// SubmitBarrier is Submit for a query that needs its floor, to read another copy of the state.
func (h *Holder[Change]) SubmitBarrier(arrival Instant, query Query[Change]) {
	if candidate := h.newWaiter(arrival, 0, query, awaitsGrant); h.enqueue(arrival, &candidate) {
		h.requestProof(&candidate)
	}
}

// AwaitRelease is like Submit, but answers once sequence is released. A result that was read elsewhere
// at that sequence may then be revealed (rule 3).
func (h *Holder[Change]) AwaitRelease(now Instant, sequence uint64, query Query[Change]) {
	h.enqueue(now, &waiter[Change]{query: query, kind: awaitsRelease, firstRequest: noFloor, arrival: Never, blockedOn: sequence})
}

// newWaiter counts every request that was sent strictly after the arrival, even if it is already answered.
// A stopped clock gives equal readings, which prove no order.
func (h *Holder[Change]) newWaiter(arrival Instant, sendTime int64, query Query[Change], kind waiterKind) waiter[Change] {
	created := waiter[Change]{
		query: query, kind: kind, floor: h.computeLeaseFloor(arrival, sendTime), firstRequest: h.lastNumber + 1, arrival: arrival.Monotonic,
	}
	if h.grants.sequenceSendTime > arrival.Monotonic {
		created.lowerFloor(h.grants.sequence)
	}
	for _, request := range slices.Backward(h.grants.outstanding) {
		if request.sendTime.Monotonic <= arrival.Monotonic {
			break
		}
		created.firstRequest = request.number
	}
	return created
}

// requestProof makes the grant request due that can give the waiter a floor or lower its floor, unless one is under way.
func (h *Holder[Change]) requestProof(candidate *waiter[Change]) {
	if candidate.floor != noFloor {
		h.requestLowerFloor(candidate)
		return
	}
	if (candidate.kind == awaitsGrant || h.probes.lacksVoter()) && candidate.firstRequest > h.grants.last.number {
		h.grants.isDue = true
	}
}

func (h *Holder[Change]) requestLowerFloor(candidate *waiter[Change]) {
	if candidate.kind == awaitsAnyProof && h.probes.hasLeaderReport() {
		return
	}
	h.grants.isDue = h.grants.isDue || candidate.blockedOn != 0 && candidate.firstRequest > h.grants.last.number
}

// enqueue answers, refuses or queues a query, and reports whether it was queued.
func (h *Holder[Change]) enqueue(now Instant, candidate *waiter[Change]) bool {
	h.observeTime(now)
	switch {
	case !h.isClosed && h.tryAnyProof(candidate):
		candidate.query.Answer(candidate.floor)
		return false
	case h.isClosed || h.isUnreachable(now, candidate.kind) || h.waiterCount >= MaxWaiters:
		candidate.query.Refuse()
		return false
	}
	candidate.deadline = now.Monotonic + QueryTimeout
	h.addWaiter(candidate)
	return true
}

// isSnapshotReleased implements rule 6: the snapshot is pending as a whole.
func (h *Holder[Change]) isSnapshotReleased() bool { return h.released >= h.snapshotSequence }

// tryRead reads the query if its floor allows an answer, and reports whether the result is current.
func (h *Holder[Change]) tryRead(candidate *waiter[Change]) bool {
	// Rule 17: a floor shows that no later leader had released anything at the query's arrival.
	if candidate.floor != noFloor && h.probes.hasLeaderFloorSince(candidate.arrival) {
		candidate.lowerFloor(h.probes.leaderFloor)
	}
	// Rule 1: the floor is fixed before the table is read.
	if candidate.floor > h.known || h.released < candidate.blockedOn || !h.isSnapshotReleased() {
		return false
	}
	// Rule 2: the result is that at the floor only if no change between the two could alter it.
	keys := h.changes.filter.selectKeys(candidate.query.Read())
	candidate.blockedOn = h.changes.byKey.findBlockingSequence(candidate.query, keys, 0, candidate.floor)
	if candidate.blockedOn != 0 && h.localStore != nil {
		// Rule 17, with the leader in this process.
		if floor := h.localStore.ReadReleasedFloor(h.term); floor != 0 && floor < candidate.blockedOn {
			candidate.floor, candidate.blockedOn = floor, h.changes.byKey.findBlockingSequence(candidate.query, keys, 0, floor)
		}
	}
	return candidate.blockedOn == 0
}
