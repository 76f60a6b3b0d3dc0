package history

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"sort"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// indexedFrame describes a frame of entries without reading it.
type indexedFrame struct {
	location
	firstSequence uint64
	commitTimes   []int64
}

// ResolveTime returns the last entry committed at or before instant. It returns ErrNotCovered unless a
// restorable interval includes instant and the commit times around it are reliable.
func (r *Reader) ResolveTime(ctx context.Context, instant int64) (sequence uint64, err error) {
	for _, interval := range r.ListIntervals() {
		if interval.FirstTime <= instant && instant <= interval.LastTime {
			if sequence, err = r.searchTime(interval.FirstSequence, interval.LastSequence, instant); err == nil {
				err = r.checkCommitTimes(ctx, instant, sequence)
			}
			return sequence, err
		}
	}
	return 0, fmt.Errorf("%w: shard=%d time=%s", ErrNotCovered, r.number, formatTime(instant))
}

// searchTime returns the last sequence in (low, high] committed at or before instant, or low.
func (r *Reader) searchTime(low, high uint64, instant int64) (uint64, error) {
	for low < high {
		frame, err := r.findFrame(low + (high-low+1)/2)
		if err != nil {
			return 0, err
		}
		count := sort.Search(len(frame.commitTimes), func(index int) bool { return frame.commitTimes[index] > instant })
		boundary := min(max(frame.firstSequence+uint64(count)-1, low), high)
		if count > 0 {
			low = boundary
		}
		if count < len(frame.commitTimes) {
			high = boundary
		}
	}
	return low, nil
}

// ScanActivity yields the operation counts of the archived entries in the seconds from start to end, both
// included, in commit order. One second, operation, principal and prefix can appear several times; the caller
// sums them. It reads only the index.
func (r *Reader) ScanActivity(ctx context.Context, start, end int64) iter.Seq2[*vaultpb.Activity, error] {
	start, end = start-start%int64(time.Second), end-end%int64(time.Second)+int64(time.Second)-1
	return NewScan(func(emit func(*vaultpb.Activity) error) error {
		for _, extent := range r.GetState().GetExtents() {
			after, err := r.searchTime(extent.GetAfter().GetSequence(), extent.GetLast().GetSequence(), start-1)
			if err == nil {
				err = r.scanExtentActivity(ctx, after, extent.GetLast().GetSequence(), start, end, emit)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *Reader) scanExtentActivity(ctx context.Context, after, last uint64, start, end int64, emit func(*vaultpb.Activity) error) error {
	iterator, err := r.archive.index.newIterator(encodeNumberKey(r.number, tableActivity, after+1), encodeNumberKey(r.number, tableActivity, last+1))
	if err != nil {
		return err
	}
	defer func() { _ = iterator.Close() }()
	for valid := iterator.First(); valid && ctx.Err() == nil; valid = iterator.Next() {
		var record vaultpb.ActivityRecord
		if _, err := r.archive.index.openRecord(iterator, &record); err != nil {
			return err
		}
		for _, activity := range record.GetActivities() {
			if activity.GetFirstCommitTime() > end {
				return nil
			} else if activity.GetFirstCommitTime() < start {
				continue
			}
			if err := emit(activity); err != nil {
				return err
			}
		}
	}
	return errors.Join(iterator.Error(), ctx.Err())
}

// ReadEntries returns at least one consecutive encoded entry from firstSequence on, or ErrNotCovered.
func (r *Reader) ReadEntries(ctx context.Context, firstSequence uint64) ([][]byte, error) {
	indexed, frame, err := r.readFrame(ctx, firstSequence)
	if err != nil {
		return nil, err
	}
	entries := make([][]byte, 0, len(frame.Items))
	for _, item := range frame.Items[firstSequence-indexed.firstSequence:] {
		entries = append(entries, item.Data)
	}
	return entries, nil
}

// readFrame returns the frame that has the entry at sequence, or ErrNotCovered.
func (r *Reader) readFrame(ctx context.Context, sequence uint64) (indexed indexedFrame, frame segment.Frame, err error) {
	if extent := findExtent(r.GetState(), sequence); extent == nil || sequence == extent.GetAfter().GetSequence() {
		return indexed, frame, fmt.Errorf("%w: shard=%d sequence=%d", ErrNotCovered, r.number, sequence)
	}
	if indexed, err = r.findFrame(sequence); err != nil {
		return indexed, frame, err
	}
	reader, err := r.segments.getReader(indexed.segmentID)
	if err == nil {
		frame, err = reader.ReadFrame(ctx, indexed.offset)
	}
	return indexed, frame, r.segments.reportReadError(indexed.segmentID, err)
}

// ReadPosition returns the position at an archived sequence, or ErrNotCovered.
func (r *Reader) ReadPosition(ctx context.Context, sequence uint64) (*logentry.Position, error) {
	state := r.GetState()
	if bound := findBound(state, sequence); bound != nil {
		return bound, nil
	}
	if cached := r.recent.findPosition(findExtent(state, sequence).GetLast(), sequence); cached != nil {
		return cached, nil
	}
	entries, err := r.ReadEntries(ctx, sequence)
	if err != nil {
		return nil, err
	}
	entry, err := logentry.Decode(entries[0])
	hash := sha256.Sum256(entries[0])
	return &logentry.Position{Sequence: sequence, CommitTime: entry.GetCommitTime(), Hash: hash[:]}, err
}

// GetCommitTime is ReadPosition for the commit time alone. It reads only the index.
func (r *Reader) GetCommitTime(sequence uint64) (int64, error) {
	state := r.GetState()
	if bound := findBound(state, sequence); bound != nil {
		return bound.GetCommitTime(), nil
	} else if findExtent(state, sequence) == nil {
		return 0, fmt.Errorf("%w: shard=%d sequence=%d", ErrNotCovered, r.number, sequence)
	}
	frame, err := r.findFrame(sequence)
	if err != nil {
		return 0, err
	}
	return frame.commitTimes[sequence-frame.firstSequence], nil
}

// CheckPosition returns ErrFork if position contradicts this history, or ErrNotCovered if it cannot tell.
func (r *Reader) CheckPosition(ctx context.Context, position *logentry.Position) error {
	archived, err := r.ReadPosition(ctx, position.GetSequence())
	if err != nil {
		return err
	}
	return checkSamePosition(position, archived)
}

func (r *Reader) findFrame(sequence uint64) (indexedFrame, error) {
	iterator, err := r.archive.index.newIterator(encodeNumberKey(r.number, tableFrames, sequence), appendTablePrefix(nil, r.number, tableFrames+1))
	if err != nil {
		return indexedFrame{}, err
	}
	defer func() { _ = iterator.Close() }()
	if iterator.First() {
		var record vaultpb.FrameRecord
		at, err := r.archive.index.openRecord(iterator, &record)
		if err != nil {
			return indexedFrame{}, err
		}
		times := record.GetCommitTimeDeltas()
		for index := 1; index < len(times); index++ {
			times[index] += times[index-1]
		}
		if first := binary.BigEndian.Uint64(iterator.Key()[tablePrefixSize:]) + 1 - uint64(len(times)); first <= sequence {
			return indexedFrame{location: at, firstSequence: first, commitTimes: times}, nil
		}
	}
	return indexedFrame{}, cmp.Or(iterator.Error(), fmt.Errorf("%w: index has no frame for shard=%d sequence=%d; run vault verify", segment.ErrCorrupt, r.number, sequence))
}
