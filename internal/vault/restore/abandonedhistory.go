package restore

import (
	"context"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
)

// abandonedHistory implements registry.AbandonedHistory for every archived epoch of a shard.
type abandonedHistory struct {
	ctx       context.Context
	shard     *history.Shard
	mayBeLost func(sequence uint64) bool
	// lostKeys has, by kind, the revocations of which a recovery may have lost a version. Every epoch's image repeats
	// every row, so a scan of all rows for each recovery would cost the square of the number of epochs.
	lostKeys map[logentry.Kind][][]byte
}

func newAbandonedHistory(ctx context.Context, shard *history.Shard, recovery *logentry.RecoveryRow) abandonedHistory {
	return abandonedHistory{ctx: ctx, shard: shard, mayBeLost: registry.NewLossFilter(recovery), lostKeys: map[logentry.Kind][][]byte{}}
}

func (h abandonedHistory) ScanRevocations(kind logentry.Kind, endSequence uint64, visit registry.RowVisitor) error {
	if _, isListed := h.lostKeys[kind]; !isListed {
		keys, err := h.shard.ListRevocationKeys(h.ctx, kind, h.mayBeLost)
		if err != nil {
			return err
		}
		h.lostKeys[kind] = keys
	}
	for _, key := range h.lostKeys[kind] {
		for revocation, err := range h.shard.ScanKeyRevocation(h.ctx, key, endSequence) {
			if err == nil {
				err = visit(revocation.Key, revocation.Value)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (h abandonedHistory) ScanTokens(names registry.NameRange, visit registry.RowVisitor) error {
	for row, err := range h.shard.ScanRecordHistories(h.ctx, history.NameRange{Start: []byte(names.Start), End: []byte(names.End)}, nil) {
		if err != nil {
			return err
		} else if logentry.KindOf(row.Key) != logentry.KindToken {
			continue
		}
		for version, err := range row.Versions {
			if err == nil && !version.Deleted {
				err = visit(version.Key, version.Value)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ScanDeletedTokens visits nothing, because the archive keeps the row of a deleted token.
func (abandonedHistory) ScanDeletedTokens(func(string) bool, func(token.ID) error) error { return nil }
