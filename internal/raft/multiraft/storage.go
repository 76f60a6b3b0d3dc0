package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"
)

// storage implements raft.Storage from memory alone. Raft calls it under the replica's lock, so it
// returns uncached entries without their data; the sender and the applier load them.
type storage struct{ replica *Replica }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.replica.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.replica.applied.Configuration.toConfState(), nil
}

func (s storage) Entries(first, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	return s.replica.log.DeferredEntries(first, end, maxBytes)
}

func (s storage) Term(index uint64) (uint64, error) { return s.replica.log.Term(index) }

func (s storage) LastIndex() (uint64, error) { return s.replica.log.LastPosition().Index, nil }

func (s storage) FirstIndex() (uint64, error) { return s.replica.log.FirstIndex(), nil }

// Snapshot returns only a position. The snapshot that is sent is opened later, and may be newer.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return describeSnapshot(s.replica.applied), nil
}

func describeSnapshot(applied AppliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &applied.Index, Term: &applied.Term, ConfState: applied.Configuration.toConfState(),
	}}
}
