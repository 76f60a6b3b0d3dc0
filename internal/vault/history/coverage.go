package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

var (
	// ErrNotCovered reports a time or sequence that has expired, lies in a gap, or is not archived yet.
	ErrNotCovered = errors.New("history does not cover the requested position")
	// ErrFork reports data that contradicts the archived hash chain.
	ErrFork = errors.New("history has forked")
)

// Interval is a span of history in which the state at every time and sequence is known. Bounds are inclusive.
type Interval struct {
	FirstSequence, LastSequence uint64
	FirstTime, LastTime         int64
}

// Gap is a run of entries that the vault lacks: those in (After, Last]. The state at both ends may be known.
type Gap struct {
	After, Last *logentry.Position
	// Permanent is set once no store, no other copy and no unreadable object has the entries.
	Permanent     bool
	EpochBoundary bool
	// MayHoldEpochs is set from AddNewestEpochImage to CompleteSkippedEpochs, on the gap before that image.
	MayHoldEpochs bool
}

// HasSameBounds reports whether both gaps lack the same sequences.
func (g Gap) HasSameBounds(other Gap) bool {
	return g.After.GetSequence() == other.After.GetSequence() && g.Last.GetSequence() == other.Last.GetSequence()
}

// GetHead returns the newest archived position.
func (r *Reader) GetHead() *logentry.Position { return getHead(r.GetState()) }

// ListIntervals returns the restorable intervals in ascending order.
func (r *Reader) ListIntervals() []Interval { return listIntervals(r.GetState()) }

// ListGaps returns the gaps below the head in ascending order. One that an unreadable object may fill is not permanent,
// even if an earlier release has signed it so.
func (r *Reader) ListGaps() []Gap {
	state := r.GetState()
	gaps := listGaps(state)
	for index, gap := range gaps {
		gaps[index].Permanent = gap.Permanent && (gap.EpochBoundary || !r.lost.maySupply(state, gap.overlapsContent))
	}
	return gaps
}

// ListUnbasedExtents returns the archived runs of entries that no image precedes, which happens after a gap or
// damage. The state is unknown from each one's After to just before its Last.
func (r *Reader) ListUnbasedExtents() []*vaultpb.Extent {
	state := r.GetState()
	var unbased []*vaultpb.Extent
	for _, extent := range state.GetExtents() {
		if image := findFirstImage(state, extent); image == nil {
			unbased = append(unbased, extent)
		} else if image.GetPosition().GetSequence() > extent.GetAfter().GetSequence() {
			unbased = append(unbased, &vaultpb.Extent{After: extent.GetAfter(), Last: image.GetPosition()})
		}
	}
	return unbased
}

// IsRestorable reports whether the state at sequence is known.
func (r *Reader) IsRestorable(sequence uint64) bool {
	_, err := findBase(r.GetState(), sequence)
	return err == nil
}

// FindRunStart returns the lowest sequence from which every entry through last is archived, or ErrNotCovered.
func (r *Reader) FindRunStart(last uint64) (uint64, error) {
	extent := findExtent(r.GetState(), last)
	if extent == nil || extent.GetAfter().GetSequence() == last {
		return 0, fmt.Errorf("%w: shard=%d sequence=%d", ErrNotCovered, r.number, last)
	}
	return extent.GetAfter().GetSequence() + 1, nil
}

func getHead(state *vaultpb.ShardState) *logentry.Position {
	return state.GetExtents()[len(state.GetExtents())-1].GetLast()
}

// getExpiryBoundary returns the position below which history has expired.
func getExpiryBoundary(state *vaultpb.ShardState) *logentry.Position {
	return state.GetExtents()[0].GetAfter()
}

func containsSequence(extent *vaultpb.Extent, sequence uint64) bool {
	return extent.GetAfter().GetSequence() <= sequence && sequence <= extent.GetLast().GetSequence()
}

// findExtent returns the extent that includes the position at sequence, or nil.
func findExtent(state *vaultpb.ShardState, sequence uint64) *vaultpb.Extent {
	for _, extent := range state.GetExtents() {
		if containsSequence(extent, sequence) {
			return extent
		}
	}
	return nil
}

// findBound returns the position at sequence if an extent starts or ends there, or nil.
func findBound(state *vaultpb.ShardState, sequence uint64) *logentry.Position {
	extent := findExtent(state, sequence)
	for _, bound := range []*logentry.Position{extent.GetAfter(), extent.GetLast()} {
		if bound.GetSequence() == sequence {
			return bound
		}
	}
	return nil
}

func findFirstImage(state *vaultpb.ShardState, extent *vaultpb.Extent) *vaultpb.Image {
	for _, image := range state.GetImages() {
		if containsSequence(extent, image.GetPosition().GetSequence()) {
			return image
		}
	}
	return nil
}

// findBase returns the newest image from which entries lead to sequence. It prefers any earlier one to an image that
// CheckImages has yet to compare with them.
func findBase(state *vaultpb.ShardState, sequence uint64) (*vaultpb.Image, error) {
	if extent := findExtent(state, sequence); extent != nil {
		for _, image := range slices.Backward(state.GetImages()) {
			if base := image.GetPosition().GetSequence(); base <= sequence && containsSequence(extent, base) &&
				(!retention.NeedsCheck(image) || image == findFirstImage(state, extent)) {
				return image, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: sequence=%d", ErrNotCovered, sequence)
}

func listIntervals(state *vaultpb.ShardState) []Interval {
	var intervals []Interval
	for _, extent := range state.GetExtents() {
		image, last := findFirstImage(state, extent), extent.GetLast()
		if image == nil || last.GetSequence() == 0 {
			continue
		}
		interval := Interval{
			FirstSequence: image.GetPosition().GetSequence(), FirstTime: image.GetPosition().GetCommitTime(),
			LastSequence: last.GetSequence(), LastTime: last.GetCommitTime(),
		}
		if interval.FirstSequence == 0 {
			interval.FirstSequence, interval.FirstTime = 1, state.GetOriginTime()
		}
		intervals = append(intervals, interval)
	}
	return intervals
}

func listGaps(state *vaultpb.ShardState) []Gap {
	var gaps []Gap
	for index, extent := range state.GetExtents()[1:] {
		gap := Gap{After: state.GetExtents()[index].GetLast(), Last: extent.GetAfter()}
		for _, signed := range state.GetPermanentGaps() {
			// Another copy's entries can shorten an epoch boundary from its start.
			if after := signed.GetAfter().GetSequence(); signed.GetLast().GetSequence() == gap.Last.GetSequence() &&
				(after == gap.After.GetSequence() || after < gap.After.GetSequence() && signed.GetEpochBoundary()) {
				gap.Permanent, gap.EpochBoundary = true, signed.GetEpochBoundary()
			}
		}
		// A copy that took an epoch from another copy signed no boundary, and may have backfilled the epoch's first entries.
		if slices.ContainsFunc(state.GetEpochs(), func(epoch *vaultpb.Epoch) bool { return containsSequence(extent, epoch.GetSequence()) }) {
			gap.Permanent, gap.EpochBoundary = true, true
		}
		if gap.Last.GetSequence() == state.GetSkippedEpochsEnd() {
			gap.Permanent, gap.MayHoldEpochs = false, true
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// addExtent returns the union of extents and (after, last]. It modifies neither argument.
func addExtent(extents []*vaultpb.Extent, after, last *logentry.Position) []*vaultpb.Extent {
	sorted := append(slices.Clone(extents), &vaultpb.Extent{After: after, Last: last})
	slices.SortFunc(sorted, func(left, right *vaultpb.Extent) int {
		// The end of a gap may have only an upper bound of its commit time, so the earlier of two is the exact one.
		return cmp.Or(cmp.Compare(left.GetAfter().GetSequence(), right.GetAfter().GetSequence()), cmp.Compare(left.GetAfter().GetCommitTime(), right.GetAfter().GetCommitTime()))
	})
	merged := sorted[:1]
	for _, extent := range sorted[1:] {
		previous := merged[len(merged)-1]
		if extent.GetAfter().GetSequence() > previous.GetLast().GetSequence() {
			merged = append(merged, extent)
		} else if extent.GetLast().GetSequence() > previous.GetLast().GetSequence() {
			merged[len(merged)-1] = &vaultpb.Extent{After: previous.GetAfter(), Last: extent.GetLast()}
		}
	}
	return merged
}

// clipExtents returns the parts of extents at or after boundary.
func clipExtents(extents []*vaultpb.Extent, boundary *logentry.Position) []*vaultpb.Extent {
	var clipped []*vaultpb.Extent
	for _, extent := range extents {
		if containsSequence(extent, boundary.GetSequence()) {
			clipped = append(clipped, &vaultpb.Extent{After: boundary, Last: extent.GetLast()})
		} else if extent.GetAfter().GetSequence() > boundary.GetSequence() {
			clipped = append(clipped, extent)
		}
	}
	return clipped
}

// checkSamePosition compares two positions that have the same sequence. The hash covers the entry's commit time,
// of which the position at the end of a gap may hold only an upper bound.
func checkSamePosition(position, archived *logentry.Position) error {
	if !bytes.Equal(position.GetHash(), archived.GetHash()) {
		return fmt.Errorf("%w: sequence=%d has hash=%x, expected %x", ErrFork, position.GetSequence(), position.GetHash(), archived.GetHash())
	}
	return nil
}
