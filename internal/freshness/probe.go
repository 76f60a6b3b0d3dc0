package freshness

import (
	"slices"
	"time"
)

// An entry that was committed before a query arrived is in the log of some member of every majority. So once a
// majority of the voters has answered a later probe, the query is current unless a change that they report, or that is
// pending here, could alter it. That needs no leader and no clock.

// A reply grows with the holder's lag, and its cost adds to that lag. So the rate of probes falls when their latency rises: with
// maxRequestsInFlight unanswered ones, or a late one, the next waits for a quorum or for probeRetryTicks. See journal/quorum-barrier.md.
const probeRetryTicks = 5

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
	// idleTickCount is the number of ticks since the last probe.
	idleTickCount int
	// lateNumber is lastNumber at the tick before the last. Probes up to it are late.
	lateNumber uint64
}

// probeRound is one probe and its replies.
type probeRound[Change any] struct {
	sentRequest
	received uint64
	replies  []ProbeReply[Change]

	// The remaining fields describe the replies of a quorum. floor is noFloor if one of them has a later term.
	floor   uint64
	changes changesByKey[Change]
}

func (p *probeState[Change]) tick() {
	p.isFailing = p.isFailing || len(p.outstanding) > 0 && p.outstanding[0].number <= p.tickNumber
	p.lateNumber, p.tickNumber = p.tickNumber, p.lastNumber
	p.idleTickCount++
}

// NeedsProbe reports whether CreateProbe is due.
func (h *Holder[Change]) NeedsProbe() bool {
	p := &h.probes
	isCongested := len(p.outstanding) >= maxRequestsInFlight || len(p.outstanding) > 0 && p.outstanding[0].number <= p.lateNumber
	return !h.isClosed && p.isDue && (!isCongested || p.idleTickCount >= probeRetryTicks)
}

// CreateProbe returns the next probe, for all voters. The caller reads now before it sends the probe.
func (h *Holder[Change]) CreateProbe(now Instant) Probe {
	p, round := &h.probes, &probeRound[Change]{sentRequest: h.createSentRequest(now), received: h.received}
	p.outstanding, p.lastNumber, p.isDue = appendOutstanding(p.outstanding, round), round.number, false
	p.idleTickCount = 0
	return Probe{Holder: h.id, Number: round.number, Base: h.base, Term: h.term, Received: h.received}
}

// ReceiveProbeReply consumes a voter's reply.
func (h *Holder[Change]) ReceiveProbeReply(reply ProbeReply[Change]) {
	p := &h.probes
	index := slices.IndexFunc(p.outstanding, func(round *probeRound[Change]) bool { return round.number == reply.Number })
	if reply.Holder != h.id || index < 0 {
		return
	}
	if reply.IsRefused {
		p.isFailing, h.grants.isDue = true, h.grants.isDue || len(h.waiters) > 0
		return
	}
	round := p.outstanding[index]
	round.replies = append(round.replies, reply)
	if !round.hasMajority(reply, reply.Voters) || len(reply.OutgoingVoters) > 0 && !round.hasMajority(reply, reply.OutgoingVoters) {
		return
	}
	h.summarizeReplies(round)
	clear(p.outstanding[:index+1])
	p.outstanding, p.completed, p.completedSendTime, p.isFailing = p.outstanding[index+1:], round, round.sendTime.Monotonic, false
	h.answerWaiters(func(candidate *waiter[Change]) bool {
		return candidate.firstRequest <= round.number && h.tryReadAfterProbe(candidate, round)
	})
	for index := range h.waiters {
		h.requestLowerFloor(&h.waiters[index])
	}
}

// hasMajority counts the replies that name the same configuration as reference (rule 14).
func (r *probeRound[Change]) hasMajority(reference ProbeReply[Change], voters []uint64) bool {
	count := 0
	for _, voter := range voters {
		if slices.ContainsFunc(r.replies, func(reply ProbeReply[Change]) bool {
			return reply.Voter == voter && slices.Equal(reply.Voters, reference.Voters) && slices.Equal(reply.OutgoingVoters, reference.OutgoingVoters)
		}) {
			count++
		}
	}
	return count > len(voters)/2
}

func (h *Holder[Change]) summarizeReplies(round *probeRound[Change]) {
	for _, reply := range round.replies {
		round.floor = max(round.floor, reply.LastSequence)
		// Rule 13: the stream of this term never delivers a later term's entries.
		if reply.LastTerm > h.term {
			round.floor = noFloor
		}
		for _, change := range reply.Changes {
			if round.changes == nil {
				round.changes = make(changesByKey[Change])
			}
			key := h.changes.table.KeyOf(change.Change)
			round.changes[key] = append(round.changes[key], change)
		}
	}
	round.replies = nil
}

// tryReadAfterProbe is tryRead for a query that arrived before the completed round was sent.
func (h *Holder[Change]) tryReadAfterProbe(candidate *waiter[Change], round *probeRound[Change]) bool {
	if candidate.kind != awaitsAnyProof {
		return false
	}
	candidate.lowerFloor(round.floor)
	if !h.isSnapshotReleased() {
		return false
	}
	// Rule 13: the voters have omitted what was pending here when the probe was sent.
	keys := candidate.query.Read()
	return h.changes.byKey.findBlockingSequence(candidate.query, keys, 0, round.received) == 0 &&
		round.changes.findBlockingSequence(candidate.query, keys, h.base.Sequence, noFloor) == 0 || h.tryRead(candidate)
}
