package freshness_test

import "github.com/tessaly/registry/internal/core/freshness"

var voterIDs = []uint64{0, 1, 2}

// simulatedVoter has a prefix of one leader's log, which may end with entries that never commit.
type simulatedVoter struct {
	term uint64
	log  []logEntry
	// reported is the end of the last reply to each holder that followed term.
	reported map[freshness.HolderID]uint64
}

// replicate gives the voter the first entryCount entries of the leader's log, unless it follows a later leader.
func (v *simulatedVoter) replicate(leader *simulatedLeader, entryCount int) {
	if leader.term > v.term {
		v.reported = make(map[freshness.HolderID]uint64)
	}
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

func (w *simulator) answerProbe(voterID uint64, probe freshness.Probe) freshness.ProbeReply[change] {
	voter := &w.voters[voterID]
	reply := freshness.ProbeReply[change]{Holder: probe.Holder, Number: probe.Number, Voter: voterID}
	if reply.IsRefused = probe.Base.Sequence >= uint64(len(voter.log)) || voter.log[probe.Base.Sequence].hash != probe.Base.Hash; !reply.IsRefused {
		reply.Voters, reply.LastTerm, reply.LastSequence = voterIDs, voter.term, uint64(len(voter.log)-1)
		if voter.term == probe.Term && voter.term != 0 {
			probe.Received, voter.reported[probe.Holder] = max(probe.Received, voter.reported[probe.Holder]), reply.LastSequence
			// The changes may be too large to report.
			probe.Received = pickOne(w, probe.Received, max(probe.Received, reply.LastSequence))
		}
		reply.After = probe.SelectStart(voter.term)
		reply.Changes = listChanges(voter.log, reply.After)
		if voter.term%uint64(len(w.voters)) == voterID {
			reply.ReleasedFloor = w.readReleasedFloor(voter.term)
		}
	}
	return reply
}

// readReleasedFloor returns zero unless the leader of term is running, deposed or not.
func (w *simulator) readReleasedFloor(term uint64) uint64 {
	if term == 0 || w.leaders[term-1].protocol == nil {
		return 0
	}
	return w.leaders[term-1].protocol.GetReleasedFloor()
}
