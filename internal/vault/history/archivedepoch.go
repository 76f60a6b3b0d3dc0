package history

import (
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

// Describes reports whether the head of state is in the epoch, as it is if no gap separates them. a may be nil.
func (a *ArchivedEpoch) Describes(state *vaultpb.ShardState) bool {
	return a != nil && findExtent(state, a.sequence) == findExtent(state, getHead(state).GetSequence())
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

// SetUnmergedRecovery records that a recovery's epoch lacks an archived revocation and refuses it, or with nil that none does.
func (s *Shard) SetUnmergedRecovery(recovery *logentry.RecoveryRow) {
	s.unmergedRecovery.Store(recovery)
}

// GetUnmergedSince returns the start of the missing interval if SetUnmergedRecovery has named epoch, and otherwise zero.
func (s *Shard) GetUnmergedSince(epoch uint64) int64 {
	if recovery := s.unmergedRecovery.Load(); recovery != nil && recovery.GetEpoch() == epoch {
		return max(recovery.GetMissingSince(), 1)
	}
	return 0
}
