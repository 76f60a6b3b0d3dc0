package freshness_test

import "github.com/tessaly/registry/internal/freshness"

var voterIDs = []uint64{0, 1, 2}

// simulatedVoter has a prefix of one leader's log, which may end with entries that never commit.
type simulatedVoter struct {
	term uint64
	log  []logEntry
}

// replicate gives the voter the first entryCount entries of the leader's log, unless it follows a later leader.
func (v *simulatedVoter) replicate(leader *simulatedLeader, entryCount int) {
	if leader.term > v.term || leader.term == v.term && entryCount > len(v.log) {
		v.term, v.log = leader.term, leader.log[:entryCount]
	}
}

// replicateToMajority leaves out the lagging voter, which the seed changes from time to time.
func (w *world) replicateToMajority(leader *simulatedLeader, entryCount int) {
	for index := range w.voters {
		if index != w.laggingVoter {
			w.voters[index].replicate(leader, entryCount)
		}
	}
}

func (w *world) answerProbe(voterID uint64, probe freshness.Probe) freshness.ProbeReply[change] {
	voter := &w.voters[voterID]
	reply := freshness.ProbeReply[change]{Holder: probe.Holder, Number: probe.Number, Voter: voterID}
	if reply.IsRefused = probe.Base.Sequence >= uint64(len(voter.log)) || voter.log[probe.Base.Sequence].hash != probe.Base.Hash; !reply.IsRefused {
		reply.Voters, reply.LastTerm, reply.LastSequence = voterIDs, voter.term, uint64(len(voter.log)-1)
		reply.Changes = listChanges(voter.log, probe.SelectStart(voter.term))
	}
	return reply
}
