package store

import (
	"context"
	"maps"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxUnreportedEntries bounds indexAccount.unreported. Further entries are merged into the last.
	maxUnreportedEntries = 1024
	// A principal's recent growth loses a growthDecayDivisor-th per growthDecayInterval, so it halves in 11 minutes.
	growthDecayInterval = time.Minute
	growthDecayDivisor  = 16
	// minRecentGrowthBytes is the growth below which a principal is forgotten.
	minRecentGrowthBytes = 16 << 10
	// A leader without a measurement assumes that an unmeasuredFreeDivisor-th of the limit is free.
	unmeasuredFreeDivisor = 8
	// earlySweepDuration keeps the sweep of deleted accounts from stopping just below the usage that started it.
	earlySweepDuration = 5 * time.Minute
)

// indexAccount is a leader's account of the gateway memory that its shard takes. Gateways measure it, which covers
// shared lists and released memory, and the leader adds an upper bound for the entries after the last measurement.
// The zero value is ready to use. It is not safe for concurrent use.
type indexAccount struct {
	limitBytes int64
	reported   *nodepb.IndexUsage
	// unreported is in sequence order, and its sizes add up to unreportedBytes.
	unreported      []indexGrowth
	unreportedBytes int64
	// recentBytes is each principal's decaying growth.
	recentBytes   map[string]int64
	nextDecayTime time.Duration
}

type indexGrowth struct {
	sequence  uint64
	byteCount int64
}

// recordReport ignores a measurement that is empty or older than the last.
func (a *indexAccount) recordReport(usage *nodepb.IndexUsage) {
	if usage.GetByteCount() == 0 || usage.GetSequence() < a.reported.GetSequence() {
		return
	}
	a.reported = usage
	for len(a.unreported) > 0 && a.unreported[0].sequence <= usage.GetSequence() {
		a.unreportedBytes -= a.unreported[0].byteCount
		a.unreported = a.unreported[1:]
	}
}

func (a *indexAccount) recordEntry(entry *logentry.Entry) {
	growth := indexGrowth{sequence: entry.GetSequence()}
	for _, mutation := range entry.GetMutations() {
		growth.byteCount += registry.EstimateIndexBytes(mutation)
	}
	if growth.byteCount == 0 {
		return
	}
	if a.recentBytes == nil {
		a.recentBytes = make(map[string]int64)
	}
	a.recentBytes[entry.GetPrincipal()] += growth.byteCount
	a.unreportedBytes += growth.byteCount
	if last := len(a.unreported) - 1; last+1 >= maxUnreportedEntries {
		growth.byteCount += a.unreported[last].byteCount
		a.unreported = a.unreported[:last]
	}
	a.unreported = append(a.unreported, growth)
}

func (a *indexAccount) decayRecentGrowth(now time.Duration) {
	if now < a.nextDecayTime {
		return
	}
	a.nextDecayTime = now + growthDecayInterval
	for principal, byteCount := range a.recentBytes {
		a.recentBytes[principal] = byteCount - byteCount/growthDecayDivisor
	}
	maps.DeleteFunc(a.recentBytes, func(_ string, byteCount int64) bool { return byteCount < minRecentGrowthBytes })
}

func (a *indexAccount) estimateCapacity() registry.IndexCapacity {
	measuredBytes := int64(a.reported.GetByteCount())
	if a.reported == nil {
		measuredBytes = a.limitBytes - a.limitBytes/unmeasuredFreeDivisor
	}
	return registry.IndexCapacity{LimitBytes: a.limitBytes, UsedBytes: measuredBytes + a.unreportedBytes}
}

func (s *shardService) ReportIndexUsage(_ context.Context, request *nodepb.ReportIndexUsageRequest) (*nodepb.ReportIndexUsageResponse, error) {
	now, limitBytes := s.store.options.Clock.Monotonic(), s.store.options.Topology.GetShardIndexLimit()
	for shard, usage := range request.GetUsages() {
		if found := s.store.getReplica(shard); found != nil {
			found.observeIndexUsage(now, usage, limitBytes)
		}
		if running, err := s.store.findLeader(shard); err == nil {
			running.mutex.Lock()
			running.index.recordReport(usage)
			running.mutex.Unlock()
		}
	}
	median := s.gatewayReports.RecordReport(now, request.GetGatewayName(), request.GetServedShardCount())
	return &nodepb.ReportIndexUsageResponse{MedianServedShardCount: median}, nil
}

// observeIndexUsage starts or extends the early sweep if a measurement is near the limit. Followers track that too, so
// a new leader continues the sweep.
func (r *replica) observeIndexUsage(now time.Duration, usage *nodepb.IndexUsage, limitBytes int64) {
	if (registry.IndexCapacity{LimitBytes: limitBytes, UsedBytes: int64(usage.GetByteCount())}).IsNearLimit() {
		r.earlySweepEndTime.Store(int64(now + earlySweepDuration))
	}
}

// evaluateJob is evaluateTask within the quotas of the job's principal, which it charges for the entry.
func (l *leader) evaluateJob(proposal *pendingProposal, evaluated *job) (err error) {
	usage, limiter, now := evaluated.submission.usage, l.replica.store.rateLimiter, l.options.Clock.Monotonic()
	quota := registry.Quota{History: l.replica.getHistoryShortage(evaluated.Principal, evaluated.TokenGroup)}
	if l.index.recordReport(evaluated.IndexUsage); evaluated.IndexUsage != nil {
		l.replica.observeIndexUsage(now, evaluated.IndexUsage, l.index.limitBytes)
		quota.Index = l.index.estimateCapacity()
		quota.RecentIndexBytes = l.index.recentBytes[evaluated.Principal]
	}
	if evaluated.BytesPerMinute != 0 && limiter.HasExceededBytes(now, evaluated.Principal) {
		quota.ExceededWriteBytesPerMinute = evaluated.BytesPerMinute
	}

	// The other shards' leaders must not start entries of this principal on the assumption that this one is empty.
	predictedBytes, previousBytes := usage.lastEntryBytes.Load(), proposal.byteCount
	evaluated.addUnreleasedBytes(predictedBytes)
	evaluated.outcome, err = l.evaluateTask(proposal, &evaluated.Task, quota)
	entryBytes := int64(proposal.byteCount - previousBytes)
	evaluated.addUnreleasedBytes(entryBytes - predictedBytes)
	usage.lastEntryBytes.Store(entryBytes)
	if evaluated.Pacer != nil && evaluated.Priority == PriorityBackground && entryBytes > 0 {
		l.replica.retention.bulkSequence.Store(proposal.position.GetSequence())
	}

	if evaluated.BytesPerMinute != 0 && entryBytes > 0 {
		// Each store enforces the part of the limit that corresponds to the shards that it leads.
		share := float64(max(l.replica.store.ledShardCount.Load(), 1)) / float64(max(l.options.Topology.Get().GetShardCount(), 1))
		seconds := float64(entryBytes) / (share * float64(evaluated.BytesPerMinute)) * time.Minute.Seconds()
		limiter.ChargeBytes(now, evaluated.Principal, l.replica.shard, seconds)
	}
	return err
}
