package gateway

import (
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

// LocalStore is the store in the gateway's process.
type LocalStore interface {
	routing.LocalStore
	// GetIncarnation returns the store's incarnation, or the highest one that it knows of another store.
	GetIncarnation(storeID uint64) uint64
	// ReadConfirmableTerm returns the store's Raft term in a shard, or zero if it has no verified replica.
	ReadConfirmableTerm(shard uint32) uint64
	// ConfirmTerm is ReadConfirmableTerm that the next leader counts as a confirmation of its predecessor.
	ConfirmTerm(shard uint32) uint64
	// ReadReleasedFloor is the method of freshness.LocalStore.
	ReadReleasedFloor(shard uint32, term uint64) uint64
	// NewProbeResponder returns the handler of one ShardService.ProbeLogs call, which does not wait.
	NewProbeResponder() func(*nodepb.LogProbeRequest) *nodepb.LogProbeResponse
	// HasPendingAcknowledgement reports whether the store is about to send another the acknowledgement of a log write.
	HasPendingAcknowledgement(storeID uint64) bool
}

// shardLocalStore implements freshness.LocalStore.
type shardLocalStore struct {
	store LocalStore
	shard uint32
}

func (w shardLocalStore) ReadTerm() uint64 { return w.store.ReadConfirmableTerm(w.shard) }

func (w shardLocalStore) ConfirmTerm() uint64 { return w.store.ConfirmTerm(w.shard) }

func (w shardLocalStore) ReadReleasedFloor(term uint64) uint64 {
	return w.store.ReadReleasedFloor(w.shard, term)
}
