package multiraft

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A quorum that has confirmed a leader shares a member with the majority that elects a later one. Each replica records
// when it last took part in a confirmation, and its votes carry the age of that. So a new leader knows a time after which no
// earlier one was confirmed (rule 16 of docs/freshness.md). A replica records the time before it reads its term, and
// publishes a new term before it reads the time, so a confirmation that precedes a vote is covered by it.

// ReadConfirmationAge returns a duration for which no leader of an earlier term has been confirmed, either by a
// ConfirmLeadership call that started within it or by ConfirmTerm on its gateway store. It holds once this replica leads.
func (r *Replica) ReadConfirmationAge() time.Duration { return r.confirmations.readAge() }

// confirmationClock is safe for concurrent use.
type confirmationClock struct {
	// last is the latest confirmation that the replica knows of, as a duration since clockOrigin.
	last atomic.Int64
}

func (c *confirmationClock) readAge() time.Duration {
	last := time.Duration(c.last.Load())
	return max(time.Since(clockOrigin)-last, 0)
}

// ConfirmTerm is ReadConfirmableTerm that also counts as a confirmation for the next leader's ReadConfirmationAge.
func (h *Host) ConfirmTerm(group uint32) uint64 {
	if r := h.Replica(group); r != nil {
		r.confirmations.recordConfirmation(0)
	}
	return h.ReadConfirmableTerm(group)
}

func (c *confirmationClock) recordConfirmation(age time.Duration) {
	next := int64(time.Since(clockOrigin) - age)
	for last := c.last.Load(); last < next && !c.last.CompareAndSwap(last, next); {
		last = c.last.Load()
	}
}

// recordNewVoters counts the start of the replica as a confirmation, since an earlier process may have given one, and also
// a change of the voters, since their majority need not intersect an earlier quorum. It requires r.mutex.
func (r *Replica) recordNewVoters(previous *termView) {
	if previous == nil || !slices.Equal(previous.configuration.Voters, r.configuration.Voters) ||
		!slices.Equal(previous.configuration.OutgoingVoters, r.configuration.OutgoingVoters) {
		r.confirmations.recordConfirmation(0)
	}
}

// annotateVote adds the age in nanoseconds, in a field that Raft does not use in a vote.
func (c *confirmationClock) annotateVote(vote *raftpb.Message) {
	vote.Context = binary.AppendVarint(nil, int64(c.readAge()))
}

// observeVote records the confirmation whose age annotateVote has added.
func (c *confirmationClock) observeVote(vote *raftpb.Message) {
	age, _ := binary.Varint(vote.GetContext())
	c.recordConfirmation(max(time.Duration(age), 0))
}
