package freshness

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// An entry that was committed before a query arrived is in the log of some member of every majority. So once a
// majority of the voters has answered a later round, the query is current unless a change that they report, or that is
// pending here, could alter it. That needs no leader and no synchronized clock.

// maxChangesPerProbe keeps a probe's base well inside the voters' tails, and bounds what they report after an election. Replacing
// probes by time instead would cost more with each shard.
const maxChangesPerProbe = 128

// maxReports is the width of a reportSet, and several times the replicas of a shard.
const maxReports = 64

// reportSet has one bit for each index of probeState.reports.
type reportSet uint64

func (s reportSet) contains(index int) bool { return s&(1<<index) != 0 }

func (s reportSet) count() int { return bits.OnesCount64(uint64(s)) }

func (s reportSet) isMajorityOf(voters []uint64) bool { return s.count() > len(voters)/2 }

// probeState is what a holder has asked of the voters, and what they have answered.
type probeState[Change any] struct {
	isDue bool
	// base is that of the last probe.
	base Position
	// Since then, changeCount entries and changes have arrived, and a voter may have refused.
	changeCount uint64
	hasRefusal  bool
	// tickBase is the holder's base at the last tick, and settledBase that at the one before. Neither precedes the subscription.
	tickBase, settledBase Position
	// firstNumber is the lowest number that a probe of this subscription can have.
	firstNumber uint64
	// reports has the last reply of each store, unless that was a refusal.
	reports []report[Change]
	// leaderLink is that of the report with leaderFloor, the ReleasedFloor of Term's leader. It is nil if there is none.
	leaderLink  *Link
	leaderFloor uint64
}

// report is a reply that holds for every round which its link has answered.
type report[Change any] struct {
	ProbeReply[Change]
	link *Link
	// otherChanges has the changes of a log that does not end in the holder's term.
	otherChanges changesByKey[Change]
	// peers and outgoingPeers are the reports of Voters and OutgoingVoters that name the same configuration (rule 14).
	peers, outgoingPeers reportSet
	// earlier is nil if the report has replaced none.
	earlier *earlierReports
}

// proof summarizes the reports that hold for a round after a query's arrival, which include a majority.
type proof struct {
	reports reportSet
	// floor is noFloor if a log ends in a later term. Those that end in the holder's term end at or before through.
	floor, through uint64
}

// NeedsProbe reports whether the next round should carry a new probe.
func (h *Holder[Change]) NeedsProbe() bool {
	p := &h.probes
	return !h.isClosed && (p.isDue || h.needsNewestBase() || p.changeCount >= maxChangesPerProbe && p.base.Sequence < p.settledBase.Sequence)
}

// needsNewestBase reports whether a voter may have refused because it has discarded the probe's base. One that refuses a
// recent base, while a majority does not, has probably not received it yet, and would lack a newer one too.
func (h *Holder[Change]) needsNewestBase() bool {
	p := &h.probes
	return p.hasRefusal && p.base != h.base && (p.base.Sequence < p.settledBase.Sequence || p.lacksQuorum())
}

// AwaitsRound reports whether a query waits that ObserveRound may answer.
func (h *Holder[Change]) AwaitsRound() bool { return len(h.waiters[awaitsAnyProof].groups) > 0 }

// AwaitsRelease reports whether a query of AwaitRelease waits.
func (h *Holder[Change]) AwaitsRelease() bool { return len(h.waiters[awaitsRelease].groups) > 0 }

// NeedsRound reports whether the caller should start a round at this tick. Rounds go on while the leader is silent, because
// they show whether the holder is cut off.
func (h *Holder[Change]) NeedsRound(now Instant) bool {
	return h.AwaitsRound() || h.isGrantOverdue(now, maxRenewalInterval)
}

// RequestProbe makes a probe with the newest base due. A store on a new link may have another history, which shares an earlier one.
func (h *Holder[Change]) RequestProbe() { h.probes.isDue = true }

// CreateProbe returns a probe for all voters, which replaces the last one. Its base is at least one tick old if possible, because
// the voters that a commit did not need may lack a newer one.
func (h *Holder[Change]) CreateProbe() Probe {
	p := &h.probes
	if p.isDue || h.needsNewestBase() {
		p.base = h.base
	} else if p.base.Sequence < p.settledBase.Sequence {
		p.base = p.settledBase
	}
	h.lastProbeNumber++
	p.isDue, p.changeCount, p.hasRefusal = false, 0, false
	return Probe{Holder: h.id, Number: h.lastProbeNumber, Base: p.base, Term: h.term, Received: h.known}
}

// ReceiveProbeReply consumes a reply during link.ReceiveResponse. A call of ObserveRound must follow that.
func (h *Holder[Change]) ReceiveProbeReply(link *Link, reply ProbeReply[Change]) {
	// Rule 12: a reply to an earlier probe omits changes that the holder has discarded.
	isCounted := !reply.IsRefused && reply.Holder == h.id && reply.Number >= h.probes.firstNumber
	if !isCounted {
		h.probes.removeReport(link)
		h.probes.hasRefusal = true
		return
	}
	received := report[Change]{ProbeReply: reply, link: link}
	received.Changes = nil
	if reply.LastTerm != h.term {
		received.otherChanges = make(changesByKey[Change])
		for _, change := range reply.Changes {
			received.otherChanges.addChange(h.changes.table, change)
		}
	}
	// Rule 13: a log that ends in the holder's term is a prefix of its leader's.
	if reply.LastTerm == h.term && reply.After <= h.known {
		h.extendLog(reply.Changes, reply.LastSequence)
	}
	h.probes.putReport(received, h.term)
	h.probes.hasRefusal = h.probes.hasRefusal && (h.probes.lacksVoter() || h.probes.lacksQuorum())
	// Rule 22: the table takes a release only with every change before it, and from the leader whose log the holder has.
	if reply.LastTerm == h.term && reply.Released.Sequence <= h.known && reply.Released.Sequence > h.released {
		h.release(reply.Released)
		h.advance(0, noFloor)
	}
}

// removeReport removes the report of the link's store, which may have come from an earlier link.
func (p *probeState[Change]) removeReport(link *Link) {
	p.reports = slices.DeleteFunc(p.reports, func(old report[Change]) bool { return old.link.voter == link.voter })
	p.groupReports()
	p.forgetLeaderFloor(link)
}

func (p *probeState[Change]) forgetLeaderFloor(link *Link) {
	if p.leaderLink == link {
		p.leaderLink = nil
	}
}

func (p *probeState[Change]) putReport(received report[Change], term uint64) {
	index := slices.IndexFunc(p.reports, func(old report[Change]) bool { return old.link == received.link })
	if index >= 0 && p.reports[index].hasConfigurationOf(&received) {
		p.reports[index].replaceWith(&received)
	} else {
		p.removeReport(received.link)
		p.reports = append(p.reports[max(len(p.reports)+1-maxReports, 0):], received)
		p.groupReports()
	}
	if p.forgetLeaderFloor(received.link); received.ReleasedFloor != 0 && received.LastTerm == term {
		p.leaderLink, p.leaderFloor = received.link, received.ReleasedFloor
	}
}

func (r *report[Change]) hasConfigurationOf(other *report[Change]) bool {
	return slices.Equal(r.Voters, other.Voters) && slices.Equal(r.OutgoingVoters, other.OutgoingVoters)
}

func (p *probeState[Change]) groupReports() {
	for index := range p.reports {
		reference := &p.reports[index]
		reference.peers, reference.outgoingPeers = p.selectPeers(reference, reference.Voters), p.selectPeers(reference, reference.OutgoingVoters)
	}
}

func (p *probeState[Change]) selectPeers(reference *report[Change], voters []uint64) (peers reportSet) {
	for index := range p.reports {
		if other := &p.reports[index]; slices.Contains(voters, other.link.voter) && other.hasConfigurationOf(reference) {
			peers |= 1 << index
		}
	}
	return peers
}

// lacksVoter reports whether a voter has refused or not replied, so that the next round may prove nothing.
func (p *probeState[Change]) lacksVoter() bool {
	return len(p.reports) == 0 || p.reports[0].peers.count() < len(p.reports[0].Voters)
}

func (p *probeState[Change]) lacksQuorum() bool { return p.findQuorum(math.MinInt64) == 0 }

// findQuorum returns the reports that hold for a round after arrival, or none unless they include a majority.
func (p *probeState[Change]) findQuorum(arrival time.Duration) (counted reportSet) {
	for index := range p.reports {
		if p.reports[index].link.hasAnsweredSince(arrival) {
			counted |= 1 << index
		}
	}
	// A response marks other links before it counts, so the marks are read last.
	for index := range p.reports {
		if p.reports[index].link.isSuperseded.Load() {
			counted &^= 1 << index
		}
	}
	for index := range p.reports {
		r := &p.reports[index]
		if (counted & r.peers).isMajorityOf(r.Voters) && (len(r.OutgoingVoters) == 0 || (counted & r.outgoingPeers).isMajorityOf(r.OutgoingVoters)) {
			return counted
		}
	}
	return 0
}

func (h *Holder[Change]) findProof(arrival time.Duration) (found proof, exists bool) {
	found.reports = h.probes.findQuorum(arrival)
	for index := range h.probes.reports {
		if !found.reports.contains(index) {
			continue
		}
		counted := &h.probes.reports[index]
		found.floor = max(found.floor, counted.LastSequence)
		// Rule 13: the stream of this term never delivers a later term's entries.
		if counted.LastTerm > h.term {
			found.floor = noFloor
		}
		if counted.LastTerm == h.term {
			found.through = max(found.through, counted.LastSequence)
		}
	}
	return found, found.reports != 0
}

// ObserveRound answers the queries that the responses so far have proven.
func (h *Holder[Change]) ObserveRound() {
	h.answerWaiters(awaitsAnyProof, h.hasNewProof, h.tryAnyProof)
	h.answerWaiters(awaitsGrant, func(*waiterBounds) bool { return false }, h.tryRead)
	h.grants.isDue = h.grants.isDue || !h.probes.hasLeaderReport() &&
		h.hasGroup(awaitsAnyProof, func(bounds *waiterBounds) bool { return bounds.maxBlockedRequest > h.grants.last.number })
}

// hasNewProof reports whether the responses so far may help a waiter that has not been tried with them.
func (h *Holder[Change]) hasNewProof(bounds *waiterBounds) bool {
	if h.probes.hasLeaderFloorSince(bounds.minArrival) && bounds.maxFloor > h.probes.leaderFloor {
		return true
	}
	if found, exists := h.findProof(bounds.minArrival); exists && bounds.maxFloor > found.floor {
		return true
	}
	found, exists := h.findProof(bounds.minUncomparedArrival)
	return exists && h.canUseReportedChanges(found)
}

// hasLeaderReport reports whether the leader answers probes. A round then lowers a floor as a grant would, without a quorum round.
func (p *probeState[Change]) hasLeaderReport() bool { return p.leaderLink != nil }

func (p *probeState[Change]) hasLeaderFloorSince(arrival time.Duration) bool {
	return p.leaderLink != nil && p.leaderLink.hasAnsweredSince(arrival)
}

// tryAnyProof is tryRead that also uses the rounds that were sent after the query's arrival.
func (h *Holder[Change]) tryAnyProof(candidate *waiter[Change]) bool {
	found, exists := h.findProof(candidate.arrival)
	if !exists || candidate.kind != awaitsAnyProof {
		return h.tryRead(candidate)
	}
	if candidate.lowerFloor(found.floor); h.tryRead(candidate) {
		return true
	}
	if floor := h.findLowestFloor(found, candidate.arrival); floor < candidate.floor {
		if candidate.lowerFloor(floor); h.tryRead(candidate) {
			return true
		}
	}
	// Rule 13: the stream may never reach the end of another term's log, but its voter has reported the changes.
	return !candidate.isBlockedByReport && h.canUseReportedChanges(found) && h.tryReportedChanges(candidate, found)
}

func (h *Holder[Change]) canUseReportedChanges(found proof) bool {
	return h.isSnapshotReleased() && found.through != found.floor && found.through <= h.known
}

func (h *Holder[Change]) tryReportedChanges(candidate *waiter[Change], found proof) bool {
	keys := candidate.query.Read()
	candidate.isBlockedByReport = h.changes.byKey.findBlockingSequence(candidate.query, keys, 0, found.through) != 0
	for index := 0; index < len(h.probes.reports) && !candidate.isBlockedByReport; index++ {
		candidate.isBlockedByReport = found.reports.contains(index) &&
			h.probes.reports[index].otherChanges.findBlockingSequence(candidate.query, keys, h.base.Sequence, noFloor) != 0
	}
	return !candidate.isBlockedByReport
}
