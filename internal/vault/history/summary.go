package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/indexfile"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

type seriesKey struct {
	table             byte
	operation         logentry.OperationType
	principal, prefix string
}

type secondCount struct {
	firstCommitTime int64
	operationCount  uint64
}

// activitySummary collects the records of tablePrincipalSummaries and tablePrefixSummaries.
type activitySummary struct{ series map[seriesKey]*[]secondCount }

func (s *activitySummary) addActivities(activities []*vaultpb.Activity) {
	if s.series == nil {
		s.series = map[seriesKey]*[]secondCount{}
	}
	for _, activity := range activities {
		s.addCount(seriesKey{tablePrincipalSummaries, activity.GetOperation(), activity.GetPrincipal(), ""}, activity)
		s.addCount(seriesKey{tablePrefixSummaries, activity.GetOperation(), activity.GetPrincipal(), activity.GetPrefix()}, activity)
	}
}

func (s *activitySummary) addCount(key seriesKey, activity *vaultpb.Activity) {
	added := secondCount{activity.GetFirstCommitTime(), activity.GetOperationCount()}
	counts := s.series[key]
	if counts == nil {
		// The strings alias a frame.
		key.principal, key.prefix = strings.Clone(key.principal), strings.Clone(key.prefix)
		s.series[key] = &[]secondCount{added}
	} else if last := &(*counts)[len(*counts)-1]; last.firstCommitTime/int64(time.Second) == added.firstCommitTime/int64(time.Second) {
		*last = secondCount{min(last.firstCommitTime, added.firstCommitTime), last.operationCount + added.operationCount}
	} else {
		*counts = append(*counts, added)
	}
}

func (s *activitySummary) addRecords(builder *indexfile.Builder, shard uint32) {
	for key, counts := range s.series {
		series := &vaultpb.ActivitySeries{Operation: key.operation, Principal: key.principal, Prefix: key.prefix}
		var previousTime int64
		for _, count := range *counts {
			series.CommitTimeDeltas, previousTime = append(series.CommitTimeDeltas, count.firstCommitTime-previousTime), count.firstCommitTime
			series.OperationCounts = append(series.OperationCounts, count.operationCount)
		}
		encodedKey := append(appendPrincipal(appendTablePrefix(nil, shard, key.table), key.principal), key.prefix...)
		builder.AddRecord(binary.BigEndian.AppendUint32(encodedKey, uint32(key.operation)), mustMarshal(series))
	}
}

func appendPrincipal(key []byte, principal string) []byte {
	return append(binary.AppendUvarint(key, uint64(len(principal))), principal...)
}

// ActivityQuery selects the seconds from StartSecond through EndSecond, in buckets of BucketSeconds from StartSecond on.
type ActivityQuery struct {
	StartSecond, EndSecond, BucketSeconds int64
	// Principals and Prefix select everything if they are empty. Principals is sorted, without duplicates, and Prefix must pass
	// ValidateActivityPrefix.
	Principals []string
	Prefix     string
}

func (q ActivityQuery) matches(principal, prefix string) bool {
	_, isSelected := slices.BinarySearch(q.Principals, principal)
	return (isSelected || len(q.Principals) == 0) && strings.HasPrefix(prefix, q.Prefix)
}

// SumActivity is ScanActivity in any order, without prefixes and mutation counts. One activity may stand for several seconds of one
// bucket. It reads only the summaries of the intervals that have an index file.
func (r *Reader) SumActivity(ctx context.Context, query ActivityQuery, visit func(*vaultpb.Activity)) error {
	start, end := query.StartSecond*int64(time.Second), (query.EndSecond+1)*int64(time.Second)-1
	state := r.GetState()
	ranges, err := r.findEntryRanges(ctx, state, start, end)
	if err != nil {
		return err
	}
	files, summarized := r.selectSummaries(state, ranges)
	for chunk := range slices.Chunk(files, indexfile.MaxParallelReads) {
		sums := make([][]*vaultpb.Activity, len(chunk))
		if err := visitInParallel(chunk, func(index int, file *intervalFile) (err error) {
			sums[index], err = r.readSummary(ctx, file, query)
			return err
		}); err != nil {
			return err
		}
		for _, activity := range slices.Concat(sums...) {
			visit(activity)
		}
	}
	for _, unsummarized := range subtractRanges(ranges, summarized) {
		if err := r.scanRangeActivity(ctx, state, unsummarized, start, end, func(activity *vaultpb.Activity) error {
			if query.matches(activity.GetPrincipal(), activity.GetPrefix()) {
				visit(activity)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// selectSummaries returns the files that overlap ranges and all of whose entries state still has, and those entries in ascending order.
func (r *Reader) selectSummaries(state *vaultpb.ShardState, ranges []sequenceRange) (files []*intervalFile, summarized []sequenceRange) {
	for _, file := range r.segments.listFiles() {
		isUsable, previousCount := slices.ContainsFunc(ranges, file.entries.overlaps) && file.entries.first > getExpiryBoundary(state).GetSequence(), len(summarized)
		for _, indexed := range file.Interval.GetSegments() {
			if isUsable && indexed.GetImageId() == 0 {
				isUsable, summarized = !isSegmentHidden(state, indexed), append(summarized, sequenceRange{indexed.GetAfterSequence() + 1, indexed.GetLastSequence()})
			}
		}
		if isUsable {
			files = append(files, file)
		} else {
			summarized = summarized[:previousCount]
		}
	}
	slices.SortFunc(summarized, func(left, right sequenceRange) int { return cmp.Compare(left.first, right.first) })
	return files, summarized
}

// subtractRanges takes two ascending lists of disjoint ranges.
func subtractRanges(ranges, removed []sequenceRange) (rest []sequenceRange) {
	for _, remaining := range ranges {
		for _, each := range removed {
			if each.overlaps(remaining) {
				if each.first > remaining.first {
					rest = append(rest, sequenceRange{remaining.first, each.first - 1})
				}
				remaining.first = each.last + 1
			}
		}
		if remaining.first <= remaining.last {
			rest = append(rest, remaining)
		}
	}
	return rest
}

func (r *Reader) readSummary(ctx context.Context, file *intervalFile, query ActivityQuery) (sums []*vaultpb.Activity, err error) {
	start := appendTablePrefix(nil, r.number, tablePrincipalSummaries)
	if query.Prefix != "" {
		start = appendTablePrefix(nil, r.number, tablePrefixSummaries)
	}
	if len(query.Principals) == 0 {
		return r.appendSummary(ctx, nil, file, start, query)
	}
	for index := 0; err == nil && index < len(query.Principals); index++ {
		sums, err = r.appendSummary(ctx, sums, file, append(appendPrincipal(slices.Clip(start), query.Principals[index]), query.Prefix...), query)
	}
	return sums, err
}

// appendSummary appends the sums of the series whose keys begin with start.
func (r *Reader) appendSummary(ctx context.Context, sums []*vaultpb.Activity, file *intervalFile, start []byte, query ActivityQuery) (_ []*vaultpb.Activity, err error) {
	iterator, series := file.NewIterator(ctx, logentry.PrefixEnd(start), nil), new(vaultpb.ActivitySeries)
	for isValid := iterator.SeekGE(start); isValid && err == nil; isValid = iterator.Next() {
		r.archive.index.bytesRead.Add(int64(len(iterator.Value())))
		series = &vaultpb.ActivitySeries{CommitTimeDeltas: series.GetCommitTimeDeltas()[:0], OperationCounts: series.GetOperationCounts()[:0]}
		if err = series.UnmarshalVT(iterator.Value()); err == nil && query.matches(series.GetPrincipal(), series.GetPrefix()) {
			sums = appendBucketSums(sums, series, query)
		}
	}
	return sums, errors.Join(err, iterator.Error(), iterator.Close())
}

func appendBucketSums(sums []*vaultpb.Activity, series *vaultpb.ActivitySeries, query ActivityQuery) []*vaultpb.Activity {
	var sum *vaultpb.Activity
	var commitTime, bucketStart, bucketEnd int64
	for index, delta := range series.GetCommitTimeDeltas() {
		commitTime += delta
		second := commitTime / int64(time.Second)
		if second < query.StartSecond || second > query.EndSecond {
			continue
		} else if second < bucketStart || second >= bucketEnd {
			bucketStart = second - (second-query.StartSecond)%query.BucketSeconds
			sum = &vaultpb.Activity{FirstCommitTime: commitTime, Operation: series.GetOperation(), Principal: series.GetPrincipal()}
			sums, bucketEnd = append(sums, sum), bucketStart+query.BucketSeconds
		}
		sum.FirstCommitTime = min(sum.GetFirstCommitTime(), commitTime)
		sum.OperationCount += series.GetOperationCounts()[index]
	}
	return sums
}
