package vault

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// earlierWritesTimeout ends the search of a shard after its current window. The activity index is ordered by time
	// alone, so the search reads every principal's counts.
	earlierWritesTimeout = 3 * time.Second
	earlierWritesWindow  = 10 * time.Minute
)

// undoableOperations are the operations of which a restore undoes at least a part.
var undoableOperations = []logentry.OperationType{
	logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT, logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT,
	logentry.OperationType_OPERATION_TYPE_DELETE_ACCOUNT, logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN,
	logentry.OperationType_OPERATION_TYPE_ROTATE_TOKEN, logentry.OperationType_OPERATION_TYPE_UPDATE_TOKEN,
	logentry.OperationType_OPERATION_TYPE_DELETE_TOKEN, logentry.OperationType_OPERATION_TYPE_RESTORE,
}

func (r *restoreService) FindEarlierWrites(ctx context.Context, request *vaultv1.FindEarlierWritesRequest) (*vaultv1.EarlierWrites, error) {
	names, err := registry.ValidateRestoreSpecification(request.GetSpecification())
	if err != nil {
		return nil, err
	}
	var parts []*vaultv1.EarlierWrites
	for _, result := range callCopy(ctx, r.server, func() (*vaultv1.EarlierWrites, error) {
		shards := r.server.archive.ListShards()
		if len(shards) == 0 && !r.server.ingester.IsInitialized() {
			return nil, status.Error(codes.Unavailable, "the node has archived nothing yet")
		}
		found := make([]*vaultv1.EarlierWrites, len(shards))
		group, ctx := errgroup.WithContext(ctx)
		for index, shard := range shards {
			group.Go(func() (err error) {
				found[index], err = runUnlessStalled(ctx, func(ctx context.Context) (*vaultv1.EarlierWrites, error) {
					return findEarlierWrites(ctx, shard, request.GetSpecification(), names, time.Now().Add(earlierWritesTimeout))
				})
				return err
			})
		}
		err := group.Wait()
		return mergeEarlierWrites(found), err
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.EarlierWrites, error) {
		return vaultv1.NewRestoreServiceClient(connection).FindEarlierWrites(ctx, request)
	}) {
		if result.err != nil {
			return nil, result.err
		}
		parts = append(parts, result.value)
	}
	return mergeEarlierWrites(parts), nil
}

// findEarlierWrites searches one shard backward from the target time, until the history starts or deadline passes.
func findEarlierWrites(ctx context.Context, shard *history.Shard, specification *tessalyv1.RestoreSpecification, names registry.NameRange, deadline time.Time) (*vaultv1.EarlierWrites, error) {
	intervals, found := shard.ListIntervals(), earlierSeries{}
	buildResult := func(searchedSince int64) *vaultv1.EarlierWrites {
		result := found.build()
		result.SearchedSince = convertTime(max(searchedSince, findLastGapEnd(shard, specification.GetTargetTime().AsTime())))
		return result
	}
	if len(intervals) == 0 {
		return buildResult(specification.GetTargetTime().AsTime().UnixNano()), nil
	}
	principals := slices.Concat(registry.ListChangedByPrincipals(specification), specification.GetBlockedPrincipals())
	isSelected := func(activity *vaultpb.Activity) bool {
		return slices.Contains(principals, activity.GetPrincipal()) &&
			slices.Contains(undoableOperations, activity.GetOperation()) && mayBeInRange(activity.GetPrefix(), specification.GetRange().GetPrefix(), names)
	}
	target := specification.GetTargetTime().AsTime()
	if head := time.Unix(0, shard.GetHead().GetCommitTime()); head.Before(target) {
		target = head
	}
	// ScanActivity reads whole seconds, so the windows start at whole seconds.
	for end := target; end.UnixNano() >= intervals[0].FirstTime; {
		watchdog.RecordProgress(ctx)
		start := end.Truncate(earlierWritesWindow)
		for activity, err := range shard.ScanActivity(ctx, start.UnixNano(), end.UnixNano()) {
			if err != nil {
				return nil, err
			} else if activity.GetFirstCommitTime() <= end.UnixNano() && isSelected(activity) {
				found.add(&vaultv1.EarlierWriteSeries{
					Principal: activity.GetPrincipal(), Operation: logentry.FormatOperation(activity.GetOperation()),
					Count: activity.GetOperationCount(), FirstCommitTime: convertTime(activity.GetFirstCommitTime()),
				})
			}
		}
		if end = start.Add(-time.Nanosecond); end.UnixNano() >= intervals[0].FirstTime && !time.Now().Before(deadline) {
			return buildResult(start.UnixNano()), nil
		}
	}
	return buildResult(0), nil
}

// findLastGapEnd returns the time from which the history lacks no write through target, or zero if it lacks none at all. The writes
// in a permanent epoch boundary are those that a recovery lost.
func findLastGapEnd(shard *history.Shard, target time.Time) (end int64) {
	for _, gap := range shard.ListGaps() {
		if (!gap.EpochBoundary || !gap.Permanent) && time.Unix(0, gap.After.GetCommitTime()).Before(target) {
			end = gap.Last.GetCommitTime()
		}
	}
	// The search ends at the first interval, which entries without an image may precede.
	if intervals := shard.ListIntervals(); end != 0 && len(intervals) > 0 {
		end = max(end, intervals[0].FirstTime)
	}
	return end
}

// mayBeInRange reports whether a name that is counted under activityPrefix can be in names, whose prefix, if it was
// given as one, is rangePrefix.
func mayBeInRange(activityPrefix, rangePrefix string, names registry.NameRange) bool {
	if counted := history.GetActivityPrefix(rangePrefix); !strings.HasPrefix(activityPrefix, counted) {
		return false
	}
	return registry.PrefixRange(activityPrefix).Overlaps(names)
}

// earlierSeries sums series by principal and operation.
type earlierSeries map[seriesKey]*vaultv1.EarlierWriteSeries

// add takes ownership of added.
func (e earlierSeries) add(added *vaultv1.EarlierWriteSeries) {
	key := seriesKey{added.GetPrincipal(), added.GetOperation()}
	if previous := e[key]; previous != nil {
		added.Count += previous.GetCount()
		added.FirstCommitTime = selectEarlier(added.GetFirstCommitTime(), previous.GetFirstCommitTime())
	}
	e[key] = added
}

func (e earlierSeries) build() *vaultv1.EarlierWrites {
	return &vaultv1.EarlierWrites{Series: slices.SortedFunc(maps.Values(e), func(left, right *vaultv1.EarlierWriteSeries) int {
		return cmp.Or(left.GetFirstCommitTime().AsTime().Compare(right.GetFirstCommitTime().AsTime()), cmp.Compare(left.GetOperation(), right.GetOperation()))
	})}
}

func mergeEarlierWrites(parts []*vaultv1.EarlierWrites) *vaultv1.EarlierWrites {
	total := earlierSeries{}
	for _, part := range parts {
		for _, series := range part.GetSeries() {
			total.add(series)
		}
	}
	result := total.build()
	for _, part := range parts {
		if since := part.GetSearchedSince(); since.AsTime().After(result.GetSearchedSince().AsTime()) {
			result.SearchedSince = since
		}
	}
	return result
}
