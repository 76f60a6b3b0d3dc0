package multiraft

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A quorum that has confirmed a leader shares a member with the majority that elects a later one. Each replica records
// when it last took part in a confirmation, and its votes carry the age of that. So a new leader knows a time after which no
// earlier one was confirmed (rule 16 of docs/freshness.md). A replica records the time before it reads its term, and
// publishes a new term before it reads the time, so a confirmation that precedes a vote is covered by it.

// ReadConfirmationAge returns a duration for which no leader of an earlier term has been confirmed, either by a
// ConfirmLeadership call that started within it or by ConfirmTerm on its witness. It holds once this replica leads.
func (r *Replica) ReadConfirmationAge() time.Duration {
	last := time.Duration(r.confirmationTime.Load())
	return max(time.Since(clockOrigin)-last, 0)
}

// ConfirmTerm is ReadConfirmableTerm that also counts as a confirmation for the next leader's ReadConfirmationAge.
func (h *Host) ConfirmTerm(group uint32) uint64 {
	if r := h.Replica(group); r != nil {
		r.recordConfirmation(0)
	}
	return h.ReadConfirmableTerm(group)
}

func (r *Replica) recordConfirmation(age time.Duration) {
	next := int64(time.Since(clockOrigin) - age)
	for last := r.confirmationTime.Load(); last < next && !r.confirmationTime.CompareAndSwap(last, next); {
		last = r.confirmationTime.Load()
	}
}

// recordNewVoters counts the start of the replica as a confirmation, since an earlier process may have given one, and also
// a change of the voters, since their majority need not intersect an earlier quorum. It requires r.mutex.
func (r *Replica) recordNewVoters(previous *termView) {
	if previous == nil || !slices.Equal(previous.configuration.Voters, r.configuration.Voters) ||
		!slices.Equal(previous.configuration.OutgoingVoters, r.configuration.OutgoingVoters) {
		r.recordConfirmation(0)
	}
}

// annotateVote adds the age in nanoseconds, in a field that Raft does not use in a vote.
func (r *Replica) annotateVote(vote *raftpb.Message) {
	vote.Context = binary.AppendVarint(nil, int64(r.ReadConfirmationAge()))
}

// observeVote takes a vote without an age, such as one from the first release, as a confirmation at its arrival.
func (r *Replica) observeVote(vote *raftpb.Message) {
	age, _ := binary.Varint(vote.GetContext())
	r.recordConfirmation(max(time.Duration(age), 0))
}
