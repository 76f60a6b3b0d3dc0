package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tessaly/registry/internal/logentry"
)

const (
	// sealInterval is how long a segment stays open, and so how long entries are on the local disk only.
	sealInterval = 15 * time.Second
	// sealJitter shortens that at random, so that the shards do not seal together.
	sealJitter = 3 * time.Second
	// maxSequence leaves room for the flag in a stamp.
	maxSequence = math.MaxInt64 >> 1
)

// Append makes consecutive encoded entries after the head durable and readable, with one fsync. If one does
// not extend the chain, it keeps those before it and returns ErrFork.
func (s *Shard) Append(ctx context.Context, encodedEntries [][]byte) error {
	// The chain is checked first, so that a full disk does not hide a fork.
	sealErr := s.SealIfDue(ctx)
	head := s.GetHead()
	if s.head != nil {
		head = s.head.descriptor.GetLast()
	}
	entries, last, chainErr := decodeChain(head, encodedEntries)
	if err := errors.Join(sealErr, s.archive.checkFreeSpace()); err != nil || len(entries) == 0 {
		return errors.Join(chainErr, err)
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
	s.recent.addEntries(head, entries, last)
	s.archive.growth.addEntries(s.archive.options.Clock.Now(), entries, encodedEntries)
	s.publishState(func() { s.unsealed = s.head.describeEntries() })
	return chainErr
}

// RequestAppend asks the shard's writer to append the entries that it has buffered. It does not block.
func (s *Shard) RequestAppend() {
	select {
	case s.appendRequests <- struct{}{}:
	default:
	}
}

// GetAppendRequests returns the channel that has a value after RequestAppend.
func (s *Shard) GetAppendRequests() <-chan struct{} { return s.appendRequests }

// SealIfDue seals the open segment if it is large or old, or a write to it has failed.
func (s *Shard) SealIfDue(ctx context.Context) error {
	if s.head != nil && (s.head.file == nil || s.head.isFull() || s.options.Clock.Monotonic() >= s.head.sealTime) {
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
