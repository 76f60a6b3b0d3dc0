package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// Raft uses a configuration once it knows the entry to be committed, and a restart can lose both a commit index and applied
// state. A replica that fell back to an earlier configuration would need the votes of stores that have since deleted their
// replicas. So the recorded voters count as a commit index, and a pre-vote request passes the commit index on. So does
// its rejection, because a removed voter with a longer log neither votes nor campaigns.

// findDurableCommitIndex requires r.mutex. A commit index is stored only along with other changes, so the state machine
// and the record may be ahead of it.
func (r *Replica) findDurableCommitIndex() uint64 {
	return max(r.log.HardState().Commit, r.applied.Index, min(r.record.AppliedVoters.GetIndex(), r.log.LastPosition().Index))
}

// FindCommitIndex is Status.CommitIndex that also covers what an unverified replica has logged as committed.
func (r *Replica) FindCommitIndex() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(r.hardState.Commit, r.findDurableCommitIndex())
}

// IsDurableVoterAmong reports whether this store votes in the replica's configuration and only storeIDs do, after a power loss too.
func (r *Replica) IsDurableVoterAmong(storeIDs []uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	actual, isJoint := r.applied.Configuration.Voters, r.applied.Configuration.IsJoint()
	if recorded := r.record.AppliedVoters; recorded.GetIndex() > r.applied.Index {
		actual, isJoint = recorded.StoreIds, recorded.Joint
	}
	return r.unsyncedVoterRecordCount == 0 && !isJoint && slices.ContainsFunc(actual, r.isSelf) && len(subtractIDs(actual, storeIDs)) == 0
}

// annotatePreVote adds the applied index and its term, in fields that Raft does not use in a pre-vote. It requires r.mutex.
func (r *Replica) annotatePreVote(message *raftpb.Message) {
	message.Commit, message.RejectHint = new(r.applied.Index), new(r.applied.Term)
}

// commitByPreVote commits the configuration changes that the sender has applied. This replica's log may be the only one
// that can win. It requires r.mutex.
func (r *Replica) commitByPreVote(message *raftpb.Message) {
	r.stageOutput()
	committed := raftlog.Position{Index: message.GetCommit(), Term: message.GetRejectHint()}
	// Without a write in progress, Raft's log is the durable one.
	if r.leadership.LeaderID != 0 || r.writer.unsyncedWriteCount > 0 || r.writer.isInstalling || committed.Index <= r.hardState.Commit || !r.log.Contains(committed) {
		return
	}
	if indexes := r.log.FindConfigurationIndexes(r.hardState.Commit); len(indexes) > 0 && indexes[0] <= committed.Index {
		// Raft takes a commit index only from a leader's message.
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: message.From, Term: new(r.hardState.Term), Commit: &committed.Index})
		_ = r.node.ForgetLeader() // Raft returns no error for this message.
	}
}
