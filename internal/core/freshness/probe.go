package freshness

import (
	"cmp"
	"slices"
	"time"
)

// An entry that was committed before a query arrived is in the log of some member of every majority. So once a
// majority of the voters has answered a later probe, the query is current unless a change that they report, or that is
// pending here, could alter it. That needs no leader and no clock.

// probeState is what a holder has asked of the voters.
type probeState[Change any] struct {
	isDue       bool
	lastNumber  uint64
	outstanding []*probeRound[Change]
	// completed is the newest round of this subscription that has reached a quorum, or nil.
	completed         *probeRound[Change]
	completedSendTime time.Duration
	// isFailing is set from a refusal or a late reply until the next quorum. Queries then request a grant as well.
	isFailing bool
	// tickNumber is lastNumber at the last tick.
	tickNumber uint64
	// leaderFloor is the ReleasedFloor of Term's leader after the probe with leaderNumber, which is zero if there is none.
	leaderNumber, leaderFloor uint64
}

// probeRound is one probe and its replies.
type probeRound[Change any] struct {
	sentRequest
	replies []ProbeReply[Change]

	// The remaining fields describe the replies of a quorum. floor is noFloor if one of them has a later term.
	floor uint64
	// The logs that end in the holder's term end at or before through. changes has what the others have reported.
	through uint64
	changes changesByKey[Change]
}

func (p *probeState[Change]) tick() {
	p.isFailing = p.isFailing || len(p.outstanding) > 0 && p.outstanding[0].number <= p.tickNumber
	p.tickNumber = p.lastNumber
}

// NeedsProbe reports whether CreateProbe is due.
func (h *Holder[Change]) NeedsProbe() bool {
	p, count := &h.probes, len(h.probes.outstanding)
	return !h.isClosed && p.isDue && (count == 0 || h.isSpaced(p.outstanding[0].sentRequest, p.outstanding[count-1].sentRequest))
}

// CreateProbe returns the next probe, for all voters. The caller reads now before it sends the probe.
func (h *Holder[Change]) CreateProbe(now Instant) Probe {
	p, round := &h.probes, &probeRound[Change]{sentRequest: h.createSentRequest(now)}
	p.outstanding, p.lastNumber, p.isDue = appendOutstanding(p.outstanding, round), round.number, false
	return Probe{Holder: h.id, Number: round.number, Base: h.base, Term: h.term, Received: h.known}
}

// ReceiveProbeReply consumes a voter's reply.
func (h *Holder[Change]) ReceiveProbeReply(reply ProbeReply[Change]) {
	if reply.Holder != h.id {
		return
	}
	p, known, hasProgress := &h.probes, h.known, false
	if !reply.IsRefused && reply.LastTerm == h.term {
		// Rule 13: a log that ends in the holder's term is a prefix of its leader's. The voter reports no part of it twice,
		// so a reply counts here even if its round has ended.
		if reply.After <= h.known {
			h.extendLog(reply.Changes, reply.LastSequence)
		}
		if hasProgress = reply.ReleasedFloor != 0 && reply.Number > p.leaderNumber; hasProgress {
			p.leaderNumber, p.leaderFloor = reply.Number, reply.ReleasedFloor
		}
	}
	if !h.countReply(reply) && !hasProgress && h.known == known {
		return
	}
	h.answerWaiters(awaitsAnyProof, h.hasNewProbeResult, h.tryAnyProof)
	h.answerWaiters(awaitsGrant, func(*waiterBounds) bool { return false }, h.tryRead)
	h.grants.isDue = h.grants.isDue || h.hasGroup(awaitsAnyProof, func(bounds *waiterBounds) bool { return bounds.maxBlockedRequest > h.grants.last.number })
}

// hasNewProbeResult reports whether the replies so far may help a waiter that has not been tried with them.
func (h *Holder[Change]) hasNewProbeResult(bounds *waiterBounds) bool {
	round := h.probes.completed
	return bounds.mayLowerFloor(h.probes.leaderNumber, h.probes.leaderFloor) ||
		round != nil && (bounds.mayLowerFloor(round.number, round.floor) || bounds.minUncomparedRequest <= round.number && h.canUseReportedChanges(round))
}

// countReply reports whether the reply has completed its round.
func (h *Holder[Change]) countReply(reply ProbeReply[Change]) bool {
	p := &h.probes
	index := slices.IndexFunc(p.outstanding, func(round *probeRound[Change]) bool { return round.number == reply.Number })
	if index < 0 {
		return false
	}
	if reply.IsRefused {
		p.isFailing, h.grants.isDue = true, h.grants.isDue || h.waiterCount > 0
		return false
	}
	round := p.outstanding[index]
	round.replies = append(round.replies, reply)
	if !round.hasMajority(reply, reply.Voters) || len(reply.OutgoingVoters) > 0 && !round.hasMajority(reply, reply.OutgoingVoters) {
		return false
	}
	h.summarizeReplies(round)
	clear(p.outstanding[:index+1])
	p.outstanding, p.completed, p.completedSendTime, p.isFailing = p.outstanding[index+1:], round, round.sendTime.Monotonic, false
	return true
}

// hasMajority counts the replies that name the same configuration as reference (rule 14).
func (r *probeRound[Change]) hasMajority(reference ProbeReply[Change], voters []uint64) bool {
	count := 0
	for _, voter := range voters {
		if slices.ContainsFunc(r.replies, func(reply ProbeReply[Change]) bool {
			return reply.Voter == voter && !r.isSuperseded(reply) && slices.Equal(reply.Voters, reference.Voters) && slices.Equal(reply.OutgoingVoters, reference.OutgoingVoters)
		}) {
			count++
		}
	}
	return count > len(voters)/2
}

// isSuperseded reports whether another voter knows of a later process of the reply's store, whose log may be longer (rule 14).
func (r *probeRound[Change]) isSuperseded(reply ProbeReply[Change]) bool {
	own := reply.Incarnations[reply.Voter]
	return own != 0 && slices.ContainsFunc(r.replies, func(other ProbeReply[Change]) bool { return other.Incarnations[reply.Voter] > own })
}

func (h *Holder[Change]) summarizeReplies(round *probeRound[Change]) {
	for _, reply := range round.replies {
		round.floor = max(round.floor, reply.LastSequence)
		// Rule 13: the stream of this term never delivers a later term's entries.
		if reply.LastTerm > h.term {
			round.floor = noFloor
		}
		if reply.LastTerm == h.term {
			round.through = max(round.through, reply.LastSequence)
			continue
		}
		for _, change := range reply.Changes {
			if round.changes == nil {
				round.changes = make(changesByKey[Change])
			}
			round.changes.addChange(h.changes.table, change)
		}
	}
	for _, changes := range round.changes {
		slices.SortFunc(changes, func(a, b SequencedChange[Change]) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	round.replies = nil
}

// tryAnyProof is tryRead that also uses the completed round, if that was sent after the query's arrival.
func (h *Holder[Change]) tryAnyProof(candidate *waiter[Change]) bool {
	round := h.probes.completed
	if round == nil || round.number < candidate.firstRequest || candidate.kind != awaitsAnyProof {
		return h.tryRead(candidate)
	}
	candidate.lowerFloor(round.floor)
	// Rule 13: the stream may never reach the end of another term's log, but its voter has reported the changes.
	return h.tryRead(candidate) || !candidate.isBlockedByReport && h.canUseReportedChanges(round) && h.tryReportedChanges(candidate, round)
}

func (h *Holder[Change]) canUseReportedChanges(round *probeRound[Change]) bool {
	return h.isSnapshotReleased() && round.through != round.floor && round.through <= h.known
}

func (h *Holder[Change]) tryReportedChanges(candidate *waiter[Change], round *probeRound[Change]) bool {
	keys := candidate.query.Read()
	candidate.isBlockedByReport = h.changes.byKey.findBlockingSequence(candidate.query, keys, 0, round.through) != 0 ||
		round.changes.findBlockingSequence(candidate.query, keys, h.base.Sequence, noFloor) != 0
	return !candidate.isBlockedByReport
}
