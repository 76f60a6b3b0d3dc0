package freshness

import (
	"slices"
	"time"
)

const (
	// A holder requests a grant after renewalEighths eighths of its lease, and at least every maxRenewalInterval.
	renewalEighths     = 3
	maxRenewalInterval = 100 * time.Millisecond
	// maxSendAge is the age from which a send time counts as wrong, such as one in milliseconds. It would lie before
	// the end of every lease.
	maxSendAge = 500 * time.Millisecond
)

// grantState is what a holder has asked of its leaders, and what they have granted.
type grantState struct {
	isDue           bool
	last            sentRequest
	outstanding     []sentRequest
	unansweredSince time.Duration
	pauseEndTime    time.Duration
	renewalInterval time.Duration

	// sequence answers the request that was sent at sequenceSendTime.
	sequence         uint64
	sequenceSendTime time.Duration
	// hasCaughtUp is set once a grant has arrived whose sequence was already received.
	hasCaughtUp bool

	lease lease
	// nextLease replaces lease once the stream has reached its sequence.
	nextLease lease
	// acknowledged is the highest sequence that an earlier subscription of the same term may have acknowledged.
	acknowledged uint64
}

type lease struct {
	sequence uint64
	end      Instant
}

// NeedsRequest reports whether CreateRequest is due, for a waiting query or as a renewal.
func (h *Holder[Change]) NeedsRequest() bool {
	g := &h.grants
	return !h.isClosed && g.isDue && (len(g.outstanding) == 0 || isSpaced(h.latestTime, g.outstanding[0].sendTime.Monotonic, g.last.sendTime.Monotonic))
}

// RequestGrant makes a grant request due for a query that arrived then, unless a later one was sent. The caller's rounds are failing.
func (h *Holder[Change]) RequestGrant(arrival Instant) {
	h.grants.isDue = h.grants.isDue || h.grants.last.sendTime.Monotonic <= arrival.Monotonic
}

// RenewEarly makes the renewal due that Tick would make due within lookahead. The caller has a message for the leader anyway.
func (h *Holder[Change]) RenewEarly(now Instant, lookahead time.Duration) {
	g := &h.grants
	g.isDue = g.isDue || now.Monotonic+lookahead-g.last.sendTime.Monotonic >= g.renewalInterval
}

// CreateRequest returns the next grant request, for the leader of Term. The caller reads now before it sends the request.
func (h *Holder[Change]) CreateRequest(now Instant, leaseRequested bool) GrantRequest {
	g := &h.grants
	g.last, g.isDue = h.createSentRequest(now), false
	request := GrantRequest{Holder: h.id, Number: g.last.number, LeaseRequested: leaseRequested}
	request.IsDeferrable = !leaseRequested && g.hasCaughtUp && h.waiterCount == 0
	if h.localStore != nil {
		// The term vouches only for the queries that arrived before it was read.
		request.LocalStoreTerm = h.localStore.ReadTerm()
	}
	g.last.hasLocalStoreTerm = request.LocalStoreTerm != 0
	g.outstanding = appendOutstanding(g.outstanding, g.last)
	g.unansweredSince = min(g.unansweredSince, now.Monotonic)
	return request
}

// ReceiveGrant consumes a grant. leaderTime is the leader's time at the request's arrival.
func (h *Holder[Change]) ReceiveGrant(grant Grant, leaderTime int64) {
	g := &h.grants
	index := slices.IndexFunc(g.outstanding, func(request sentRequest) bool { return request.number == grant.Number })
	// Rule 4: a reply counts only for the process and the request that it names.
	if grant.Holder != h.id || index < 0 {
		return
	}
	request := g.outstanding[index]
	g.outstanding, g.unansweredSince = g.outstanding[index+1:], Never
	if len(g.outstanding) > 0 {
		g.unansweredSince = max(g.outstanding[0].sendTime.Monotonic, g.pauseEndTime)
	}
	g.sequence, g.sequenceSendTime = grant.Sequence, request.sendTime.Monotonic
	g.hasCaughtUp = g.hasCaughtUp || grant.Sequence <= h.received && h.released >= h.snapshotSequence
	g.renewalInterval = maxRenewalInterval
	if grant.LeaseDuration > 0 && !h.isClosed && (!request.hasLocalStoreTerm || h.confirmLeader()) {
		g.renewalInterval = min(grant.LeaseDuration/8*renewalEighths, maxRenewalInterval)
		// Rule 12: the leader still counts what an earlier subscription has acknowledged.
		g.nextLease = lease{sequence: max(grant.Sequence, g.acknowledged), end: Instant{
			Monotonic: request.sendTime.Monotonic + grant.LeaseDuration,
			Wall:      min(request.sendTime.Wall, leaderTime) + int64(grant.LeaseDuration),
		}}
	}
	h.advance(request.number, grant.Sequence)
}

// confirmLeader implements rule 16 for a lease whose quorum may have been the leader and the local store. Confirming at the
// request instead would postpone the end of the assumed leases for as long as requests go to a dead leader.
func (h *Holder[Change]) confirmLeader() bool {
	term := h.localStore.ConfirmTerm()
	return term != 0 && term <= h.term
}

// advance follows an update or a grant. grantedFloor answers the request with requestNumber, or is noFloor.
func (h *Holder[Change]) advance(requestNumber, grantedFloor uint64) {
	if g := &h.grants; h.received >= g.nextLease.sequence {
		g.lease = g.nextLease
	}
	for kind := range waiterKindCount {
		h.answerWaiters(kind, func(bounds *waiterBounds) bool { return bounds.mayLowerFloor(requestNumber, grantedFloor) }, func(candidate *waiter[Change]) bool {
			if candidate.firstRequest <= requestNumber {
				candidate.lowerFloor(grantedFloor)
			}
			return h.tryRead(candidate)
		})
	}
}

// ObservePause takes a time in which the process did not run, and so could not read a grant. It delays only the cut-off, and
// extends no lease.
func (h *Holder[Change]) ObservePause(startTime, duration time.Duration) {
	g := &h.grants
	if g.pauseEndTime = startTime + duration; g.unansweredSince < g.pauseEndTime {
		g.unansweredSince = min(g.unansweredSince+duration, g.pauseEndTime)
	}
}

func (h *Holder[Change]) isGrantOverdue(now Instant, timeout time.Duration) bool {
	return h.grants.unansweredSince != Never && now.Monotonic-h.grants.unansweredSince > timeout
}

// HasLease reports whether the lease is running by both of the gateway's clocks (rule 11).
func (h *Holder[Change]) HasLease(now Instant) bool {
	return now.Monotonic < h.grants.lease.end.Monotonic && now.Wall < h.grants.lease.end.Wall
}

// computeLeaseFloor returns the floor that the lease gives a query, or noFloor. A hypervisor can stop
// both of the gateway's clocks, so the caller's send time must be inside the lease as well.
func (h *Holder[Change]) computeLeaseFloor(now Instant, sendTime int64) uint64 {
	if h.HasLease(now) && sendTime > now.Wall-int64(maxSendAge) && sendTime < h.grants.lease.end.Wall {
		return h.received
	}
	return noFloor
}
