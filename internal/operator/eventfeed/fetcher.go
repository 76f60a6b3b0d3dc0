package eventfeed

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
)

const retryInterval = 200 * time.Millisecond

// permanentCodes are the errors that no retry ends.
var permanentCodes = []codes.Code{codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented}

// shardFetcher reads one shard's pages. It stays with a copy until another one has entries that this one lacks.
type shardFetcher struct {
	sources     []Source
	sourceIndex int
	query       Query
	shard       uint32
	nextTime    int64
	pages       chan<- shardPage
}

func (f *shardFetcher) run(ctx context.Context) {
	progressTime, hasReportedStall := time.Now(), false
	for f.nextTime <= f.query.EndTime && ctx.Err() == nil {
		page, err := f.fetchBestPage(ctx)
		switch {
		case slices.Contains(permanentCodes, status.Code(err)):
			f.send(ctx, shardPage{err: err})
			return
		case f.rankPage(page) >= rankPermanentGap:
			f.sendPage(ctx, page, nil)
			progressTime, hasReportedStall = time.Now(), false
		case hasReportedStall || time.Since(progressTime) < f.query.StallTimeout:
			wakeup.Sleep(ctx, retryInterval)
		default:
			f.sendPage(ctx, f.describeStall(page, err), err)
			hasReportedStall = f.query.EndTime == NoEnd
		}
	}
}

// The ranks order the answers of copies for one position.
const (
	rankError = iota
	rankNotArchived
	rankOpenGap
	rankPermanentGap
	rankEntries
)

func (f *shardFetcher) rankPage(page *vaultv1.EventPage) int {
	switch {
	case page == nil:
		return rankError
	case page.GetGap().GetPermanent():
		return rankPermanentGap
	case page.GetGap() != nil:
		return rankOpenGap
	case page.GetThroughTime() < max(f.nextTime, 1):
		return rankNotArchived
	default:
		return rankEntries
	}
}

// fetchBestPage returns an error only if no copy has answered.
func (f *shardFetcher) fetchBestPage(ctx context.Context) (best *vaultv1.EventPage, err error) {
	request := &vaultv1.ListEventsRequest{Shard: f.shard, Filter: f.query.Filter, StartTime: f.nextTime, EndTime: f.query.EndTime}
	for offset, first := 0, f.sourceIndex; offset < len(f.sources) && f.rankPage(best) < rankEntries; offset++ {
		index := (first + offset) % len(f.sources)
		page, sourceErr := f.sources[index](ctx, request)
		// Of two gaps, the shorter one ends at entries that the other copy lacks.
		if rank := f.rankPage(page); sourceErr != nil {
			err = selectError(err, sourceErr)
		} else if rank > f.rankPage(best) || rank == f.rankPage(best) && page.GetThroughTime() < best.GetThroughTime() {
			best, f.sourceIndex = page, index
		}
	}
	if best != nil {
		return best, nil
	}
	return nil, err
}

// selectError prefers an error that a retry may end.
func selectError(first, second error) error {
	if first == nil || slices.Contains(permanentCodes, status.Code(first)) {
		return second
	}
	return first
}

// describeStall returns the gap at nextTime. It covers no time if the query waits for it.
func (f *shardFetcher) describeStall(page *vaultv1.EventPage, err error) *vaultv1.EventPage {
	if page.GetGap() == nil {
		page = &vaultv1.EventPage{ThroughTime: f.query.EndTime, Gap: &vaultv1.Gap{Shard: f.shard, Reason: vaultv1.GapReason_GAP_REASON_FEED_BEHIND}}
		if err != nil {
			page.Gap.Reason = vaultv1.GapReason_GAP_REASON_NODE_UNREACHABLE
		}
		if f.nextTime > 0 {
			page.Gap.Start = timestamppb.New(time.Unix(0, f.nextTime-1))
		}
	}
	if f.query.EndTime == NoEnd {
		page.ThroughTime = f.nextTime - 1
	}
	return page
}

func (f *shardFetcher) sendPage(ctx context.Context, page *vaultv1.EventPage, cause error) {
	converted := shardPage{items: make([]Item, 0, len(page.GetEvents())), throughTime: page.GetThroughTime()}
	if page.GetGap() != nil {
		converted.items = append(converted.items, Item{Gap: page.GetGap(), Cause: cause, commitTime: f.nextTime})
	}
	for _, event := range page.GetEvents() {
		converted.items = append(converted.items, Item{Event: event, commitTime: event.GetCommitTime()})
	}
	f.nextTime = page.GetThroughTime() + 1
	f.send(ctx, converted)
}

func (f *shardFetcher) send(ctx context.Context, page shardPage) {
	select {
	case f.pages <- page:
	case <-ctx.Done():
	}
}
