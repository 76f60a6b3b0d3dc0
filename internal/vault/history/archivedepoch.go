package history

import (
	"cmp"
	"context"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// ArchivedEpoch names the cluster's epoch that the newest restorable state belongs to. It is immutable.
type ArchivedEpoch struct {
	Epoch uint64
	// ReceiveTime is when this node stored its oldest image of the epoch.
	ReceiveTime time.Time
	// sequence is that of the state.
	sequence uint64
}

// Describes reports whether the head of state is in the epoch, as it is if neither another restorable interval nor an epoch
// follows. a may be nil.
func (a *ArchivedEpoch) Describes(state *vaultpb.ShardState) bool {
	if a == nil {
		return false
	}
	extent, intervals := findExtent(state, a.sequence), listIntervals(state)
	return extent == findExtent(state, getHead(state).GetSequence()) || extent != nil && len(intervals) > 0 &&
		intervals[len(intervals)-1].LastSequence == extent.GetLast().GetSequence() && getEpochStart(state) <= extent.GetLast().GetSequence()
}

// GetLatestStart returns when the epoch started at the latest, in Unix microseconds, or zero if a is nil. An epoch is a time,
// but that of the stores' clocks. It cannot have started after this node archived it.
func (a *ArchivedEpoch) GetLatestStart() uint64 {
	if a == nil {
		return 0
	}
	return min(a.Epoch, uint64(a.ReceiveTime.UnixMicro()))
}

// Precedes reports whether epoch is that of a later recovery. a may be nil.
func (a *ArchivedEpoch) Precedes(epoch uint64) bool {
	return epoch > a.GetLatestStart() && (a == nil || epoch != a.Epoch)
}

// ReadArchivedEpoch returns nil if no state is restorable.
func (r *Reader) ReadArchivedEpoch(ctx context.Context) (*ArchivedEpoch, error) {
	state := r.GetState()
	intervals := listIntervals(state)
	if len(intervals) == 0 {
		return nil, nil
	}
	sequence := intervals[len(intervals)-1].LastSequence
	recovery, err := r.ReadRecovery(ctx, sequence)
	if err != nil {
		return nil, err
	}
	for _, image := range state.GetImages() {
		if image.GetPosition().GetSequence() >= recovery.GetStartSequence() {
			return &ArchivedEpoch{Epoch: recovery.GetEpoch(), ReceiveTime: time.Unix(0, image.GetCreateTime()), sequence: sequence}, nil
		}
	}
	return nil, nil
}

// MergeResult is the outcome of comparing the archived revocations with those of a recovered shard. It is immutable.
type MergeResult struct {
	Recovery *logentry.RecoveryRow
	// IsRefused means that the shard lacks one, and no longer hears this copy.
	IsRefused bool
}

// SetMergeResult replaces the result of GetMergeResult.
func (s *Shard) SetMergeResult(result MergeResult) { s.mergeResult.Store(&result) }

// GetMergeResult returns the zero value until this process has completed a comparison.
func (s *Shard) GetMergeResult() MergeResult { return *cmp.Or(s.mergeResult.Load(), new(MergeResult)) }
