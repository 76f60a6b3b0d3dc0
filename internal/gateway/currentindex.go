package gateway

import (
	"context"

	"github.com/tessaly/registry/internal/gateway/routing"
)

// indexProof identifies an index that had every write which was acknowledged before some instant. The zero value proves nothing.
type indexProof struct{ holder *holder }

// waitForCurrentIndex waits until the index has every write that was acknowledged before the call. The caller then reads the index,
// and afterwards passes the result to isIndexCurrent.
func (r *router) waitForCurrentIndex(ctx context.Context, target *shard) indexProof {
	ctx, cancel := context.WithTimeout(ctx, routing.LeaderTimeout)
	defer cancel()
	target.mutex.RLock()
	proof := indexProof{target.holder}
	target.mutex.RUnlock()
	barrier, release := make(sequenceQuery, 1), make(sequenceQuery, 1)
	target.submitBarrier(r.readClocks(), barrier)
	floor, err := barrier.wait(ctx)
	if err == nil {
		target.awaitRelease(r.readClocks(), floor, release)
		_, err = release.wait(ctx)
	}
	if err != nil {
		return indexProof{}
	}
	return proof
}

// isIndexCurrent is false if the proof has failed, or its index has been replaced or has lost its history since.
func (r *router) isIndexCurrent(target *shard, proof indexProof) bool {
	target.mutex.RLock()
	defer target.mutex.RUnlock()
	return proof.holder != nil && proof.holder == target.holder && r.hasCurrentHistoryLocked(target)
}

// hasCurrentHistoryLocked is a condition of every answer from an index, whatever has proven it fresh. It is false if an observer knows of
// committed writes that the shard lacks, or after a recovery, whose epoch ends that evidence a moment before the index is dropped.
// It requires the shard's lock.
func (r *router) hasCurrentHistoryLocked(target *shard) bool {
	return !r.options.Topology.IsContradicted(target.number) && r.options.Topology.GetShardEpoch(target.number) == target.epoch
}
