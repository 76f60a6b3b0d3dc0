package vault

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/anomaly"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// maxWindowBuckets bounds the buckets of one series, and maxTimelineBuckets those of all named principals.
	maxWindowBuckets   = 3600
	maxTimelineBuckets = 200_000
	// Beyond that limit, maxKeptBuckets remain of the series with up to maxShortSeriesBuckets, and as many of the longer ones.
	maxKeptBuckets        = maxTimelineBuckets * 3 / 8
	maxShortSeriesBuckets = 100
	// maxParallelTimelineShards each hold up to maxTimelineBuckets.
	maxParallelTimelineShards = 12
	maxTimelineSecond         = math.MaxInt64/int64(time.Second) - 1
)

type auditService struct {
	vaultv1.UnimplementedAuditServiceServer
	server *Server
}

func (a *auditService) GetTimeline(ctx context.Context, request *vaultv1.GetTimelineRequest) (*vaultv1.Timeline, error) {
	if start, end := request.GetStartSecond(), request.GetEndSecond(); start < 0 || end < start || end > maxTimelineSecond {
		return nil, status.Errorf(codes.InvalidArgument, "start_second=%d end_second=%d, expected 0 <= start_second <= end_second <= %d", start, end, maxTimelineSecond)
	}
	if err := validateTimelineFilters(request); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	total := newTimelineBuilder(request)
	for _, result := range callCopy(ctx, a.server, func() (*vaultv1.Timeline, error) {
		return a.buildNodeTimeline(ctx, request)
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.Timeline, error) {
		return vaultv1.NewAuditServiceClient(connection).GetTimeline(ctx, request)
	}) {
		if result.err != nil {
			return nil, result.err
		}
		total.addTimeline(result.value)
	}
	return total.build(), nil
}

func (a *auditService) buildNodeTimeline(ctx context.Context, request *vaultv1.GetTimelineRequest) (*vaultv1.Timeline, error) {
	node := newTimelineBuilder(request)
	node.timeline.HasGap = !a.server.ingester.IsInitialized()
	for shards := range slices.Chunk(a.server.archive.ListShards(), maxParallelTimelineShards) {
		var group errgroup.Group
		parts := make([]*timelineBuilder, len(shards))
		for index, shard := range shards {
			parts[index] = newTimelineBuilder(request)
			group.Go(func() error { return parts[index].addShard(ctx, shard) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for _, part := range parts {
			node.addTimeline(part.build())
		}
	}
	return node.build(), nil
}

type seriesKey struct{ principal, operation string }

// timelineBuilder sums operation counts over shards and nodes.
type timelineBuilder struct {
	request  *vaultv1.GetTimelineRequest
	timeline *vaultv1.Timeline
	series   map[seriesKey]map[uint32]*vaultv1.TimelineBucket
	// bucketCount omits the buckets of anomaly.OtherPrincipals.
	bucketCount     int
	hasMergedSeries bool
	// hasFixedSeries counts every key that series lacks as anomaly.OtherPrincipals.
	hasFixedSeries bool
}

func newTimelineBuilder(request *vaultv1.GetTimelineRequest) *timelineBuilder {
	return &timelineBuilder{
		request:  request,
		timeline: &vaultv1.Timeline{BucketSeconds: (request.GetEndSecond()-request.GetStartSecond())/maxWindowBuckets + 1},
		series:   map[seriesKey]map[uint32]*vaultv1.TimelineBucket{},
	}
}

func (b *timelineBuilder) addShard(ctx context.Context, shard *history.Shard) error {
	start, end := b.request.GetStartSecond()*int64(time.Second), (b.request.GetEndSecond()+1)*int64(time.Second)-1
	coverage := &vaultv1.Timeline{
		ArchivedThrough: convertTime(shard.GetHead().GetCommitTime()),
		// A shard without entries has no ArchivedThrough to lower that of the other shards.
		HasGap: shard.GetHead().GetSequence() == 0 || slices.ContainsFunc(shard.ListGaps(), func(gap history.Gap) bool {
			return gap.After.GetCommitTime() < end && gap.Last.GetCommitTime() >= start
		}),
	}
	if intervals := shard.ListIntervals(); len(intervals) > 0 {
		coverage.HistoryStart = convertTime(intervals[0].FirstTime)
	}
	b.addTimeline(coverage)
	query := history.ActivityQuery{
		StartSecond: b.request.GetStartSecond(), EndSecond: b.request.GetEndSecond(), BucketSeconds: b.timeline.GetBucketSeconds(),
		Prefix: b.request.GetPrefix(),
	}
	if principal := b.request.GetPrincipal(); principal != "" {
		query.Principals = []string{principal}
	}
	return b.addCounts(func() error { return b.addActivity(ctx, shard, query) })
}

// addCounts calls add, and repeats that once for the series that remain if some were merged. A merged series that has returned
// would otherwise lack its earlier buckets, and look like a burst.
func (b *timelineBuilder) addCounts(add func() error) error {
	if err := add(); err != nil || !b.hasMergedSeries {
		return err
	}
	for _, buckets := range b.series {
		clear(buckets)
	}
	b.bucketCount, b.hasFixedSeries = 0, true
	return add()
}

func (b *timelineBuilder) addActivity(ctx context.Context, shard *history.Shard, query history.ActivityQuery) error {
	start := query.StartSecond * int64(time.Second)
	return shard.SumActivity(ctx, query, func(activity *vaultpb.Activity) {
		if operation := logentry.FormatOperation(activity.GetOperation()); cmp.Or(b.request.GetOperation(), operation) == operation {
			b.addBucket(seriesKey{activity.GetPrincipal(), operation}, &vaultv1.TimelineBucket{
				Index:          uint32((activity.GetFirstCommitTime() - start) / int64(time.Second) / query.BucketSeconds),
				OperationCount: activity.GetOperationCount(), FirstCommitTime: activity.GetFirstCommitTime(),
			})
		}
	})
}

func (b *timelineBuilder) addTimeline(part *vaultv1.Timeline) {
	b.timeline.HistoryStart = selectEarlier(b.timeline.GetHistoryStart(), part.GetHistoryStart())
	b.timeline.ArchivedThrough = selectEarlier(b.timeline.GetArchivedThrough(), part.GetArchivedThrough())
	b.timeline.HasGap = b.timeline.GetHasGap() || part.GetHasGap()
	for _, series := range part.GetSeries() {
		for _, bucket := range series.GetBuckets() {
			b.addBucket(seriesKey{series.GetPrincipal(), series.GetOperation()}, bucket)
		}
	}
}

// addBucket takes ownership of added.
func (b *timelineBuilder) addBucket(key seriesKey, added *vaultv1.TimelineBucket) {
	if b.hasFixedSeries && b.series[key] == nil {
		key.principal = anomaly.OtherPrincipals
	}
	if bucket := b.series[key][added.GetIndex()]; bucket != nil {
		bucket.OperationCount += added.GetOperationCount()
		bucket.FirstCommitTime = min(bucket.GetFirstCommitTime(), added.GetFirstCommitTime())
		return
	}
	if b.series[key] == nil {
		b.series[key] = map[uint32]*vaultv1.TimelineBucket{}
	}
	b.series[key][added.GetIndex()] = added
	if key.principal == anomaly.OtherPrincipals {
		return
	} else if b.bucketCount++; b.bucketCount > maxTimelineBuckets {
		b.mergeSmallestSeries()
	}
}

// mergeSmallestSeries keeps the series with the highest peaks, and adds the rest to anomaly.OtherPrincipals. Short and long series
// have separate budgets, so that steady writers do not displace a burst that is spread over many shards.
func (b *timelineBuilder) mergeSmallestSeries() {
	type seriesSize struct {
		key         seriesKey
		peak, total uint64
	}
	sizes := make([]seriesSize, 0, len(b.series))
	for key, buckets := range b.series {
		size := seriesSize{key: key}
		for _, bucket := range buckets {
			size.peak, size.total = max(size.peak, bucket.GetOperationCount()), size.total+bucket.GetOperationCount()
		}
		if key.principal != anomaly.OtherPrincipals {
			sizes = append(sizes, size)
		}
	}
	slices.SortFunc(sizes, func(left, right seriesSize) int {
		return cmp.Or(cmp.Compare(right.peak, left.peak), cmp.Compare(right.total, left.total), cmp.Compare(left.key.principal, right.key.principal))
	})
	keptCountsByShortness := map[bool]int{}
	for _, size := range sizes {
		buckets := b.series[size.key]
		if isShort := len(buckets) <= maxShortSeriesBuckets; keptCountsByShortness[isShort]+len(buckets) <= maxKeptBuckets {
			keptCountsByShortness[isShort] += len(buckets)
			continue
		}
		delete(b.series, size.key)
		b.bucketCount, b.hasMergedSeries = b.bucketCount-len(buckets), true
		for _, bucket := range buckets {
			b.addBucket(seriesKey{anomaly.OtherPrincipals, size.key.operation}, bucket)
		}
	}
}

func (b *timelineBuilder) build() *vaultv1.Timeline {
	for _, key := range slices.SortedFunc(maps.Keys(b.series), func(left, right seriesKey) int {
		return cmp.Or(cmp.Compare(left.principal, right.principal), cmp.Compare(left.operation, right.operation))
	}) {
		if len(b.series[key]) == 0 {
			continue
		}
		b.timeline.Series = append(b.timeline.Series, &vaultv1.TimelineSeries{
			Principal: key.principal, Operation: key.operation,
			Buckets: slices.SortedFunc(maps.Values(b.series[key]), func(left, right *vaultv1.TimelineBucket) int {
				return cmp.Compare(left.GetIndex(), right.GetIndex())
			}),
		})
	}
	return b.timeline
}

// selectEarlier ignores a nil argument.
func selectEarlier(left, right *timestamppb.Timestamp) *timestamppb.Timestamp {
	if left == nil || right != nil && right.AsTime().Before(left.AsTime()) {
		return right
	}
	return left
}
