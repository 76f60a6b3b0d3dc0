package eventfeed

import (
	"context"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	retryInterval = 200 * time.Millisecond
	// otherCopiesTimeout exceeds the time that a healthy copy spends on a page.
	otherCopiesTimeout = 2500 * time.Millisecond
)

// permanentCodes are the errors that no retry ends.
var permanentCodes = []codes.Code{codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented}

func isPermanent(err error) bool { return slices.Contains(permanentCodes, status.Code(err)) }

// shardFetcher reads one shard's pages. It stays with a copy until another one has entries that this one lacks.
type shardFetcher struct {
	sources     []Source
	sourceIndex int
	// isSourceLagging is EventPage.EndsAtLaggingHead of the last page.
	isSourceLagging bool
	query           Query
	shard           uint32
	nextTime        int64
	// nextIndex is that of the first event at nextTime that has not been sent.
	nextIndex uint32
	pages     chan<- shardPage
}

func (f *shardFetcher) run(ctx context.Context) {
	progressTime, hasReportedStall := time.Now(), false
	for f.nextTime <= f.query.EndTime && ctx.Err() == nil {
		page, err := f.fetchBestPage(ctx)
		switch {
		case isPermanent(err):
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
	case page.GetThroughTime() < max(f.nextTime, 1) && page.GetNextIndex() == 0:
		return rankNotArchived
	default:
		return rankEntries
	}
}

// answer is one copy's result for a position.
type answer struct {
	sourceIndex int
	page        *vaultv1.EventPage
	err         error
}

// fetchBestPage returns an error only if no copy has answered.
func (f *shardFetcher) fetchBestPage(ctx context.Context) (best *vaultv1.EventPage, err error) {
	request := &vaultv1.ListEventsRequest{Shard: f.shard, Filter: f.query.Filter, StartTime: f.nextTime, StartIndex: new(f.nextIndex), EndTime: f.query.EndTime}
	askCopies := f.askCopiesInOrder
	if f.isSourceLagging {
		askCopies = f.askCopiesConcurrently
	}
	for result := range askCopies(ctx, request) {
		if result.err != nil {
			err = selectError(err, result.err)
		} else if f.isBetterPage(result.page, best) {
			best, f.sourceIndex = result.page, result.sourceIndex
		}
	}
	if best != nil {
		return best, nil
	}
	return nil, err
}

func (f *shardFetcher) isBetterPage(page, best *vaultv1.EventPage) bool {
	switch rank := f.rankPage(page); {
	case rank != f.rankPage(best):
		return rank > f.rankPage(best)
	case rank != rankEntries:
		// Of two gaps, the shorter one ends at entries that the other copy lacks.
		return page.GetThroughTime() < best.GetThroughTime()
	default:
		return !page.GetEndsAtLaggingHead() || page.GetThroughTime() > best.GetThroughTime()
	}
}

// askCopiesInOrder starts with the current copy, and ends with the first that has entries.
func (f *shardFetcher) askCopiesInOrder(ctx context.Context, request *vaultv1.ListEventsRequest) iter.Seq[answer] {
	first := f.sourceIndex
	return func(yield func(answer) bool) {
		for offset := range f.sources {
			index := (first + offset) % len(f.sources)
			if page, err := f.sources[index](ctx, request); !yield(answer{index, page, err}) || err == nil && f.rankPage(page) == rankEntries {
				return
			}
		}
	}
}

// askCopiesConcurrently ends with the first page of entries that does not end at a lagging head, or otherCopiesTimeout after one that does.
func (f *shardFetcher) askCopiesConcurrently(ctx context.Context, request *vaultv1.ListEventsRequest) iter.Seq[answer] {
	return func(yield func(answer) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan answer, len(f.sources))
		for index, source := range f.sources {
			go func() {
				page, err := source(ctx, request)
				results <- answer{index, page, err}
			}()
		}
		for range f.sources {
			result := <-results
			hasEntries := result.err == nil && f.rankPage(result.page) == rankEntries
			if !yield(result) || hasEntries && !result.page.GetEndsAtLaggingHead() {
				return
			} else if hasEntries {
				time.AfterFunc(otherCopiesTimeout, cancel)
			}
		}
	}
}

// selectError prefers an error that a retry may end.
func selectError(first, second error) error {
	if first == nil || isPermanent(first) {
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
		// A copy of an earlier release starts with the whole entry.
		if event.GetCommitTime() > f.nextTime || event.GetIndex() >= f.nextIndex {
			converted.items = append(converted.items, Item{Event: event, commitTime: event.GetCommitTime()})
		}
	}
	if page.GetThroughTime() >= f.nextTime || page.GetNextIndex() > 0 {
		f.nextIndex = page.GetNextIndex()
	}
	f.nextTime, f.isSourceLagging = page.GetThroughTime()+1, page.GetEndsAtLaggingHead()
	f.send(ctx, converted)
}

func (f *shardFetcher) send(ctx context.Context, page shardPage) {
	select {
	case f.pages <- page:
	case <-ctx.Done():
	}
}
