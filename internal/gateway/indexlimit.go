package gateway

import (
	"errors"
	"time"
)

const (
	// A load that has exceeded the gateway's limit is repeated after oversizedRetryFactor times its duration, or minOversizedRetryDelay.
	oversizedRetryFactor   = 20
	minOversizedRetryDelay = time.Second
)

var errOversizedIndex = errors.New("the index exceeds gateway.index_memory_limit")

// exceedsOwnLimit reports whether the indexes and the loads in progress exceed the limit of a gateway below the median. The
// leaders' quota protects the others, and lets revocations exceed it, which must not stop every gateway at once.
func (r *router) exceedsOwnLimit() bool {
	limitBytes, shards := r.options.IndexMemoryLimit, r.getShards()
	if limitBytes == 0 || len(shards) == 0 || limitBytes/int64(len(shards)) >= r.options.Topology.GetShardIndexLimit() {
		return false
	}
	for _, measured := range shards {
		limitBytes -= int64(measured.measureIndexUsage().GetByteCount()) + measured.loadingBytes.Load()
	}
	return limitBytes < 0
}

// chargeLoad records the size of the shard's load in progress, until the caller resets loadingBytes.
func (r *router) chargeLoad(target *shard, byteCount int64) error {
	if target.loadingBytes.Store(byteCount); !r.exceedsOwnLimit() {
		return nil
	}
	r.markOversized(target)
	return errOversizedIndex
}

func (r *router) markOversized(target *shard) {
	if !target.isOversized.Swap(true) {
		r.options.Logger.Warn("not serving a shard, because the index would exceed gateway.index_memory_limit",
			"shard", target.number, "limit_bytes", r.options.IndexMemoryLimit)
	}
}

// unloadOversizedShard drops the largest index if the gateway exceeds its limit, so that the process and its store survive. It
// leaves an excess to the loads in progress, which end by themselves.
func (r *router) unloadOversizedShard() {
	if !r.exceedsOwnLimit() {
		return
	}
	var largest *shard
	var largestBytes, totalBytes uint64
	for _, measured := range r.getShards() {
		byteCount := measured.measureIndexUsage().GetByteCount()
		if totalBytes += byteCount; byteCount > largestBytes {
			largest, largestBytes = measured, byteCount
		}
	}
	if int64(totalBytes) > r.options.IndexMemoryLimit {
		r.markOversized(largest)
		largest.mutex.Lock()
		defer largest.mutex.Unlock()
		if largest.holder != nil {
			largest.reloadLocked(false)
		}
	}
}
