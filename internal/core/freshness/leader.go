package freshness

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// acknowledgementTimeout is the age of an unacknowledged entry at which renewals stop.
	acknowledgementTimeout = 100 * time.Millisecond
	// idleTimeout is the time without a lease request after which a holder leaves the roster.
	idleTimeout = time.Second
	// forgetTimeout is how long the acknowledgements of a holder outside the roster are kept.
	forgetTimeout = 10 * time.Second
	// renewalTimeout is the time without a lease request after which a holder counts as unresponsive.
	renewalTimeout = 3 * maxRenewalInterval
)

// Never is the deadline of an event that is not scheduled.
const Never = time.Duration(math.MaxInt64)

// LeaderConfig holds the lease settings of a store.
type LeaderConfig struct {
	// LeaseDuration is the length of a lease. Zero turns leases off.
	LeaseDuration time.Duration
	// Margin is how much longer than its holder the leader counts a lease.
	Margin time.Duration
	// MaxHolders bounds the roster. Further gateways use the barrier path.
	MaxHolders int
}

func (c LeaderConfig) leaseBound() time.Duration {
	if c.LeaseDuration == 0 {
		return 0
	}
	return c.LeaseDuration + c.Margin
}

// Roster is the committed list of processes that may hold a lease.
type Roster struct {
	// Holders is sorted.
	Holders []HolderID
	// LeaseBound is the longest time for which any leader counts a lease.
	LeaseBound time.Duration
}

// Leader is the leader's side of the protocol for one shard and one Raft term. All times are readings
// of one monotonic clock. It is not safe for concurrent use.
type Leader struct {
	config    LeaderConfig
	inherited uint64
	committed uint64
	released  uint64
	promised  uint64
	holders   map[HolderID]*holderState

	roster         Roster
	proposedRoster *Roster
	// assumedLeaseEnd is when every lease of an earlier term has ended.
	assumedLeaseEnd time.Duration

	// dueSequence is the newest entry that is older than acknowledgementTimeout.
	dueSequence   uint64
	recentCommits []commitRecord
}

type commitRecord struct {
	sequence uint64
	time     time.Duration
}

type holderState struct {
	acknowledged uint64
	leaseEnd     time.Duration
	// activeUntil is when the holder stops being a candidate for the roster.
	activeUntil time.Duration
	returned    bool
}

// NewLeader starts a term. The caller has applied its whole inherited log, which ends at sequence inherited and
// contains roster. No earlier leader was confirmed after confirmationTime (rule 16).
func NewLeader(config LeaderConfig, now, confirmationTime time.Duration, inherited uint64, roster Roster) *Leader {
	leader := &Leader{
		config:          config,
		inherited:       inherited,
		committed:       inherited,
		holders:         make(map[HolderID]*holderState),
		roster:          roster,
		assumedLeaseEnd: confirmationTime + roster.LeaseBound,
		recentCommits:   []commitRecord{{inherited, now}},
	}
	for _, id := range roster.Holders {
		// Rule 7: an earlier leader may have given any roster member a lease at its last confirmation.
		leader.holders[id] = &holderState{leaseEnd: leader.assumedLeaseEnd, activeUntil: now + idleTimeout}
	}
	return leader
}

// Commit records that the entries through sequence are committed.
func (l *Leader) Commit(now time.Duration, sequence uint64) {
	if sequence < l.committed {
		panic(fmt.Sprintf("commit sequence=%d is below committed=%d", sequence, l.committed))
	}
	l.committed = sequence
	l.recentCommits = append(l.recentCommits, commitRecord{sequence, now})
	l.advanceDueSequence(now)
}

func (l *Leader) advanceDueSequence(now time.Duration) {
	for len(l.recentCommits) > 0 && now-l.recentCommits[0].time >= acknowledgementTimeout {
		l.dueSequence = l.recentCommits[0].sequence
		l.recentCommits = l.recentCommits[1:]
	}
}

// Acknowledge records that a holder has received this term's stream through sequence, which need not be committed yet.
func (l *Leader) Acknowledge(now time.Duration, id HolderID, sequence uint64) {
	holder := l.findOrAddHolder(now, id)
	holder.acknowledged = max(holder.acknowledged, sequence)
}

func (l *Leader) findOrAddHolder(now time.Duration, id HolderID) *holderState {
	holder := l.holders[id]
	if holder == nil {
		holder = &holderState{activeUntil: now}
		l.holders[id] = holder
	}
	return holder
}

// ReturnLease records that a holder has stopped using leases for good.
func (l *Leader) ReturnLease(now time.Duration, id HolderID) {
	if holder := l.holders[id]; holder != nil {
		holder.returned, holder.leaseEnd, holder.activeUntil = true, now, now
	}
}

// Release advances and returns the released sequence: the newest committed entry that every holder
// with a running lease has acknowledged. Only released entries may be revealed by any reply.
//
// The caller calls it after every other call. If an entry is still unreleased, deadline is the time at
// which the next lease that blocks one ends; otherwise it is Never.
func (l *Leader) Release(now time.Duration) (released uint64, deadline time.Duration) {
	limit, deadline := l.committed, Never
	for _, holder := range l.holders {
		if now < holder.leaseEnd && holder.acknowledged < l.committed {
			limit, deadline = min(limit, holder.acknowledged), min(deadline, holder.leaseEnd)
		}
	}
	l.released = max(l.released, limit)
	return l.released, deadline
}

// Promise reports whether the proposed entries through sequence may be revealed as soon as they are committed, without the
// leader's knowledge (rule 20). A lease would not wait for that.
func (l *Leader) Promise(sequence uint64) bool {
	if len(l.roster.Holders) > 0 {
		return false
	}
	l.promised = max(l.promised, sequence)
	return true
}

// GetReleasedFloor returns a sequence that covers everything released or promised in this term or an earlier one.
func (l *Leader) GetReleasedFloor() uint64 {
	// Rule 4: an earlier leader may have released any part of the inherited log.
	return max(l.inherited, l.released, l.promised)
}

// Grant answers a request that arrived at arrivalTime. The caller has confirmed its leadership with a
// quorum round that started after that time.
func (l *Leader) Grant(now, arrivalTime time.Duration, request GrantRequest) Grant {
	grant := Grant{Holder: request.Holder, Number: request.Number, Sequence: l.GetReleasedFloor()}
	if !request.LeaseRequested || l.config.LeaseDuration == 0 {
		return grant
	}
	holder := l.findOrAddHolder(now, request.Holder)
	if holder.returned {
		return grant
	}
	holder.activeUntil = now + idleTimeout
	l.advanceDueSequence(now)
	if holder.acknowledged >= l.dueSequence && l.isOnRoster(request.Holder) {
		// Rule 5: the holder counts from its earlier send time, and without the margin.
		holder.leaseEnd = max(holder.leaseEnd, arrivalTime+l.config.leaseBound())
		grant.LeaseDuration = l.config.LeaseDuration
	}
	return grant
}

// isOnRoster reports whether the next leader will assume this holder's lease, whether or not the
// proposed roster commits (rules 6, 8 and 10).
func (l *Leader) isOnRoster(id HolderID) bool {
	covers := func(roster *Roster) bool {
		// Members beyond a lowered MaxHolders get no renewal, so that they can be removed.
		return slices.Contains(roster.Holders[:min(len(roster.Holders), l.config.MaxHolders)], id) && roster.LeaseBound >= l.config.leaseBound()
	}
	return covers(&l.roster) && (l.proposedRoster == nil || covers(l.proposedRoster))
}

// ProposeRoster returns the roster that the caller must propose, if it differs from the committed one
// and no proposal is outstanding. The caller then calls CommitRoster or AbandonRoster.
func (l *Leader) ProposeRoster(now time.Duration) (Roster, bool) {
	if l.proposedRoster != nil {
		return Roster{}, false
	}
	next := Roster{LeaseBound: l.config.leaseBound()}
	if now < l.assumedLeaseEnd {
		// Rule 10: a longer lease of an earlier term may still be running.
		next.LeaseBound = max(next.LeaseBound, l.roster.LeaseBound)
	}
	var candidates []HolderID
	for _, id := range slices.Sorted(maps.Keys(l.holders)) {
		holder, isMember := l.holders[id], slices.Contains(l.roster.Holders, id)
		isActive := now < holder.activeUntil && l.config.LeaseDuration > 0 && len(next.Holders) < l.config.MaxHolders
		switch {
		case isMember && (isActive || now < holder.leaseEnd):
			// Rule 8: a member stays until its granted or assumed lease has ended.
			next.Holders = append(next.Holders, id)
		case isActive:
			candidates = append(candidates, id)
		case !isMember && now-holder.activeUntil > forgetTimeout:
			delete(l.holders, id)
		}
	}
	freeCount := max(l.config.MaxHolders-len(next.Holders), 0)
	next.Holders = append(next.Holders, candidates[:min(len(candidates), freeCount)]...)
	slices.Sort(next.Holders)
	if next.LeaseBound == l.roster.LeaseBound && slices.Equal(next.Holders, l.roster.Holders) {
		return Roster{}, false
	}
	l.proposedRoster = &next
	return next, true
}

// CommitRoster records that the proposed roster is committed.
func (l *Leader) CommitRoster() {
	l.roster, l.proposedRoster = *l.proposedRoster, nil
}

// AbandonRoster records that the proposed roster never entered the log.
func (l *Leader) AbandonRoster() { l.proposedRoster = nil }

// HasUnresponsiveHolder reports whether a roster member has stopped acknowledging or renewing. The next
// leader would assume a new lease for it (rule 7), and release nothing until that ends.
func (l *Leader) HasUnresponsiveHolder(now time.Duration) bool {
	l.advanceDueSequence(now)
	return slices.ContainsFunc(l.roster.Holders, func(id HolderID) bool {
		holder := l.holders[id]
		return holder == nil || holder.acknowledged < max(l.inherited, l.dueSequence) || now > holder.activeUntil-idleTimeout+renewalTimeout
	})
}
