package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// finalizeInterval is how long a segment stays open, and so how long entries are on the local disk only.
	finalizeInterval = 15 * time.Second
	// finalizeJitter shortens that at random, so that the shards do not finalize together.
	finalizeJitter = 3 * time.Second
	// ObjectInterval is the mean time between the objects of a shard, even an idle one: a segment and a manifest per finalization.
	ObjectInterval = (finalizeInterval - finalizeJitter/2) / 2
	// maxSequence leaves room for the flag in a stamp.
	maxSequence = math.MaxInt64 >> 1
)

// headWriter appends to the newest extent. One goroutine uses it, apart from RequestAppend.
type headWriter struct {
	shardContext
	chain    *manifestChain
	segments *segmentStore
	recent   *recentPositions
	// head is the open segment, or nil.
	head *stagedSegment
	// appendRequests has a value while a reader waits for entries that are not appended yet.
	appendRequests chan struct{}
}

// Append makes consecutive encoded entries after the head durable and readable, with one fsync. If one does
// not extend the chain, it keeps those before it and returns ErrFork.
func (w *headWriter) Append(ctx context.Context, encodedEntries [][]byte) error {
	// The chain is checked first, so that a full disk does not hide a fork.
	finalizeErr := w.FinalizeIfDue(ctx)
	head := getHead(w.chain.getState())
	if w.head != nil {
		head = w.head.descriptor.GetLast()
	}
	return w.appendAfter(head, encodedEntries, finalizeErr)
}

// AppendAfterGap is Append for at least one entry, which may start anywhere after the head. No hash connects such entries with the
// head, so CheckLineage must have accepted their source. They are not restorable until an image or the gap's entries arrive.
func (w *headWriter) AppendAfterGap(ctx context.Context, encodedEntries [][]byte) error {
	after, err := ComputePositionBefore(encodedEntries[0])
	if err != nil {
		return err
	} else if after.GetSequence() <= getHead(w.chain.getState()).GetSequence() {
		return w.Append(ctx, encodedEntries)
	}
	if err := cmp.Or(w.Finalize(ctx), w.chain.completeFailedCommit(ctx)); err != nil {
		return err
	}
	if err := checkBeyondHead(after, getHead(w.chain.getState())); err != nil {
		return fmt.Errorf("%w: %w", ErrFork, err)
	}
	return w.appendAfter(after, encodedEntries, nil)
}

// ComputePositionBefore returns the position that an encoded entry follows. Its commit time is unknown, so it gets the latest
// one that is possible.
func ComputePositionBefore(encoded []byte) (*logentry.Position, error) {
	entry, err := logentry.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFork, err)
	}
	return &logentry.Position{Sequence: entry.GetSequence() - 1, CommitTime: entry.GetCommitTime() - 1, Hash: bytes.Clone(entry.GetPreviousHash())}, nil
}

func (w *headWriter) appendAfter(head *logentry.Position, encodedEntries [][]byte, finalizeErr error) error {
	entries, last, chainErr := decodeChain(head, encodedEntries)
	release, spaceErr := w.archive.reserveFrameSpace(encodedEntries[:len(entries)])
	defer release()
	if err := errors.Join(finalizeErr, spaceErr); err != nil || len(entries) == 0 {
		return errors.Join(chainErr, err)
	}
	if w.head == nil {
		var err error
		if w.head, err = w.segments.createSegment(head, headSuffix); err != nil {
			return err
		}
	}
	if err := w.head.appendFrame(encodedEntries[:len(entries)], entries, last); err != nil {
		return err
	}
	w.recent.addEntries(head, entries, last)
	w.archive.growth.addEntries(w.archive.options.Clock.Now(), entries, encodedEntries)
	w.chain.setUnfinalized(w.head.describeEntries())
	return chainErr
}

// RequestAppend asks the shard's writer to append the entries that it has buffered. It does not block.
func (w *headWriter) RequestAppend() {
	select {
	case w.appendRequests <- struct{}{}:
	default:
	}
}

// GetAppendRequests returns the channel that has a value after RequestAppend.
func (w *headWriter) GetAppendRequests() <-chan struct{} { return w.appendRequests }

// FinalizeIfDue finalizes the open segment if it is large or old, or a write to it has failed.
func (w *headWriter) FinalizeIfDue(ctx context.Context) error {
	if w.head != nil && (w.head.file == nil || w.head.isFull() || w.options.Clock.Monotonic() >= w.head.finalizeTime) {
		return w.Finalize(ctx)
	}
	return nil
}

// Finalize moves the open segment, if any, to the object store and lists it in a manifest.
func (w *headWriter) Finalize(ctx context.Context) error {
	if w.head == nil {
		return nil
	}
	if err := w.head.finalize(ctx); err != nil {
		return err
	}
	w.head = nil
	w.chain.setUnfinalized(nil)
	return nil
}

// decodeChain decodes the longest prefix of encodedEntries that extends after, and says why it is not longer.
func decodeChain(after *logentry.Position, encodedEntries [][]byte) (entries []*logentry.Entry, last *logentry.Position, err error) {
	entries, last = make([]*logentry.Entry, 0, len(encodedEntries)), after
	for _, encoded := range encodedEntries {
		entry, err := logentry.Decode(encoded)
		if err != nil {
			return entries, last, fmt.Errorf("%w: %w", ErrFork, err)
		}
		position, err := last.Advance(entry, encoded)
		if err != nil {
			return entries, last, fmt.Errorf("%w: %w", ErrFork, err)
		}
		entries, last = append(entries, entry), position
	}
	return entries, last, nil
}
