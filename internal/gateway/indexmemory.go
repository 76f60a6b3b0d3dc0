package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/readiness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// usageReportInterval is the period and the timeout of the reports to the stores. Each write carries a measurement too.
const usageReportInterval = readiness.ReportInterval

// measureIndexUsage returns an empty measurement while the shard is not loaded. The leader then uses that of another gateway.
func (s *shard) measureIndexUsage() *nodepb.IndexUsage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.holder == nil {
		return new(nodepb.IndexUsage)
	}
	return &nodepb.IndexUsage{Sequence: s.holder.Base().Sequence, ByteCount: uint64(s.index.GetChargedBytes())}
}

// runUsageReports keeps the stores' measurements current without writes, until ctx ends.
func (g *Gateway) runUsageReports(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for wakeup.Sleep(ctx, usageReportInterval) {
		_, counts := g.readiness.GetState()
		request := &nodepb.ReportIndexUsageRequest{
			Usages: map[uint32]*nodepb.IndexUsage{}, GatewayName: g.options.Credentials.Identity().Name, ServedShardCount: counts.Served,
		}
		for _, measured := range g.getShards() {
			request.Usages[measured.number] = measured.measureIndexUsage()
		}
		for _, store := range g.getSessions() {
			calls.Go(func() { g.sendUsageReport(ctx, store, request) })
		}
	}
}

// sendUsageReport ignores a failure, which the next report makes up for.
func (g *Gateway) sendUsageReport(ctx context.Context, store *session, request *nodepb.ReportIndexUsageRequest) {
	ctx, cancel := context.WithTimeout(ctx, usageReportInterval)
	defer cancel()
	client, err := store.dial(transport.LaneRequest)
	if err != nil {
		return
	}
	if response, err := client.ReportIndexUsage(ctx, request); err == nil {
		g.readiness.RecordMedian(g.options.Clock.Monotonic(), store.storeID, response.GetMedianServedShardCount())
	}
}

// freeRevokedLists takes one step of the search for revoked tokens in each shard that uses half of its limit. A step
// delays the shard's checks, so the other shards leave those lists until the tokens expire.
func (g *Gateway) freeRevokedLists() {
	limitBytes := g.getShardIndexLimit()
	for _, searched := range g.getShards() {
		searched.mutex.RLock()
		isDue := limitBytes > 0 && searched.index != nil && searched.index.HasListsToFree(int(limitBytes/2))
		searched.mutex.RUnlock()
		if isDue {
			searched.mutex.Lock()
			if searched.index != nil {
				searched.index.FreeRevokedLists()
			}
			searched.mutex.Unlock()
		}
	}
}

// measureIndexLimitRatio returns the used part of the fullest shard's limit.
func (g *Gateway) measureIndexLimitRatio() (ratio float64) {
	if limitBytes := g.getShardIndexLimit(); limitBytes > 0 {
		for _, measured := range g.getShards() {
			if ratio = max(ratio, float64(measured.measureIndexUsage().GetByteCount())/float64(limitBytes)); measured.isOversized.Load() {
				ratio = max(ratio, 1)
			}
		}
	}
	return ratio
}

// getShardIndexLimit returns a shard's part of the cluster's limit or of this gateway's, whichever is lower. Zero is no limit.
func (g *Gateway) getShardIndexLimit() int64 {
	clusterLimit := g.options.Topology.GetShardIndexLimit()
	return min(clusterLimit, cmp.Or(g.options.IndexMemoryLimit/int64(max(len(g.getShards()), 1)), clusterLimit))
}

// IsUndersized reports whether the index nears or exceeds this gateway's own limit, while the cluster's higher one lets it grow further.
func (g *Gateway) IsUndersized() bool {
	limitBytes := g.getShardIndexLimit()
	return limitBytes < g.options.Topology.GetShardIndexLimit() && slices.ContainsFunc(g.getShards(), func(measured *shard) bool {
		return measured.isOversized.Load() ||
			registry.IndexCapacity{LimitBytes: limitBytes, UsedBytes: int64(measured.measureIndexUsage().GetByteCount())}.IsNearLimit()
	})
}
