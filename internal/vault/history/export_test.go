package history

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessaly/registry/internal/vault/indexfile"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// SetMaxRecentRequestBytes lasts until the end of t, which must not be parallel.
func SetMaxRecentRequestBytes(t *testing.T, byteCount int) {
	previous := maxRecentRequestBytes
	t.Cleanup(func() { maxRecentRequestBytes = previous })
	maxRecentRequestBytes = byteCount
}

// AdvanceSegmentIDs makes this process allocate IDs as if its system clock were ahead by offset.
func (a *Archive) AdvanceSegmentIDs(offset time.Duration) {
	a.raiseLastSegmentID(uint64(time.Now().Add(offset).UnixNano()))
}

// DropClockMismatches signs the state as a version without that field would have.
func (s *Shard) DropClockMismatches(ctx context.Context) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.ClockMismatches = nil
		return nil
	})
}

// DropPolicyChangeTime signs the state as a version without that field would have.
func (s *Shard) DropPolicyChangeTime(ctx context.Context) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.PolicyChangeTime = 0
		return nil
	})
}

// CompactIndex moves the whole index to its last level, and returns the size of its files before and after.
func (a *Archive) CompactIndex(ctx context.Context) (flushedBytes, compactedBytes int64, err error) {
	database := a.index.database
	if err = database.Flush(); err != nil {
		return 0, 0, err
	}
	flushedBytes = database.Metrics().Total().TablesSize
	err = database.Compact(ctx, []byte{0}, []byte{0xff, 0xff, 0xff}, false)
	return flushedBytes, database.Metrics().Total().TablesSize, err
}

// WriteUncheckedImage stores rows as an earlier release stored the image that it built of the head.
func (s *Shard) WriteUncheckedImage(ctx context.Context, rows RowBatches) error {
	return s.writeImage(ctx, &vaultpb.Image{Position: s.GetHead()}, rows, func(*vaultpb.ShardState) {})
}

// SetIndexedManifestNumber records the indexed manifest without its hash, as an earlier release did.
func (s *Shard) SetIndexedManifestNumber(number int) error {
	return s.archive.index.setCounter(s.number, counterFullyIndexedManifest, uint64(number))
}

// StartIndexFlush returns a channel that is closed when the index's memtable is written.
func (a *Archive) StartIndexFlush() (<-chan struct{}, error) { return a.index.database.AsyncFlush() }

// BuildSecondImage lists another image at the sequence of the newest one, as a repeated BuildImage of an earlier release could.
func (s *Shard) BuildSecondImage(ctx context.Context) error {
	images := s.GetState().GetImages()
	last := len(images) - 1
	return errors.Join(
		s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
			state.Images = state.GetImages()[:last]
			return nil
		}),
		s.BuildImage(ctx),
		s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
			state.Images = slices.Insert(state.GetImages(), last, images[last])
			return nil
		}))
}

// FormatSegmentName returns the name of a segment's object.
func FormatSegmentName(descriptor *vaultpb.Segment) string {
	return locateSegmentObject(descriptor).Name
}

// CountLocalRecords counts the records of the shard's history in the local index.
func (s *Shard) CountLocalRecords() (count int, err error) {
	iterator, err := s.archive.index.newIterator(appendTablePrefix(nil, s.number, 0), appendTablePrefix(nil, s.number, tableSegments))
	if err != nil {
		return 0, err
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		count++
	}
	return count, iterator.Close()
}

// ReadWholeIndex reads every record of every index file, as queries would in time. It ignores the files that fail.
func (s *Shard) ReadWholeIndex(ctx context.Context) error {
	for _, file := range s.segments.listFiles() {
		iterator := file.NewIterator(ctx, []byte{0xff, 0xff, 0xff}, nil)
		for valid := iterator.SeekGE(nil); valid; {
			valid = iterator.Next()
		}
		if err := errors.Join(iterator.Error(), iterator.Close()); err != nil && !errors.Is(err, indexfile.ErrUnavailable) {
			return err
		}
	}
	return nil
}

// VerifyWithPauses is Archive.Verify for one shard, and calls pause between its steps.
func (s *Shard) VerifyWithPauses(ctx context.Context, pause func()) (Verification, error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.verifyWholeHistory(ctx, pause)
}
