package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// maxCommitTimeError is the difference between the cluster's clock and the vault's that a restore tolerates.
	maxCommitTimeError = 2 * time.Second
	// minFrozenSpan is how long entries must arrive with frozen commit times before the cluster's clock counts as
	// behind. A shorter run comes from ordinary skew between two leaders.
	minFrozenSpan = time.Second
	// maxClockMismatches bounds a manifest. Beyond it, the nearest two are joined.
	maxClockMismatches = 64
)

// mismatchDetector compares the commit times of consecutive frames with their receipt times.
//
// An entry that arrives before its commit time shows a clock that is ahead. A late one proves nothing, because the
// vault may lag. But a leader whose clock is behind the last commit time adds 1 ns per entry, which a backlog does
// not do for long. A late entry also counts if a store's clock or the ClusterClock confirms the delay. In each case a
// mismatch lasts until commit times follow an undisputed clock again.
type mismatchDetector struct {
	mismatches []*vaultpb.ClockMismatch
	// frozen is the current run of 1 ns steps, and frozenSpan the time over which its entries arrived.
	frozen     *vaultpb.ClockMismatch
	frozenSpan receiptSpan
}

// receiptSpan measures the time over which frames arrived, without the longest interval between two of them. That one
// may be a pause of the vault or of its feed, which says nothing about the cluster's clock.
type receiptSpan struct {
	first, last, longestInterval int64
}

// extend adds a frame's receipt time, and returns the span.
func (s *receiptSpan) extend(receiptTime int64) time.Duration {
	s.last, s.longestInterval = receiptTime, max(s.longestInterval, receiptTime-s.last)
	return time.Duration(s.last - s.first - s.longestInterval)
}

// addFrame takes the commit time before the frame's first entry, and the mismatches of the earlier segments.
func (d *mismatchDetector) addFrame(frame decodedFrame, previous int64, earlier []*vaultpb.ClockMismatch, clusterClock ClusterClock) {
	var found *vaultpb.ClockMismatch
	isOpen := findMismatch(earlier, previous) != nil || findMismatch(d.mismatches, previous) != nil
	for _, entry := range frame.entries {
		sequence, commitTime := entry.GetSequence(), entry.GetCommitTime()
		isFrozen, delay := commitTime == previous+1, time.Duration(frame.ReceiptTime-commitTime)
		if !isFrozen {
			d.frozen = nil
		} else if d.frozen == nil {
			d.frozen = &vaultpb.ClockMismatch{FirstSequence: sequence, StartTime: previous}
			d.frozenSpan = receiptSpan{first: frame.ReceiptTime, last: frame.ReceiptTime}
		}
		isBehind := isFrozen && d.frozenSpan.extend(frame.ReceiptTime) >= minFrozenSpan && delay > maxCommitTimeError
		// A prompt receipt confirms a commit time that a store's clock disputes.
		possibleError := min(time.Duration(entry.GetCommitTimeUncertainty()), delay)
		isWrong := isBehind || delay < -maxCommitTimeError || possibleError > logentry.MaxCommitTimeUncertainty ||
			delay > maxCommitTimeError && clusterClock.explainsDelay(isOpen)
		if isWrong || isOpen {
			if found == nil && isBehind {
				found = proto.CloneOf(d.frozen)
			} else if found == nil {
				found = &vaultpb.ClockMismatch{FirstSequence: sequence, StartTime: cmp.Or(previous, frame.ReceiptTime)}
			}
			found.LastSequence, found.EndTime = sequence, commitTime
			if isOpen = isWrong || isFrozen; isOpen {
				found.EndTime++
			}
		}
		previous = commitTime
	}
	if found != nil {
		d.mismatches = mergeMismatches(d.mismatches, []*vaultpb.ClockMismatch{found})
	}
}

func findMismatch(mismatches []*vaultpb.ClockMismatch, instant int64) *vaultpb.ClockMismatch {
	for _, mismatch := range mismatches {
		if mismatch.GetStartTime() < instant && instant < mismatch.GetEndTime() {
			return mismatch
		}
	}
	return nil
}

// mergeMismatches returns the union of two lists, and modifies neither.
func mergeMismatches(left, right []*vaultpb.ClockMismatch) []*vaultpb.ClockMismatch {
	merged := slices.Concat(left, right)
	slices.SortFunc(merged, func(left, right *vaultpb.ClockMismatch) int {
		return cmp.Compare(left.GetStartTime(), right.GetStartTime())
	})
	computeDistance := func(index int) int64 { return merged[index].GetStartTime() - merged[index-1].GetEndTime() }
	for len(merged) > 1 {
		nearest := 1
		for index := 2; index < len(merged); index++ {
			if computeDistance(index) < computeDistance(nearest) {
				nearest = index
			}
		}
		if computeDistance(nearest) > 0 && len(merged) <= maxClockMismatches {
			break
		}
		first, second := merged[nearest-1], merged[nearest]
		merged = slices.Replace(merged, nearest-1, nearest+1, &vaultpb.ClockMismatch{
			FirstSequence: min(first.GetFirstSequence(), second.GetFirstSequence()), LastSequence: max(first.GetLastSequence(), second.GetLastSequence()),
			StartTime: first.GetStartTime(), EndTime: max(first.GetEndTime(), second.GetEndTime()),
		})
	}
	return merged
}

// ListClockMismatches returns, in time order, the mismatches that no operator has accepted.
func (r *Reader) ListClockMismatches() (mismatches []*vaultpb.ClockMismatch) {
	state := r.GetState()
	for _, mismatch := range state.GetClockMismatches() {
		if acceptedUntil := state.GetCommitTimesAcceptedUntil(); mismatch.GetEndTime() > acceptedUntil {
			mismatch = proto.CloneOf(mismatch)
			mismatch.StartTime = max(mismatch.GetStartTime(), acceptedUntil-1)
			mismatches = append(mismatches, mismatch)
		}
	}
	return mismatches
}

// AdoptClockMismatch signs another copy's mismatch if this copy received its entries too late to judge them, as after
// a refill. Otherwise its own receipt times decide, so one copy's wrong clock does not affect the others.
func (s *Shard) AdoptClockMismatch(ctx context.Context, mismatch *vaultpb.ClockMismatch) error {
	known := findMismatch(s.GetState().GetClockMismatches(), mismatch.GetStartTime()+1)
	if known.GetEndTime() >= mismatch.GetEndTime() {
		return nil
	}
	// The last entry may be the first with a right commit time.
	for _, sequence := range []uint64{mismatch.GetFirstSequence(), max(mismatch.GetFirstSequence(), mismatch.GetLastSequence()-1)} {
		commitTime, receiptTime, err := s.readEntryTimes(ctx, sequence)
		if errors.Is(err, ErrNotCovered) {
			return nil
		} else if err != nil || time.Duration(receiptTime-commitTime) <= maxReceiptDelay {
			return err
		}
	}
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.ClockMismatches = mergeMismatches(state.GetClockMismatches(), []*vaultpb.ClockMismatch{mismatch})
		return nil
	})
}

func (r *Reader) readEntryTimes(ctx context.Context, sequence uint64) (commitTime, receiptTime int64, err error) {
	indexed, frame, err := r.readFrame(ctx, sequence, r.segments.readFrame)
	if err != nil {
		return 0, 0, err
	}
	return indexed.commitTimes[sequence-indexed.firstSequence], frame.ReceiptTime, nil
}

// AcceptCommitTimes signs that ResolveTime may rely on the commit times through the head.
func (s *Shard) AcceptCommitTimes(ctx context.Context) error {
	return s.chain.commitState(ctx, func(state *vaultpb.ShardState) error {
		state.CommitTimesAcceptedUntil = s.GetHead().GetCommitTime() + 1
		return nil
	})
}

// checkCommitTimes returns ErrNotCovered if sequence, the last one with a commit time at or before instant, may not
// be the last one that had committed by then. An instant in the vault's future can only be meant as a commit time.
func (r *Reader) checkCommitTimes(ctx context.Context, instant int64, sequence uint64) (err error) {
	state := r.GetState()
	if instant < state.GetCommitTimesAcceptedUntil() || time.Unix(0, instant).Sub(r.options.Clock.Now()) > maxCommitTimeError {
		return nil
	}
	mismatch := findMismatch(r.ListClockMismatches(), instant)
	if mismatch == nil && state.GetFlags().GetFutureCount() > 0 {
		mismatch, err = r.readUnlistedMismatch(ctx, instant, sequence)
	}
	if mismatch == nil {
		return err
	}
	return fmt.Errorf("%w: shard=%d: commit times contradict the vault's clock from %s to %s",
		ErrNotCovered, r.number, formatTime(mismatch.GetStartTime()), formatTime(mismatch.GetEndTime()))
}

// readUnlistedMismatch judges the entry after sequence by its segment. Manifests from before
// ShardState.clock_mismatches only count the entries that arrived before their commit time.
func (r *Reader) readUnlistedMismatch(ctx context.Context, instant int64, sequence uint64) (*vaultpb.ClockMismatch, error) {
	previous, err := r.GetCommitTime(sequence)
	if err != nil || previous == instant {
		return nil, err
	}
	next, receiptTime, err := r.readEntryTimes(ctx, sequence+1)
	if err != nil || time.Duration(next-receiptTime) <= maxCommitTimeError {
		return nil, err
	}
	return &vaultpb.ClockMismatch{StartTime: previous, EndTime: next}, nil
}

func formatTime(unixNano int64) string { return time.Unix(0, unixNano).UTC().Format(time.RFC3339Nano) }
