package history

import (
	"context"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// Only the sequences between a recovery's source and its epoch's start are a boundary. The entries on either side have committed,
// and the recovery row has the hashes that vouch for them. So they are ordinary gaps, which stay open while anyone may have them.

// listBoundaryCuts returns, in order, the sources and the epochs' starts of recoveries that lie strictly inside gap.
func listBoundaryCuts(gap Gap, recoveries []*logentry.RecoveryRow) (cuts []boundaryCut) {
	previous, previousStart := gap.After, uint64(0)
	addCut := func(position *logentry.Position, isEpochStart bool) {
		if checkBeyondHead(position, previous) == nil && checkBeyondHead(gap.Last, position) == nil {
			cuts, previous = append(cuts, boundaryCut{position, isEpochStart}), position
		}
	}
	for index, recovery := range recoveries {
		source := recovery.GetSourceEnd().GetPosition()
		// An empty copy cannot tell missing epochs from expired ones.
		if source != nil && (gap.After.GetSequence() > 0 || index == len(recoveries)-1) {
			if previousStart <= previous.GetSequence() && gap.After.GetSequence() > 0 {
				addCut(source, false)
			}
			addCut(logentry.ComputeEpochStart(recovery), true)
		}
		previousStart = recovery.GetStartSequence()
	}
	return cuts
}

type boundaryCut struct {
	position     *logentry.Position
	isEpochStart bool
}

// cutBoundary divides an epoch boundary at cuts. latest is the recovery row of the state after it.
func (s *Shard) cutBoundary(state *vaultpb.ShardState, gap Gap, latest *logentry.RecoveryRow, cuts []boundaryCut) {
	following := findExtent(state, gap.Last.GetSequence())
	for _, cut := range cuts {
		state.Extents = addExtent(state.GetExtents(), cut.position, cut.position)
		if !cut.isEpochStart {
			continue
		}
		if sequence := cut.position.GetSequence(); sequence == latest.GetStartSequence() {
			state.PermanentGaps = slices.DeleteFunc(state.GetPermanentGaps(), func(signed *vaultpb.PermanentGap) bool {
				return signed.GetEpochBoundary() && containsSequence(following, signed.GetLast().GetSequence())
			})
			for _, epoch := range state.GetEpochs() {
				if containsSequence(following, epoch.GetSequence()) {
					epoch.Sequence = sequence
				}
			}
		}
		s.signBoundary(state, gap.After, cut.position)
	}
}

func (s *Shard) signBoundary(state *vaultpb.ShardState, after, last *logentry.Position) {
	state.PermanentGaps = append(state.PermanentGaps, &vaultpb.PermanentGap{
		After: after, Last: last, CreateTime: s.options.Clock.Now().UnixNano(), EpochBoundary: true,
	})
}

// narrowBoundaryBefore runs in the commit of the image at sequence, so no reader sees committed entries as a permanent gap.
func (s *Shard) narrowBoundaryBefore(state *vaultpb.ShardState, sequence uint64, latest *logentry.RecoveryRow) {
	for _, gap := range listGaps(state) {
		if gap.EpochBoundary && !gap.MayHoldEpochs && gap.Last.GetSequence() == sequence {
			s.cutBoundary(state, gap, latest, listBoundaryCuts(gap, registry.ListRecoveries(latest)))
		}
	}
}

// EndBoundaryAtEpochStart separates the first entries of an epoch from the boundary before it. They are part of one that
// had MayHoldEpochs, or that an earlier release has signed.
func (s *Shard) EndBoundaryAtEpochStart(ctx context.Context, gap Gap) (isChanged bool, err error) {
	end := findExtent(s.GetState(), gap.Last.GetSequence()).GetLast().GetSequence()
	if !s.IsRestorable(end) {
		return false, nil
	}
	latest, err := s.ReadRecovery(ctx, end)
	cuts := slices.DeleteFunc(listBoundaryCuts(gap, []*logentry.RecoveryRow{latest}), func(cut boundaryCut) bool { return !cut.isEpochStart })
	if err != nil || len(cuts) == 0 {
		return false, err
	}
	return s.changeGap(ctx, gap, func(state *vaultpb.ShardState) { s.cutBoundary(state, gap, latest, cuts) })
}

// JoinGapWithBoundary makes gap part of the epoch boundary after it, if only a recovery's source separates them. That source
// may end with entries that never committed, and its hash would then reject the acknowledged ones that another copy has.
func (s *Shard) JoinGapWithBoundary(ctx context.Context, gap Gap) (isChanged bool, err error) {
	gaps := s.ListGaps()
	index := slices.IndexFunc(gaps, func(next Gap) bool {
		return next.EpochBoundary && next.After.GetSequence() == gap.Last.GetSequence()
	})
	if index < 0 || gap.EpochBoundary || s.IsRestorable(gap.Last.GetSequence()) {
		return false, nil
	}
	return s.changeGap(ctx, gap, func(state *vaultpb.ShardState) {
		state.Extents = slices.DeleteFunc(state.GetExtents(), func(extent *vaultpb.Extent) bool {
			return extent.GetAfter().GetSequence() == gap.Last.GetSequence() && extent.GetLast().GetSequence() == gap.Last.GetSequence()
		})
		s.signBoundary(state, gap.After, gaps[index].Last)
	})
}
