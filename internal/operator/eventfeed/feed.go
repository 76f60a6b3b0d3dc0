// Package eventfeed merges the events of all shards, from any copy of the vault, into one resumable order.
package eventfeed

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// NoEnd is the Query.EndTime that follows new events until the context ends.
const NoEnd = math.MaxInt64 - 1

// maxBatchItems bounds the items of one call of Read's visit.
const maxBatchItems = 4096

// ErrIncomplete ends a feed that has passed a gap which may still be filled.
var ErrIncomplete = errors.New("the vault lacks events that it may still get")

// Source is one copy of the vault.
type Source func(context.Context, *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error)

// Query selects events.
type Query struct {
	Filter     *vaultv1.EventFilter
	ShardCount uint32
	// Start is the first position, and EndTime the last commit time.
	Start   Cursor
	EndTime int64
	// StallTimeout is how long a shard may make no progress on any copy before that counts as a gap.
	StallTimeout time.Duration
}

// Item is an event or a gap.
type Item struct {
	Shard uint32
	Event *vaultv1.Event
	Gap   *vaultv1.Gap
	// Cause is the error behind a gap with GAP_REASON_NODE_UNREACHABLE.
	Cause error
	// Cursor is the Query.Start that continues after this item. It does not pass a gap that is not permanent, so a query from it
	// misses no event that arrives later, and may repeat some.
	Cursor Cursor
	// commitTime orders the item.
	commitTime int64
}

// Read calls visit with batches of items in the order of their cursors. At a gap that is not permanent, a query with NoEnd waits.
// Another one continues, and finally returns ErrIncomplete.
func Read(ctx context.Context, sources []Source, query Query, visit func([]Item) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	defer cancel()
	m := &merger{query: query, cursor: query.Start, visit: visit}
	for shard := range query.ShardCount {
		pages := make(chan shardPage, 1)
		m.streams = append(m.streams, &shardStream{shard: shard, pages: pages, page: shardPage{throughTime: query.Start.CommitTime - 1}})
		fetcher := &shardFetcher{sources: sources, query: query, shard: shard, nextTime: query.Start.CommitTime, pages: pages}
		fetchers.Go(func() { fetcher.run(ctx) })
	}
	return m.run(ctx)
}

// shardPage has a shard's items through a commit time, or an error that ends the feed.
type shardPage struct {
	items       []Item
	throughTime int64
	err         error
}

type shardStream struct {
	shard uint32
	pages <-chan shardPage
	page  shardPage
}

// getNextPosition returns a lower bound of the stream's next item.
func (s *shardStream) getNextPosition() Cursor {
	if len(s.page.items) > 0 {
		return Cursor{s.page.items[0].commitTime, s.shard, s.page.items[0].Event.GetIndex()}
	}
	return Cursor{CommitTime: s.page.throughTime + 1, Shard: s.shard}
}

type merger struct {
	query        Query
	streams      []*shardStream
	cursor       Cursor
	isIncomplete bool
	batch        []Item
	visit        func([]Item) error
}

func (m *merger) run(ctx context.Context) (err error) {
	for err == nil && len(m.streams) > 0 {
		first := slices.MinFunc(m.streams, func(left, right *shardStream) int { return left.getNextPosition().compare(right.getNextPosition()) })
		switch {
		case len(first.page.items) > 0:
			err = m.takeItem(first)
		case first.page.throughTime >= m.query.EndTime:
			m.streams = slices.DeleteFunc(m.streams, func(stream *shardStream) bool { return stream == first })
		default:
			err = m.receivePage(ctx, first)
		}
	}
	if err == nil {
		err = m.flush()
	}
	if err == nil && m.isIncomplete {
		return ErrIncomplete
	}
	return err
}

func (m *merger) takeItem(stream *shardStream) error {
	position, item := stream.getNextPosition(), stream.page.items[0]
	stream.page.items = stream.page.items[1:]
	switch {
	case item.Gap != nil:
		m.isIncomplete = m.isIncomplete || !item.Gap.GetPermanent() && m.query.EndTime != NoEnd
	case position.compare(m.query.Start) < 0:
		return nil
	case !m.isIncomplete:
		m.cursor = Cursor{position.CommitTime, position.Shard, position.Index + 1}
	}
	item.Shard, item.Cursor = stream.shard, m.cursor
	if m.batch = append(m.batch, item); len(m.batch) < maxBatchItems {
		return nil
	}
	return m.flush()
}

func (m *merger) receivePage(ctx context.Context, stream *shardStream) error {
	if len(stream.pages) == 0 {
		if err := m.flush(); err != nil {
			return err
		}
	}
	select {
	case stream.page = <-stream.pages:
		return stream.page.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *merger) flush() error {
	batch := m.batch
	if m.batch = nil; len(batch) == 0 {
		return nil
	}
	return m.visit(batch)
}
