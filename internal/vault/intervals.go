package vault

import (
	"slices"

	"google.golang.org/protobuf/proto"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/history"
)

func convertIntervals(intervals []history.Interval) (converted []*vaultv1.Interval) {
	for _, interval := range intervals {
		converted = append(converted, &vaultv1.Interval{Start: convertTime(interval.FirstTime), End: convertTime(interval.LastTime)})
	}
	return converted
}

// clipIntervals removes from intervals the branches, each of which ends where an interval does.
func clipIntervals(intervals []history.Interval, branches []history.Gap) (clipped []history.Interval) {
	for _, interval := range intervals {
		if index := slices.IndexFunc(branches, func(branch history.Gap) bool { return branch.Last.GetSequence() == interval.LastSequence }); index >= 0 {
			interval.LastSequence, interval.LastTime = branches[index].After.GetSequence(), branches[index].After.GetCommitTime()
		}
		if interval.FirstTime <= interval.LastTime {
			clipped = append(clipped, interval)
		}
	}
	return clipped
}

func intersectIntervals(left, right []*vaultv1.Interval) (common []*vaultv1.Interval) {
	for _, first := range left {
		for _, second := range right {
			start := max(first.GetStart().AsTime().UnixNano(), second.GetStart().AsTime().UnixNano())
			if end := min(first.GetEnd().AsTime().UnixNano(), second.GetEnd().AsTime().UnixNano()); start <= end {
				common = append(common, &vaultv1.Interval{Start: convertTime(start), End: convertTime(end)})
			}
		}
	}
	return common
}

// mergeUnverifiedIntervals returns the union of the shards' unverified intervals, in ascending order.
func mergeUnverifiedIntervals(shards []*vaultv1.ShardStatus) (merged []*vaultv1.Interval) {
	var intervals []*vaultv1.Interval
	for _, shard := range shards {
		intervals = append(intervals, shard.GetUnverifiedIntervals()...)
	}
	slices.SortFunc(intervals, func(left, right *vaultv1.Interval) int {
		return left.GetStart().AsTime().Compare(right.GetStart().AsTime())
	})
	for _, interval := range intervals {
		if last := len(merged) - 1; last < 0 || interval.GetStart().AsTime().After(merged[last].GetEnd().AsTime()) {
			merged = append(merged, proto.CloneOf(interval))
		} else if interval.GetEnd().AsTime().After(merged[last].GetEnd().AsTime()) {
			merged[last].End = interval.GetEnd()
		}
	}
	return merged
}
