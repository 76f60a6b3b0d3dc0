package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// Followers that form a quorum commit an entry without the leader's disk, but Raft lets the leader apply
// only what it has synced. The leader therefore keeps its own entries until they commit, and passes those
// that Apply cannot have yet to a Publisher. A slow or stalled disk then delays no write.

// Publisher is a StateMachine that can act on committed entries before its own store has synced them.
type Publisher interface {
	// Publish is called like Apply, and only on the leader. It receives consecutive committed entries of
	// the led term that directly follow those of the latest Apply or Publish. It must store nothing: Apply
	// receives the same entries once they are durable in the local log, unless a snapshot replaces them.
	Publish(entries []Entry) error
}

// publicationState belongs to one term as the leader.
type publicationState struct {
	// entries are the consecutive ones that are queued for neither Apply nor Publish.
	// maxUnappliedProposalBytes bounds them.
	entries []*raftpb.Entry
	// publishedIndex is the last entry that was queued for Publish.
	publishedIndex uint64
}

// trackEntries notes the entries that the replica has appended. It requires the replica's mutex.
func (a *applier) trackEntries(entries []*raftpb.Entry) {
	if a.replica.leadership.IsLeader {
		a.publication.entries = append(a.publication.entries, entries...)
	}
}

// publishCommittedEntries requires the replica's mutex, and that everything which Raft has released is queued for Apply.
func (a *applier) publishCommittedEntries() {
	r := a.replica
	p := &a.publication
	for len(p.entries) > 0 && p.entries[0].GetIndex() <= a.readableIndex {
		p.entries[0], p.entries = nil, p.entries[1:]
	}
	queuedIndex := max(a.readableIndex, p.publishedIndex)
	if len(p.entries) == 0 || p.entries[0].GetIndex() != queuedIndex+1 || r.hardState.Commit <= queuedIndex {
		return
	}
	publisher, isPublisher := r.machine.(Publisher)
	if !isPublisher {
		return
	}
	count := r.hardState.Commit - queuedIndex
	entries := convertEntries(p.entries[:count])
	clear(p.entries[:count])
	p.entries, p.publishedIndex = p.entries[count:], r.hardState.Commit
	a.queueTask(applyTask{run: func() error {
		if err := publisher.Publish(entries); err != nil {
			return fmt.Errorf("publish: first_index=%d: %w", entries[0].Index, err)
		}
		return nil
	}})
}
