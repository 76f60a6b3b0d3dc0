package freshness_test

import (
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
)

var voterIDs = []uint64{0, 1, 2}

// simulatedVoter has a prefix of one leader's log, which may end with entries that never commit.
type simulatedVoter struct {
	term uint64
	log  []logEntry
	// Until then the voter refuses every probe, although it takes part in commits.
	unverifiedUntil time.Duration
}

// replicate gives the voter the first entryCount entries of the leader's log, unless it follows a later leader.
func (v *simulatedVoter) replicate(leader *simulatedLeader, entryCount int) {
	if leader.term > v.term || leader.term == v.term && entryCount > len(v.log) {
		v.term, v.log = leader.term, leader.log[:entryCount]
	}
}

// replicateToMajority leaves out the lagging voter, which the seed changes from time to time.
func (w *simulator) replicateToMajority(leader *simulatedLeader, entryCount int) {
	for index := range w.voters {
		if index != w.laggingVoter {
			w.voters[index].replicate(leader, entryCount)
		}
	}
}

// answerProbe returns nil if the last reply still holds.
func (w *simulator) answerProbe(voterID uint64, standing *freshness.StandingProbe) *freshness.ProbeReply[change] {
	voter, probe := &w.voters[voterID], standing.GetProbe()
	state := freshness.LogState{IsVouched: true, LastTerm: voter.term, LastIndex: uint64(len(voter.log))}
	if voter.term%uint64(len(w.voters)) == voterID {
		if state.ReleasedFloor = w.readReleasedFloor(voter.term); state.ReleasedFloor != 0 {
			state.Released = min(w.leaders[voter.term-1].released, uint64(len(voter.log)-1))
		}
	}
	isVouched := w.now >= voter.unverifiedUntil
	if isVouched && standing.IsCurrent(state) {
		return nil
	}
	reply := &freshness.ProbeReply[change]{Holder: probe.Holder, Number: probe.Number}
	reply.IsRefused = !isVouched || probe.Base.Sequence >= uint64(len(voter.log)) || voter.log[probe.Base.Sequence].hash != probe.Base.Hash
	if reply.IsRefused {
		if standing.RecordRefusal() {
			return reply
		}
		return nil
	}
	reply.Voters, reply.LastTerm, reply.LastSequence, reply.ReleasedFloor = voterIDs, voter.term, uint64(len(voter.log)-1), state.ReleasedFloor
	reply.Released = freshness.Position{Sequence: state.Released, Hash: voter.log[state.Released].hash}
	if voter.term == probe.Term && voter.term != 0 {
		// The changes may be too large to report.
		probe.Received = pickOne(w, probe.Received, max(probe.Received, reply.LastSequence))
	}
	reply.After = probe.SelectStart(voter.term)
	reply.Changes = listChanges(voter.log, reply.After)
	standing.RecordReply(state, reply.LastSequence)
	return reply
}

// readReleasedFloor returns zero unless the leader of term is running, deposed or not.
func (w *simulator) readReleasedFloor(term uint64) uint64 {
	if term == 0 || w.leaders[term-1].protocol == nil {
		return 0
	}
	return w.leaders[term-1].protocol.GetReleasedFloor()
}
