// Package events derives the events of vaultv1.EventService from a shard's archived entries.
package events

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// A page ends once it reaches any of these three limits.
	maxPageBytes    = 1 << 20
	maxPageEvents   = 2000
	maxPageDuration = time.Second
	// searchWindow is the span of which a page reads the activity counts at once, to skip the seconds without a selected event.
	searchWindow = int64(10 * time.Minute)
	second       = int64(time.Second)
)

// ListPage answers a valid request from what the shard has archived.
func ListPage(ctx context.Context, shard *history.Shard, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
	start, extents := request.GetStartTime(), shard.GetState().GetExtents()
	if start == 0 {
		start = extents[0].GetAfter().GetCommitTime() + 1
	}
	page := &vaultv1.EventPage{ThroughTime: start - 1}
	index := slices.IndexFunc(extents, func(extent *vaultpb.Extent) bool { return extent.GetLast().GetCommitTime() >= start })
	if index < 0 || start > request.GetEndTime() {
		return page, nil
	}
	extent := extents[index]
	if extent.GetAfter().GetCommitTime() >= start {
		page.Gap, page.ThroughTime = describeGap(shard, extent.GetAfter()), extent.GetAfter().GetCommitTime()
		return page, nil
	}
	r := &pageReader{shard: shard, cursor: shard.NewEntryCursor(), request: request, filter: normalizeFilter(request.GetFilter()), extent: extent, page: page, deadline: time.Now().Add(maxPageDuration)}
	return page, r.readThrough(ctx, min(request.GetEndTime(), extent.GetLast().GetCommitTime()))
}

// describeGap describes the missing entries that end with last.
func describeGap(shard *history.Shard, last *logentry.Position) *vaultv1.Gap {
	described := &vaultv1.Gap{
		Shard: shard.GetNumber(), Reason: vaultv1.GapReason_GAP_REASON_EXPIRED, Permanent: true,
		LastSequence: last.GetSequence(), End: timestamppb.New(time.Unix(0, last.GetCommitTime())),
	}
	if last.GetSequence() <= shard.GetState().GetExtents()[0].GetAfter().GetSequence() {
		return described
	}
	// A backfill may have changed the gaps since the caller read the extents. The caller then asks again.
	described.Reason, described.Permanent = vaultv1.GapReason_GAP_REASON_ENTRIES_MISSING, false
	for _, gap := range shard.ListGaps() {
		if gap.Last.GetSequence() == last.GetSequence() {
			described.FirstSequence, described.Permanent = gap.After.GetSequence()+1, gap.Permanent
			if gap.After.GetCommitTime() > 0 {
				described.Start = timestamppb.New(time.Unix(0, gap.After.GetCommitTime()))
			}
			if gap.EpochBoundary {
				described.Reason = vaultv1.GapReason_GAP_REASON_EPOCH_BOUNDARY
			}
		}
	}
	return described
}

// pageReader extends a page within one extent.
type pageReader struct {
	cursor   *history.EntryCursor
	shard    *history.Shard
	request  *vaultv1.ListEventsRequest
	filter   *vaultv1.EventFilter
	extent   *vaultpb.Extent
	page     *vaultv1.EventPage
	deadline time.Time
	// entries are the decoded ones of the last frame that follow page.ThroughTime.
	entries   []*logentry.Entry
	byteCount int
	isFull    bool
}

// readThrough extends the page to the commit time end, unless it is full earlier.
func (r *pageReader) readThrough(ctx context.Context, end int64) error {
	for !r.isFull && r.page.GetThroughTime() < end {
		if len(r.filter.GetPrincipals()) == 0 && r.filter.GetPrefix() == "" && len(r.filter.GetOperations()) == 0 {
			return r.readEntries(ctx, end)
		}
		// The history may start long after the requested time.
		if err := r.skipToNextEntry(ctx, end); err != nil || r.page.GetThroughTime() == end {
			return err
		}
		windowEnd := min(end, r.page.GetThroughTime()+searchWindow)
		seconds, err := r.listActiveSeconds(ctx, r.page.GetThroughTime()+1, windowEnd)
		for index := 0; err == nil && index < len(seconds) && !r.isFull; index++ {
			r.skipThrough(seconds[index]*second - 1)
			err = r.readEntries(ctx, min(windowEnd, (seconds[index]+1)*second-1))
		}
		if err != nil || r.isFull {
			return err
		}
		r.skipThrough(windowEnd)
		r.isFull = time.Now().After(r.deadline)
	}
	return nil
}

func (r *pageReader) skipToNextEntry(ctx context.Context, end int64) error {
	sequence, err := r.shard.FindSequence(ctx, r.extent, r.page.GetThroughTime())
	if err != nil {
		return err
	}
	commitTime, err := r.shard.GetCommitTime(sequence + 1)
	r.skipThrough(min(commitTime-1, end))
	return err
}

func (r *pageReader) skipThrough(commitTime int64) {
	r.page.ThroughTime = max(r.page.GetThroughTime(), commitTime)
	for len(r.entries) > 0 && r.entries[0].GetCommitTime() <= commitTime {
		r.entries = r.entries[1:]
	}
}

// listActiveSeconds returns, in ascending order, the Unix seconds from start to end that may have a selected event.
func (r *pageReader) listActiveSeconds(ctx context.Context, start, end int64) (seconds []int64, err error) {
	addActivity := func(activity *vaultpb.Activity) {
		// An activity's prefix is at most that of its names, and a restore's may be empty.
		if matchesWriter(r.filter, activity.GetPrincipal(), logentry.FormatOperation(activity.GetOperation())) && overlaps(r.filter.GetPrefix(), activity.GetPrefix()) {
			seconds = append(seconds, activity.GetFirstCommitTime()/second)
		}
	}
	if r.filter.GetPrefix() == "" {
		// The index files' summaries skip the other principals, but have no prefixes.
		query := history.ActivityQuery{StartSecond: start / second, EndSecond: end / second, BucketSeconds: 1, Principals: r.filter.GetPrincipals()}
		err = r.shard.SumActivity(ctx, query, addActivity)
	} else {
		for activity, scanErr := range r.shard.ScanActivity(ctx, start, end) {
			if err = scanErr; err == nil {
				addActivity(activity)
			}
		}
	}
	slices.Sort(seconds)
	return slices.Compact(seconds), err
}

// readEntries adds the events of the entries through the commit time end.
func (r *pageReader) readEntries(ctx context.Context, end int64) error {
	for !r.isFull && r.page.GetThroughTime() < end {
		if len(r.entries) == 0 {
			if err := r.readFrame(ctx); err != nil {
				return err
			}
		}
		entry := r.entries[0]
		if entry.GetCommitTime() <= end && matchesPrincipal(r.filter, entry.GetPrincipal()) {
			if err := r.addEntry(ctx, entry); err != nil || r.isFull {
				return err
			}
		}
		r.skipThrough(min(entry.GetCommitTime(), end))
		r.isFull = r.hasReachedSize() || time.Now().After(r.deadline)
	}
	return nil
}

func (r *pageReader) hasReachedSize() bool {
	return len(r.page.GetEvents()) >= maxPageEvents || r.byteCount >= maxPageBytes
}

// addEntry sets isFull if the page ends within the entry.
func (r *pageReader) addEntry(ctx context.Context, entry *logentry.Entry) error {
	reader := entryReader{shard: r.shard, filter: r.filter, entry: entry, rows: map[string][]byte{}}
	if entry.GetCommitTime() == r.request.GetStartTime() {
		reader.startIndex = r.request.GetStartIndex()
	}
	for event, err := range reader.scanEvents(ctx) {
		if err != nil {
			return err
		} else if r.isFull = r.request.StartIndex != nil && r.hasReachedSize(); r.isFull {
			r.page.ThroughTime, r.page.NextIndex = entry.GetCommitTime()-1, event.GetIndex()
			break
		}
		r.page.Events, r.byteCount = append(r.page.Events, event), r.byteCount+event.SizeVT()
	}
	return nil
}

// readFrame sets entries to at least one entry that follows the page.
func (r *pageReader) readFrame(ctx context.Context) error {
	sequence, err := r.shard.FindSequence(ctx, r.extent, r.page.GetThroughTime())
	if err != nil {
		return err
	}
	encoded, err := r.cursor.ReadEntries(ctx, sequence+1)
	for index := 0; err == nil && index < len(encoded); index++ {
		var entry *logentry.Entry
		entry, err = logentry.Decode(encoded[index])
		r.entries = append(r.entries, entry)
	}
	return err
}

// normalizeFilter returns a copy whose Principals are sorted and distinct, and include Principal. The other functions ignore that field.
func normalizeFilter(filter *vaultv1.EventFilter) *vaultv1.EventFilter {
	principals := slices.Clone(filter.GetPrincipals())
	if filter.GetPrincipal() != "" {
		principals = append(principals, filter.GetPrincipal())
	}
	slices.Sort(principals)
	return &vaultv1.EventFilter{Principals: slices.Compact(principals), Prefix: filter.GetPrefix(), Operations: filter.GetOperations()}
}

func matchesPrincipal(filter *vaultv1.EventFilter, principal string) bool {
	_, isSelected := slices.BinarySearch(filter.GetPrincipals(), principal)
	return isSelected || len(filter.GetPrincipals()) == 0
}

func matchesWriter(filter *vaultv1.EventFilter, principal, operation string) bool {
	return matchesPrincipal(filter, principal) && (len(filter.GetOperations()) == 0 || slices.Contains(filter.GetOperations(), operation))
}

func matchesEvent(filter *vaultv1.EventFilter, event *vaultv1.Event) bool {
	return matchesWriter(filter, event.GetPrincipal(), event.GetOperation()) &&
		(strings.HasPrefix(event.GetAccount(), filter.GetPrefix()) || event.GetPrefix() != "" && overlaps(filter.GetPrefix(), event.GetPrefix()))
}

// overlaps reports whether a name can have both prefixes.
func overlaps(left, right string) bool {
	return strings.HasPrefix(left, right) || strings.HasPrefix(right, left)
}
