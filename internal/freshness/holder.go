package freshness

import (
	"math"
	"time"
)

const (
	// RenewalInterval is the longest time between a holder's grant requests.
	RenewalInterval = 100 * time.Millisecond
	// cutOffTimeout is how long grant requests may go unanswered before queries are refused without
	// waiting. It outlasts an election, and lets a minority refuse within one second.
	cutOffTimeout = 850 * time.Millisecond
	// maxSendAge is the age from which a send time counts as wrong, such as one in milliseconds. It would lie before
	// the end of every lease.
	maxSendAge = 500 * time.Millisecond
	// maxOutstandingRequests bounds the grant requests that can still be matched with a reply.
	maxOutstandingRequests = 1024

	// noFloor is the floor of a query that neither a lease nor a grant covers yet.
	noFloor = math.MaxUint64
)

// Instant is one reading of both of a gateway's clocks.
type Instant struct {
	// Monotonic includes the time that the machine was suspended.
	Monotonic time.Duration
	// Wall is in Unix nanoseconds.
	Wall int64
}

// Holder is the gateway's side of the protocol for one shard. It keeps the released state in a Table,
// queues received changes until their release, and decides when a query may be answered.
//
// Each query has a floor: a sequence that covers everything released before the query arrived. Under a
// lease the floor is the received sequence; otherwise it is the sequence of a grant requested after
// the arrival. The query is answered from the table once no key that it reads has an unreleased change
// at or below its floor.
//
// A Holder is not safe for concurrent use, but TryLease and the getters only read it.
type Holder[Change any] struct {
	id      HolderID
	changes pendingChanges[Change]
	// snapshotSequence is the sequence at which the table was loaded.
	snapshotSequence uint64
	received         uint64
	released         uint64

	lease lease
	// nextLease replaces lease once the stream has reached its sequence.
	nextLease lease

	lastRequest sentRequest
	outstanding []sentRequest
	// lastGrantSequence answers the request that was sent at lastGrantSendTime.
	lastGrantSequence uint64
	lastGrantSendTime time.Duration
	unansweredSince   time.Duration
	isRequestNeeded   bool
	// hasCaughtUp is set once a grant has arrived whose sequence was already received.
	hasCaughtUp bool

	waiters  []waiter
	isClosed bool
}

type sentRequest struct {
	number   uint64
	sendTime Instant
}

type lease struct {
	sequence uint64
	end      Instant
}

// NewHolder returns a holder whose table contains the state at snapshotSequence, released or not. The
// id must be new (rule 6): the leader may count an earlier process's acknowledgements, which this
// table does not reflect.
func NewHolder[Change any](id HolderID, table Table[Change], snapshotSequence uint64) *Holder[Change] {
	return &Holder[Change]{
		id:               id,
		changes:          newPendingChanges(table),
		snapshotSequence: snapshotSequence,
		received:         snapshotSequence,
		unansweredSince:  Never,
		isRequestNeeded:  true,
	}
}

// ID returns the holder's ID.
func (h *Holder[Change]) ID() HolderID { return h.id }

// Received returns the sequence to acknowledge.
func (h *Holder[Change]) Received() uint64 { return h.received }

// Update is a part of the validity stream: the changes in (After, Through], and the released sequence.
type Update[Change any] struct {
	After    uint64
	Through  uint64
	Released uint64
	// Changes is in sequence order.
	Changes []SequencedChange[Change]
}

// Receive consumes an update from any leader, since all of them stream the same committed history. It
// returns false if the update does not connect to the received sequence; the caller subscribes again.
func (h *Holder[Change]) Receive(update Update[Change]) bool {
	if update.After > h.received {
		return false
	}
	h.released = max(h.released, update.Released)
	h.changes.release(h.released)
	for _, change := range update.Changes {
		if change.Sequence > h.received {
			h.changes.add(change, h.released)
		}
	}
	h.received = max(h.received, update.Through)
	h.advance()
	return true
}

// NeedsRequest reports whether CreateRequest is due, for a waiting query or as a renewal.
func (h *Holder[Change]) NeedsRequest(now Instant) bool {
	return !h.isClosed && (h.isRequestNeeded || now.Monotonic-h.lastRequest.sendTime.Monotonic >= RenewalInterval)
}

// PrefetchGrant makes a request due for a query that has arrived but will be submitted later.
func (h *Holder[Change]) PrefetchGrant(arrival Instant, sendTime int64) {
	h.isRequestNeeded = h.isRequestNeeded || h.isUncovered(h.newWaiter(arrival, sendTime, nil))
}

// CreateRequest returns the next grant request. The caller reads now before it sends the request.
func (h *Holder[Change]) CreateRequest(now Instant, leaseRequested bool) GrantRequest {
	h.lastRequest = sentRequest{number: h.lastRequest.number + 1, sendTime: now}
	h.outstanding = append(h.outstanding[max(len(h.outstanding)+1-maxOutstandingRequests, 0):], h.lastRequest)
	h.unansweredSince = min(h.unansweredSince, now.Monotonic)
	h.isRequestNeeded = false
	return GrantRequest{Holder: h.id, Number: h.lastRequest.number, LeaseRequested: leaseRequested}
}

// ReceiveGrant consumes a grant. leaderTime is the leader's wall time at the request's arrival.
func (h *Holder[Change]) ReceiveGrant(grant Grant, leaderTime int64) {
	// Rule 4: a reply counts only for the process and the request that it names.
	if grant.Holder != h.id || len(h.outstanding) == 0 || grant.Number < h.outstanding[0].number || grant.Number > h.lastRequest.number {
		return
	}
	index := grant.Number - h.outstanding[0].number
	request := h.outstanding[index]
	h.outstanding, h.unansweredSince = h.outstanding[index+1:], Never
	if len(h.outstanding) > 0 {
		h.unansweredSince = h.outstanding[0].sendTime.Monotonic
	}
	h.lastGrantSequence, h.lastGrantSendTime = grant.Sequence, request.sendTime.Monotonic
	h.hasCaughtUp = h.hasCaughtUp || grant.Sequence <= h.received && h.released >= h.snapshotSequence
	if grant.LeaseDuration > 0 && !h.isClosed {
		h.nextLease = lease{sequence: grant.Sequence, end: Instant{
			Monotonic: request.sendTime.Monotonic + grant.LeaseDuration,
			Wall:      min(request.sendTime.Wall, leaderTime) + int64(grant.LeaseDuration),
		}}
	}
	for index := range h.waiters {
		if waiter := &h.waiters[index]; waiter.firstRequest <= request.number && grant.Sequence < waiter.floor {
			waiter.floor, waiter.blockedOn = grant.Sequence, 0
		}
	}
	h.advance()
}

func (h *Holder[Change]) advance() {
	if h.received >= h.nextLease.sequence {
		h.lease = h.nextLease
	}
	h.answerWaiters()
}

// HasLease reports whether the lease is running by both of the gateway's clocks (rule 11).
func (h *Holder[Change]) HasLease(now Instant) bool {
	return now.Monotonic < h.lease.end.Monotonic && now.Wall < h.lease.end.Wall
}

// computeLeaseFloor returns the floor that the lease gives a query, or noFloor. A hypervisor can stop
// both of the gateway's clocks, so the caller's send time must be inside the lease as well.
func (h *Holder[Change]) computeLeaseFloor(now Instant, sendTime int64) uint64 {
	if h.HasLease(now) && sendTime > now.Wall-int64(maxSendAge) && sendTime < h.lease.end.Wall {
		return h.received
	}
	return noFloor
}

// IsCutOff reports whether the holder has been without a leader for longer than an election takes.
func (h *Holder[Change]) IsCutOff(now Instant) bool {
	return h.unansweredSince != Never && now.Monotonic-h.unansweredSince > cutOffTimeout
}

// IsReady reports whether the holder has caught up with a grant and is not cut off.
func (h *Holder[Change]) IsReady(now Instant) bool {
	return h.hasCaughtUp && !h.isClosed && !h.IsCutOff(now)
}

// MarkRequestDue starts the cut-off timeout, even if the request that is due cannot be sent.
func (h *Holder[Change]) MarkRequestDue(now Instant) {
	h.unansweredSince = min(h.unansweredSince, now.Monotonic)
}

// Close stops all use of the lease and refuses every query from now on. Only afterwards may the caller
// return the lease to the leader (rule 9).
func (h *Holder[Change]) Close() {
	h.isClosed, h.lease, h.nextLease = true, lease{}, lease{}
	h.refuseWaiters(Never)
}
