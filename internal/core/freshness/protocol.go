// Package freshness implements both sides of the protocol that keeps gateways from answering with
// stale state: once a write is acknowledged, or any reply has revealed it, no gateway answers from
// older state. It performs no I/O and reads no clock. docs/freshness.md states the protocol and the
// numbered rules that the comments cite.
package freshness

import "time"

// HolderID is the random name of one gateway process's copy of one shard. A gateway that starts or
// reloads the shard takes a new one.
type HolderID uint64

// Position names a committed entry.
type Position struct {
	Sequence uint64
	// Hash tells two histories apart. It is zero if it is unknown.
	Hash uint64
}

// Update is a part of the validity stream: the changes in (After, Through] of the leader's log, committed or not.
type Update[Change any] struct {
	After, Through uint64
	// Released is at most Through.
	Released Position
	// Changes is in sequence order.
	Changes []SequencedChange[Change]
}

// GrantRequest asks the leader for a Grant. Number increases with each request of a holder.
type GrantRequest struct {
	Holder         HolderID
	Number         uint64
	LeaseRequested bool
	// LocalStoreTerm is the local store's term after the request was created, or zero.
	LocalStoreTerm uint64
	// IsDeferrable is set if the grant would only show that the holder is not cut off.
	IsDeferrable bool
}

// LocalStore is the shard's replica in the holder's process.
type LocalStore interface {
	// ReadTerm returns the replica's Raft term, or zero if it cannot vouch for one.
	ReadTerm() uint64
	// ConfirmTerm is ReadTerm that also counts as a confirmation of the leader, for rule 16.
	ConfirmTerm() uint64
	// ReadReleasedFloor returns Leader.GetReleasedFloor if the replica leads term, and otherwise zero. It must not block.
	ReadReleasedFloor(term uint64) uint64
}

// Grant states that no entry after Sequence had been released when the request was sent.
type Grant struct {
	Holder   HolderID
	Number   uint64
	Sequence uint64
	// LeaseDuration, unless zero, is how long after sending the request the holder may rely on the
	// leader to release only what the holder has acknowledged.
	LeaseDuration time.Duration
}

// Probe asks each voter for the changes in its log that the holder may lack. Every round of a Link repeats it until the next one.
type Probe struct {
	Holder HolderID
	Number uint64
	// Base is a position that the holder's table has had in this subscription. A voter replies only if its log continues it.
	Base Position
	// The holder also has the log of Term's leader through Received.
	Term, Received uint64
}

// SelectStart returns the sequence after which a voter must report its log, whose last entry has lastTerm.
func (p Probe) SelectStart(lastTerm uint64) uint64 {
	// Rule 13: only a log that ends in the holder's term is certain to match what the holder has received.
	if lastTerm == p.Term {
		return p.Received
	}
	return p.Base.Sequence
}

// ProbeReply describes one voter's log, committed or not, at some time after the round was sent.
type ProbeReply[Change any] struct {
	Holder HolderID
	Number uint64
	// IsRefused is set, and no later field is, if the voter cannot vouch for its log above the probe's base.
	IsRefused bool
	// Voters and OutgoingVoters are sorted. They are the configuration at the base, which the log does not change.
	Voters, OutgoingVoters []uint64
	LastTerm, LastSequence uint64
	// Changes has those in (After, LastSequence], in sequence order. After is Probe.SelectStart, or may be higher if the log
	// ends in the probe's term.
	After   uint64
	Changes []SequencedChange[Change]
	// ReleasedFloor is Leader.GetReleasedFloor if the voter leads LastTerm, and otherwise zero.
	ReleasedFloor uint64
	// Released is an entry that the voter has released as the leader of LastTerm, or zero.
	Released Position
}
