package freshness

import (
	"math"
	"time"
)

const (
	// cutOffTimeout is how long requests may go unanswered before queries are refused without
	// waiting. It outlasts an election, and lets a minority refuse within one second.
	cutOffTimeout = 850 * time.Millisecond
	// maxOutstandingRequests bounds the grant requests, and the rounds of a link, that can still be matched with a reply.
	maxOutstandingRequests = 1024
	// Once the oldest unanswered grant request, or round of a link, is older than unspacedAge, the next follows the last one after a
	// spacingDivisor-th of the excess, or after maxSpacing. Their rate then falls as their latency rises. See journal/probe-stream.md.
	unspacedAge    = 4 * time.Millisecond
	spacingDivisor = 8
	maxSpacing     = 15 * time.Millisecond

	// noFloor is the floor of a query that nothing covers yet.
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
// lease the floor is the received sequence; otherwise it comes from a grant or a quorum of probe replies
// that were requested after the arrival. The query is answered from the table once no unreleased change
// at or below its floor could alter its result.
//
// A Holder is not safe for concurrent use, but TryAnswer and the getters only read it.
type Holder[Change any] struct {
	id HolderID
	// localStore is nil if the process has no store.
	localStore LocalStore
	// base is the position of the table. It is at least released, which may be below the snapshot's sequence.
	base                       Position
	released, snapshotSequence uint64
	// changes holds the log of term's leader in (base, known]. Its stream has delivered the part through received, and voters
	// have reported the rest.
	changes               pendingChanges[Change]
	term, received, known uint64

	// lastNumber is that of the last grant request.
	lastNumber, lastProbeNumber uint64
	// latestTime is the latest monotonic time of a query, request or tick.
	latestTime time.Duration
	grants     grantState
	probes     probeState[Change]

	waiters     [waiterKindCount]waiterQueue[Change]
	waiterCount int
	isClosed    bool
}

// sentRequest is a grant request.
type sentRequest struct {
	number            uint64
	sendTime          Instant
	hasLocalStoreTerm bool
}

// NewHolder returns a holder whose table contains the state at snapshot, released or not. The
// id must be new (rule 6): the leader may count an earlier process's acknowledgements, which this
// table does not reflect.
func NewHolder[Change any](id HolderID, table Table[Change], snapshot Position, localStore LocalStore) *Holder[Change] {
	return &Holder[Change]{
		id:               id,
		localStore:       localStore,
		base:             snapshot,
		snapshotSequence: snapshot.Sequence,
		changes:          newPendingChanges(table),
		received:         snapshot.Sequence,
		known:            snapshot.Sequence,
		grants:           grantState{unansweredSince: Never, isDue: true, renewalInterval: maxRenewalInterval},
		probes:           probeState[Change]{isDue: true},
	}
}

// ID returns the holder's ID.
func (h *Holder[Change]) ID() HolderID { return h.id }

// Base returns the position of the table.
func (h *Holder[Change]) Base() Position { return h.base }

// Term returns the term of the last subscription.
func (h *Holder[Change]) Term() uint64 { return h.term }

// Received returns the sequence to acknowledge to the leader of Term.
func (h *Holder[Change]) Received() uint64 { return h.received }

// GetKnownSequence returns the sequence through which the holder has the log of Term's leader. It ignores those changes until
// the next Subscribe.
func (h *Holder[Change]) GetKnownSequence() uint64 { return h.known }

// Subscribe starts a stream from the leader of term, which must continue Base. It returns false for an earlier term
// than the last one. Afterwards the caller passes Receive only that term's updates.
func (h *Holder[Change]) Subscribe(term uint64) bool {
	// Rule 12: an earlier leader's log may lack entries that a later one has committed.
	if term < h.term {
		return false
	}
	if term > h.term {
		h.grants.acknowledged = 0
	} else {
		h.grants.acknowledged = max(h.grants.acknowledged, h.received)
	}
	// Rule 12: the pending changes may never commit. Everything that relies on having them ends with them.
	h.term, h.received, h.known, h.changes = term, h.base.Sequence, h.base.Sequence, newPendingChanges(h.changes.table)
	h.grants.lease, h.grants.nextLease = lease{}, lease{}
	h.grants.outstanding, h.grants.isDue = nil, true
	h.probes = probeState[Change]{isDue: true, firstNumber: h.lastProbeNumber + 1}
	for _, kind := range []waiterKind{awaitsAnyProof, awaitsGrant} {
		h.removeWaiters(kind, func(*waiterBounds) bool { return true }, func(candidate *waiter[Change]) bool {
			// A floor stays right, since what it covers is committed. The next grant lowers one that is too high.
			candidate.blockedOn, candidate.isBlockedByReport = 0, false
			return false
		})
	}
	return true
}

// Receive consumes an update. It returns false if the update does not connect to the received sequence, as one of
// an earlier subscription may not.
func (h *Holder[Change]) Receive(update Update[Change]) bool {
	if update.After > h.received {
		return false
	}
	h.release(update.Released)
	h.extendLog(update.Changes, update.Through)
	h.probes.changeCount += update.Through - update.After + uint64(len(update.Changes))
	h.received = max(h.received, update.Through)
	h.advance(0, noFloor)
	return true
}

// release takes an entry of the log of Term's leader. The holder must know the log through it before the next query.
func (h *Holder[Change]) release(released Position) {
	h.released = max(h.released, released.Sequence)
	h.changes.release(h.released)
	if released.Sequence > h.base.Sequence {
		h.base = released
	}
}

// extendLog takes changes of the log of Term's leader. They start at or before the known sequence, and end at through.
func (h *Holder[Change]) extendLog(changes []SequencedChange[Change], through uint64) {
	for _, change := range changes {
		if change.Sequence > h.known {
			h.changes.add(change, h.released)
		}
	}
	h.known = max(h.known, through)
}

// isSpaced reports whether another request may follow the unanswered ones that were sent from oldest to newest.
func isSpaced(now, oldest, newest time.Duration) bool {
	return now-newest >= min((now-oldest-unspacedAge)/spacingDivisor, maxSpacing)
}

func (h *Holder[Change]) observeTime(now Instant) { h.latestTime = max(h.latestTime, now.Monotonic) }

// createSentRequest numbers a request that is sent after now was read.
func (h *Holder[Change]) createSentRequest(now Instant) sentRequest {
	h.observeTime(now)
	h.lastNumber++
	return sentRequest{number: h.lastNumber, sendTime: now}
}

// appendOutstanding drops the oldest request beyond maxOutstandingRequests.
func appendOutstanding(outstanding []sentRequest, request sentRequest) []sentRequest {
	return append(outstanding[max(len(outstanding)+1-maxOutstandingRequests, 0):], request)
}

// Tick refuses the queries that have timed out or are cut off, and makes the requests due that time alone requires:
// a renewal, and a grant for queries that still wait.
func (h *Holder[Change]) Tick(now Instant) {
	for kind := range waiterKindCount {
		if h.isUnreachable(now, kind) {
			h.refuseWaiters(kind, Never)
		} else {
			h.refuseWaiters(kind, now.Monotonic)
		}
	}
	h.observeTime(now)
	h.probes.settledBase, h.probes.tickBase = h.probes.tickBase, h.base
	g := &h.grants
	g.isDue = g.isDue || now.Monotonic-g.last.sendTime.Monotonic >= g.renewalInterval
	lacksRequest := func(bounds *waiterBounds) bool { return bounds.maxFirstRequest > g.last.number }
	g.isDue = g.isDue || h.hasGroup(awaitsAnyProof, lacksRequest) || h.hasGroup(awaitsGrant, lacksRequest)
	if g.isDue {
		// The cut-off timeout starts even if the request cannot be sent.
		g.unansweredSince = min(g.unansweredSince, now.Monotonic)
	}
}

// IsCutOff reports whether the holder has been without a leader for longer than an election takes.
func (h *Holder[Change]) IsCutOff(now Instant) bool { return h.isGrantOverdue(now, cutOffTimeout) }

// isUnreachable reports whether the stores that a query of this kind needs have stopped answering.
func (h *Holder[Change]) isUnreachable(now Instant, kind waiterKind) bool {
	return h.IsCutOff(now) && (kind != awaitsAnyProof || h.probes.findQuorum(now.Monotonic-cutOffTimeout) == 0)
}

// IsReady reports whether the holder has caught up with a grant and is not cut off.
func (h *Holder[Change]) IsReady(now Instant) bool {
	return h.grants.hasCaughtUp && !h.isClosed && !h.IsCutOff(now)
}

// Close stops all use of the lease and refuses every query from now on. Only afterwards may the caller
// return the lease to the leader (rule 9).
func (h *Holder[Change]) Close() {
	h.isClosed, h.grants.lease, h.grants.nextLease = true, lease{}, lease{}
	for kind := range waiterKindCount {
		h.refuseWaiters(kind, Never)
	}
}
