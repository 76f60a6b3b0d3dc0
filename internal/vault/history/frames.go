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

// commitTimeReadTimeout bounds the read of an index file for GetCommitTime.
const commitTimeReadTimeout = 10 * time.Second

// indexedFrame describes a frame of entries without reading it.
type indexedFrame struct {
	location
	firstSequence uint64
	commitTimes   []int64
}

// ResolveTime returns the last entry committed at or before instant. It returns ErrNotCovered unless a
// restorable interval includes instant outside an abandoned branch, and the commit times around it are reliable.
func (r *Reader) ResolveTime(ctx context.Context, instant int64) (sequence uint64, err error) {
	for _, interval := range r.ListIntervals() {
		if interval.FirstTime <= instant && instant <= interval.LastTime {
			if err := r.checkBranch(ctx, interval, instant); err != nil {
				return 0, err
			}
			if sequence, err = r.searchTime(ctx, interval.FirstSequence, interval.LastSequence, instant); err == nil {
				err = r.checkCommitTimes(ctx, instant, sequence)
			}
			return sequence, err
		}
	}
	return 0, fmt.Errorf("%w: shard=%d time=%s", ErrNotCovered, r.number, formatTime(instant))
}

// searchTime returns the last sequence in (low, high] committed at or before instant, or low.
func (r *Reader) searchTime(ctx context.Context, low, high uint64, instant int64) (uint64, error) {
	for low < high {
		frame, err := r.findFrame(ctx, low+(high-low+1)/2)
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
		state := r.GetState()
		ranges, err := r.findEntryRanges(ctx, state, start, end)
		for index := 0; err == nil && index < len(ranges); index++ {
			err = r.scanRangeActivity(ctx, state, ranges[index], start, end, emit)
		}
		return err
	})
}

// findEntryRanges returns the archived entries with commit times in [start, end], each range extended to the end of its last frame.
func (r *Reader) findEntryRanges(ctx context.Context, state *vaultpb.ShardState, start, end int64) (ranges []sequenceRange, err error) {
	for _, extent := range state.GetExtents() {
		after, last := extent.GetAfter().GetSequence(), extent.GetLast().GetSequence()
		if start > extent.GetAfter().GetCommitTime() {
			after, err = r.searchTime(ctx, after, last, start-1)
		}
		if err == nil && end < extent.GetLast().GetCommitTime() {
			last, err = r.searchTime(ctx, after, last, end)
		}
		if err != nil {
			return nil, err
		} else if after == last {
			continue
		}
		frame, err := r.findFrame(ctx, last)
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, sequenceRange{after + 1, min(frame.firstSequence+uint64(len(frame.commitTimes))-1, extent.GetLast().GetSequence())})
	}
	return ranges, nil
}

// scanRangeActivity reads the frames that end in sequences.
func (r *Reader) scanRangeActivity(ctx context.Context, state *vaultpb.ShardState, sequences sequenceRange, start, end int64,
	emit func(*vaultpb.Activity) error,
) error {
	keys := keyRange{start: encodeNumberKey(r.number, tableActivity, sequences.first), end: encodeNumberKey(r.number, tableActivity, sequences.last+1)}
	iterator, err := r.openView(ctx, state, keys, sequences)
	if err != nil {
		return err
	}
	defer func() { _ = iterator.Close() }()
	for ; iterator.Valid() && continueScan(ctx); iterator.Next() {
		var record vaultpb.ActivityRecord
		if _, err := iterator.openRecord(&record); err != nil {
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

// readFrameFunc returns the frame at an offset of a segment.
type readFrameFunc func(ctx context.Context, segmentID uint64, offset uint32) (segment.Frame, error)

// ReadEntries returns at least one consecutive encoded entry from firstSequence on, or ErrNotCovered. An EntryCursor is
// faster for many calls.
func (r *Reader) ReadEntries(ctx context.Context, firstSequence uint64) ([][]byte, error) {
	return r.readEntries(ctx, firstSequence, r.segments.readFrame)
}

func (r *Reader) readEntries(ctx context.Context, firstSequence uint64, readFrame readFrameFunc) ([][]byte, error) {
	indexed, frame, err := r.readFrame(ctx, firstSequence, readFrame)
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
func (r *Reader) readFrame(ctx context.Context, sequence uint64, readFrame readFrameFunc) (indexed indexedFrame, frame segment.Frame, err error) {
	if !hasEntry(r.GetState(), sequence) {
		return indexed, frame, fmt.Errorf("%w: shard=%d sequence=%d", ErrNotCovered, r.number, sequence)
	}
	if indexed, err = r.findFrame(ctx, sequence); err != nil {
		return indexed, frame, err
	}
	frame, err = readFrame(ctx, indexed.segmentID, indexed.offset)
	return indexed, frame, r.segments.reportReadError(ctx, indexed.segmentID, err)
}

func hasEntry(state *vaultpb.ShardState, sequence uint64) bool {
	extent := findExtent(state, sequence)
	return extent != nil && sequence != extent.GetAfter().GetSequence()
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
	ctx, cancel := context.WithTimeout(context.Background(), commitTimeReadTimeout)
	defer cancel()
	frame, err := r.findFrame(ctx, sequence)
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

func (r *Reader) findFrame(ctx context.Context, sequence uint64) (indexedFrame, error) {
	keys := keyRange{start: encodeNumberKey(r.number, tableFrames, sequence), end: appendTablePrefix(nil, r.number, tableFrames+1)}
	iterator, err := r.openView(ctx, r.GetState(), keys, sequenceRange{sequence, sequence})
	if err != nil {
		return indexedFrame{}, err
	}
	defer func() { _ = iterator.Close() }()
	if iterator.Valid() {
		var record vaultpb.FrameRecord
		at, err := iterator.openRecord(&record)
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
