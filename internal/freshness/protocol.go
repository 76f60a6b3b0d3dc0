// Package freshness implements both sides of the protocol that keeps gateways from answering with
// stale state: once a write is acknowledged, or any reply has revealed it, no gateway answers from
// older state. It performs no I/O and reads no clock. docs/freshness.md states the protocol and the
// numbered rules that the comments cite.
package freshness

import "time"

// HolderID is the random name of one gateway process's copy of one shard. A gateway that starts or
// reloads the shard takes a new one.
type HolderID uint64

// GrantRequest asks the leader for a Grant. Number increases with each request of a holder.
type GrantRequest struct {
	Holder         HolderID
	Number         uint64
	LeaseRequested bool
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
