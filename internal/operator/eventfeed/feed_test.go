package eventfeed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

const (
	testShardCount = 3
	lastTestTime   = 200
)

// fakeCopy serves pages of up to 7 nanoseconds. Shard 1 lacks the times from gapStart to gapEnd.
type fakeCopy struct {
	events           [testShardCount][]*vaultv1.Event
	gapStart, gapEnd int64
	isGapPermanent   bool
	isFilled         atomic.Bool
}

// newFakeCopy gives the shards entries with equal times, and with several events.
func newFakeCopy() *fakeCopy {
	c, random := new(fakeCopy), rand.New(rand.NewPCG(1, 1))
	for shard := range c.events {
		for commitTime := int64(1); commitTime <= lastTestTime; commitTime++ {
			for index := range random.Uint32N(3) {
				c.events[shard] = append(c.events[shard], &vaultv1.Event{CommitTime: commitTime, Index: index, Sequence: uint64(shard)})
			}
		}
	}
	return c
}

func (c *fakeCopy) listEvents(_ context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
	start := max(request.GetStartTime(), 1)
	page := &vaultv1.EventPage{ThroughTime: max(start-1, min(start+6, lastTestTime, request.GetEndTime()))}
	if request.GetShard() == 1 && start <= c.gapEnd && !c.isFilled.Load() {
		if start >= c.gapStart {
			return &vaultv1.EventPage{ThroughTime: c.gapEnd, Gap: &vaultv1.Gap{Shard: 1, Permanent: c.isGapPermanent}}, nil
		}
		page.ThroughTime = min(page.GetThroughTime(), c.gapStart-1)
	}
	for _, event := range c.events[request.GetShard()] {
		if start <= event.GetCommitTime() && event.GetCommitTime() <= page.GetThroughTime() {
			page.Events = append(page.Events, event)
		}
	}
	return page, nil
}

func listPositions(items []Item) (positions []Cursor) {
	for _, item := range items {
		if item.Event != nil {
			positions = append(positions, Cursor{item.Event.GetCommitTime(), item.Shard, item.Event.GetIndex()})
		}
	}
	return positions
}

func listExpectedPositions() (positions []Cursor) {
	for shard, events := range newFakeCopy().events {
		for _, event := range events {
			positions = append(positions, Cursor{event.GetCommitTime(), uint32(shard), event.GetIndex()})
		}
	}
	slices.SortFunc(positions, Cursor.compare)
	return positions
}

func readAll(t *testing.T, start Cursor, endTime int64, sources ...Source) (items []Item, err error) {
	err = Read(t.Context(), sources, Query{ShardCount: testShardCount, Start: start, EndTime: endTime, StallTimeout: time.Second}, func(batch []Item) error {
		items = append(items, batch...)
		return nil
	})
	return items, err
}

func TestEveryCursorContinuesWithTheNextEvent(t *testing.T) {
	source, expected := newFakeCopy().listEvents, listExpectedPositions()
	items, err := readAll(t, Cursor{}, lastTestTime, source)
	require.NoError(t, err)
	require.Equal(t, expected, listPositions(items))
	for index, item := range items[:len(items)-1] {
		cursor, err := ParseCursor(item.Cursor.String())
		require.NoError(t, err)
		rest, err := readAll(t, cursor, lastTestTime, source)
		require.NoError(t, err)
		require.Equal(t, expected[index+1:], listPositions(rest))
	}
}

func TestCopiesFillEachOthersGaps(t *testing.T) {
	first, second := newFakeCopy(), newFakeCopy()
	first.gapStart, first.gapEnd, first.isGapPermanent, second.gapStart, second.gapEnd = 20, 50, true, 51, 90
	unreachable := func(context.Context, *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
		return nil, status.Error(codes.Unavailable, "down")
	}
	items, err := readAll(t, Cursor{}, lastTestTime, unreachable, first.listEvents, second.listEvents)
	require.NoError(t, err)
	require.Equal(t, listExpectedPositions(), listPositions(items))
	require.Len(t, items, len(listExpectedPositions()))
}

func TestCursorPassesOnlyAPermanentGap(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source := newFakeCopy()
			source.gapStart, source.gapEnd, source.isGapPermanent = 20, 50, isPermanent
			items, err := readAll(t, Cursor{}, lastTestTime, source.listEvents)
			require.Equal(t, !isPermanent, errors.Is(err, ErrIncomplete))
			require.Len(t, items, len(listPositions(items))+1)
			require.Equal(t, slices.DeleteFunc(listExpectedPositions(), func(position Cursor) bool {
				return position.Shard == 1 && 20 <= position.CommitTime && position.CommitTime <= 50
			}), listPositions(items))
			require.Equal(t, isPermanent, items[len(items)-1].Cursor.CommitTime > 20)
		})
	}
}

func TestShardThatIsBehindIsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		items, err := readAll(t, Cursor{}, lastTestTime+1, newFakeCopy().listEvents)
		require.ErrorIs(t, err, ErrIncomplete)
		require.Len(t, items, len(listExpectedPositions())+testShardCount)
		require.Equal(t, vaultv1.GapReason_GAP_REASON_FEED_BEHIND, items[len(items)-1].Gap.GetReason())
	})
}

func TestFollowerWaitsAtAGapUntilItIsFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, expected, errDone := newFakeCopy(), listExpectedPositions(), errors.New("done")
		source.gapStart, source.gapEnd = 20, 50
		var items []Item
		query := Query{ShardCount: testShardCount, EndTime: NoEnd, StallTimeout: time.Second}
		require.ErrorIs(t, Read(t.Context(), []Source{source.listEvents}, query, func(batch []Item) error {
			items = append(items, batch...)
			source.isFilled.Store(slices.ContainsFunc(items, func(item Item) bool { return item.Gap != nil }))
			if len(listPositions(items)) == len(expected) {
				return errDone
			}
			return nil
		}), errDone)
		require.Equal(t, expected, listPositions(items))
	})
}

func TestRefusalEndsTheFeed(t *testing.T) {
	_, err := readAll(t, Cursor{}, NoEnd, func(context.Context, *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
		return nil, status.Error(codes.InvalidArgument, "principal")
	})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestCursorMayEndInWhiteSpace(t *testing.T) {
	cursor, err := ParseCursor("ev1-1-2-3 \r")
	require.NoError(t, err)
	require.Equal(t, Cursor{CommitTime: 1, Shard: 2, Index: 3}, cursor)
}

func TestMalformedCursorsAreRefused(t *testing.T) {
	for _, text := range []string{"", "1-2-3", "ev1-1-2", "ev1--1-2-3", "ev1-1-2-3x", "ev1-01-2-3"} {
		_, err := ParseCursor(text)
		require.Error(t, err, text)
	}
}

// listPartialEvents returns the first event of a page, as a copy does whose entries exceed its size.
func (c *fakeCopy) listPartialEvents(ctx context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
	page, err := c.listEvents(ctx, request)
	page.Events = slices.DeleteFunc(page.GetEvents(), func(event *vaultv1.Event) bool {
		return event.GetCommitTime() == request.GetStartTime() && event.GetIndex() < request.GetStartIndex()
	})
	if events := page.GetEvents(); len(events) > 1 {
		page.Events, page.ThroughTime, page.NextIndex = events[:1], events[1].GetCommitTime()-1, events[1].GetIndex()
	}
	return page, err
}

func TestFeedContinuesWithinAnEntry(t *testing.T) {
	c := newFakeCopy()
	var callCount atomic.Int64
	// A copy of an earlier release ignores the start index.
	alternating := func(ctx context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
		if callCount.Add(1)%3 == 0 {
			return c.listEvents(ctx, request)
		}
		return c.listPartialEvents(ctx, request)
	}
	for _, source := range []Source{c.listPartialEvents, alternating} {
		items, err := readAll(t, Cursor{}, lastTestTime, source)
		require.NoError(t, err)
		require.Equal(t, listExpectedPositions(), listPositions(items))
	}
}

// newLaggingSource returns a copy that archives one nanosecond in every 100 ms.
func newLaggingSource() Source {
	c := newFakeCopy()
	return func(ctx context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
		time.Sleep(100 * time.Millisecond)
		start := max(request.GetStartTime(), 1)
		page, err := c.listEvents(ctx, &vaultv1.ListEventsRequest{Shard: request.GetShard(), StartTime: start, EndTime: start})
		page.EndsAtLaggingHead = true
		return page, err
	}
}

func TestFeedLeavesALaggingCopyThatAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := func(ctx context.Context, _ *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
			<-ctx.Done()
			return nil, status.Error(codes.Canceled, "silent")
		}
		// The current copy answers later than the lagging one.
		c := newFakeCopy()
		current := func(ctx context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
			time.Sleep(200 * time.Millisecond)
			return c.listEvents(ctx, request)
		}
		start := time.Now()
		items, err := readAll(t, Cursor{}, lastTestTime, newLaggingSource(), silent, current)
		require.NoError(t, err)
		require.Equal(t, listExpectedPositions(), listPositions(items))
		require.Less(t, time.Since(start), 10*time.Second, "the lagging copy alone takes 20 s of virtual time")

		items, err = readAll(t, Cursor{}, lastTestTime, newLaggingSource(), silent)
		require.NoError(t, err)
		require.Equal(t, listExpectedPositions(), listPositions(items))
	})
}
