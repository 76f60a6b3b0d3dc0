package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// sealInterval is how long a segment stays open, and so how long entries are on the local disk only.
	sealInterval = 15 * time.Second
	// maxSequence leaves room for the flag in a stamp.
	maxSequence = math.MaxInt64 >> 1
)

// Append makes consecutive encoded entries after the head durable and readable, with one fsync. If one does
// not extend the chain, it keeps those before it and returns ErrFork.
func (s *Shard) Append(ctx context.Context, encodedEntries [][]byte) error {
	if err := errors.Join(s.SealIfDue(ctx), s.archive.checkFreeSpace()); err != nil {
		return err
	}
	head := s.GetHead()
	if s.head != nil {
		head = s.head.descriptor.GetLast()
	}
	entries, last, chainErr := decodeChain(head, encodedEntries)
	if len(entries) == 0 {
		return chainErr
	}
	if s.head == nil {
		var err error
		if s.head, err = s.createSegment(head, headSuffix); err != nil {
			return err
		}
	}
	if err := s.head.appendFrame(encodedEntries[:len(entries)], entries, last); err != nil {
		return err
	}
	s.publishState(func() { s.unsealed = s.head.describeEntries() })
	return chainErr
}

// SealIfDue seals the open segment if it is large or old, or a write to it has failed.
func (s *Shard) SealIfDue(ctx context.Context) error {
	if s.head != nil && (s.head.file == nil || s.head.isFull() || s.options.Clock.Monotonic()-s.head.openTime >= sealInterval) {
		return s.Seal(ctx)
	}
	return nil
}

// Seal moves the open segment, if any, to the object store and lists it in a manifest.
func (s *Shard) Seal(ctx context.Context) error {
	if s.head == nil {
		return nil
	}
	if err := s.head.seal(ctx); err != nil {
		return err
	}
	s.head = nil
	s.publishState(func() { s.unsealed = nil })
	return nil
}

// Backfill fills the gap that starts after afterSequence from batches of consecutive encoded entries. It keeps
// what it received before an error, and stops reading at the end of the gap.
func (s *Shard) Backfill(ctx context.Context, afterSequence uint64, batches iter.Seq2[[][]byte, error]) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	gaps := s.ListGaps()
	index := slices.IndexFunc(gaps, func(gap Gap) bool { return gap.After.GetSequence() == afterSequence })
	if index < 0 {
		return nil
	}
	filler := gapFiller{shard: s, position: gaps[index].After, end: gaps[index].Last}
	var err error
	for batch, receiveErr := range batches {
		if err = receiveErr; err == nil {
			err = filler.append(ctx, batch)
		}
		if err != nil || filler.position.GetSequence() == filler.end.GetSequence() {
			break
		}
	}
	if filler.staged != nil {
		defer filler.staged.discard()
		// Entries from a source that has proved forked are not kept.
		if !errors.Is(err, ErrFork) {
			err = cmp.Or(filler.staged.seal(ctx), err)
		}
	}
	return err
}

type gapFiller struct {
	shard         *Shard
	position, end *logentry.Position
	staged        *stagedSegment
}

func (f *gapFiller) append(ctx context.Context, batch [][]byte) error {
	batch = batch[:min(uint64(len(batch)), f.end.GetSequence()-f.position.GetSequence())]
	entries, last, err := decodeChain(f.position, batch)
	if err == nil && last.GetSequence() == f.end.GetSequence() {
		err = checkSamePosition(last, f.end)
	}
	if err = cmp.Or(err, f.shard.archive.checkFreeSpace()); err != nil || len(batch) == 0 {
		return err
	}
	if f.staged == nil {
		if f.staged, err = f.shard.createSegment(f.position, temporarySuffix); err != nil {
			return err
		}
	}
	if err := f.staged.appendFrame(batch, entries, last); err != nil {
		return err
	}
	if f.position = last; f.staged.isFull() {
		if err := f.staged.seal(ctx); err != nil {
			return err
		}
		f.staged = nil
	}
	return nil
}

// MarkGapPermanent signs that no store and no other copy has the entries of gap.
func (s *Shard) MarkGapPermanent(ctx context.Context, gap Gap) error {
	return s.commitState(ctx, func(state *vaultpb.ShardState) error {
		// A record that overlaps this gap describes an earlier form of it.
		state.PermanentGaps = append(slices.DeleteFunc(state.GetPermanentGaps(), func(signed *vaultpb.PermanentGap) bool {
			return signed.GetAfter().GetSequence() < gap.Last.GetSequence() && gap.After.GetSequence() < signed.GetLast().GetSequence()
		}), &vaultpb.PermanentGap{After: gap.After, Last: gap.Last, CreateTime: s.options.Clock.Now().UnixNano()})
		return nil
	})
}

// decodeChain decodes the longest prefix of encodedEntries that extends after, and says why it is not longer.
func decodeChain(after *logentry.Position, encodedEntries [][]byte) (entries []*logentry.Entry, last *logentry.Position, err error) {
	entries, last = make([]*logentry.Entry, 0, len(encodedEntries)), after
	for _, encoded := range encodedEntries {
		entry, err := logentry.Decode(encoded)
		if err != nil {
			return entries, last, err
		}
		position, err := last.Advance(entry, encoded)
		if err != nil {
			return entries, last, fmt.Errorf("%w: %w", ErrFork, err)
		}
		entries, last = append(entries, entry), position
	}
	return entries, last, nil
}
