// Package readiness decides whether a load balancer should use a gateway that serves only some of the shards.
//
// Such a gateway is ready unless it serves fewer shards than the median gateway. So callers avoid one that a broken
// link has cut off from a shard, but no fault of a shard or a link makes every gateway unready. Gateways do not talk to
// each other, so each store computes the median from their reports. See journal/readiness.md.
package readiness

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// ReportInterval is the period of a gateway's reports to the stores.
	ReportInterval = time.Second
	// reportLifetime is how long a report or a median counts.
	reportLifetime = 2*ReportInterval + ReportInterval/2
	// comparisonDelay outlasts the medians from before a shard's failure, which every gateway notices at the same time.
	comparisonDelay = ReportInterval + reportLifetime
)

// recentCounts holds each source's last shard count for reportLifetime.
type recentCounts[Source comparable] map[Source]timedCount

type timedCount struct {
	shardCount  uint32
	receiveTime time.Duration
}

// listSorted forgets the expired counts, and returns the others in ascending order.
func (c recentCounts[Source]) listSorted(now time.Duration) (shardCounts []uint32) {
	maps.DeleteFunc(c, func(_ Source, entry timedCount) bool { return now-entry.receiveTime > reportLifetime })
	for _, entry := range c {
		shardCounts = append(shardCounts, entry.shardCount)
	}
	slices.Sort(shardCounts)
	return shardCounts
}

// Reports is a store's view of the gateways. The zero value is ready to use. It is safe for concurrent use.
type Reports struct {
	mutex     sync.Mutex
	byGateway recentCounts[string]
}

// RecordReport returns the median among the gateways that serve any shard, or zero. now is a monotonic time.
func (r *Reports) RecordReport(now time.Duration, gatewayName string, servedShardCount uint32) (medianShardCount uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byGateway == nil {
		r.byGateway = recentCounts[string]{}
	}
	if r.byGateway[gatewayName] = (timedCount{servedShardCount, now}); servedShardCount == 0 {
		delete(r.byGateway, gatewayName)
	}
	if shardCounts := r.byGateway.listSorted(now); len(shardCounts) > 0 {
		return shardCounts[len(shardCounts)/2]
	}
	return 0
}

// ShardCounts describes a gateway's shards at one time.
type ShardCounts struct {
	Total, Served uint32
	// Loading counts the shards that are not served although their leader is reachable.
	Loading uint32
}

// Tracker is a gateway's readiness. The zero value is not ready. It is safe for concurrent use.
type Tracker struct {
	mutex         sync.Mutex
	counts        ShardCounts
	medianByStore recentCounts[uint64]
	isReady       bool
	// confirmTime is the last time at which the counts agreed with isReady.
	confirmTime time.Duration
}

// RecordMedian consumes a store's result of Reports.RecordReport.
func (t *Tracker) RecordMedian(now time.Duration, storeID uint64, medianShardCount uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.medianByStore == nil {
		t.medianByStore = recentCounts[uint64]{}
	}
	t.medianByStore[storeID] = timedCount{medianShardCount, now}
}

// RecordCounts must be called periodically. Serving all shards or none decides at once. Anything between changes the
// readiness only once it has lasted for comparisonDelay.
func (t *Tracker) RecordCounts(now time.Duration, counts ShardCounts) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts = counts
	if counts.Served == 0 || counts.Served == counts.Total {
		t.isReady, t.confirmTime = counts.Served > 0, now
		return
	}
	// Gateways that start together all lack the same shards, and must still finish loading.
	isSufficient := t.reachesMedianLocked(now) && (t.isReady || counts.Loading == 0)
	if isSufficient == t.isReady || now-t.confirmTime >= comparisonDelay {
		t.isReady, t.confirmTime = isSufficient, now
	}
}

// ReachesMedian reports whether the gateway serves some shards, and no fewer than the median gateway, without comparisonDelay.
func (t *Tracker) ReachesMedian(now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.reachesMedianLocked(now)
}

func (t *Tracker) reachesMedianLocked(now time.Duration) bool {
	medians := t.medianByStore.listSorted(now)
	return t.counts.Served > 0 && (len(medians) == 0 || t.counts.Served >= slices.Max(medians))
}

// GetState returns the result of the last RecordCounts, and its argument.
func (t *Tracker) GetState() (isReady bool, counts ShardCounts) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isReady, t.counts
}
