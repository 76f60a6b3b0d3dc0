package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// CompareBaseRevisions compares base with the state at laterSequence, from which a gap separates it. It returns
// ErrImageDiffers if base lacks the value of an account or token whose revision there is not above base's sequence.
//
// A later epoch may continue from a state before base. So a difference counts only if no recovery has lost base, or if that
// state also has a row exactly as an entry after base wrote it. An earlier release could take stores that had returned to a
// backup for a gap, without an epoch. So none counts if that state has an older revision than base, which no wrong image causes.
func (r *Reader) CompareBaseRevisions(ctx context.Context, base UncheckedBase, laterSequence uint64) error {
	continuesBase, err := r.isKeptByLaterEpochs(ctx, base)
	if err != nil {
		return err
	}
	var differingKey []byte
	isRolledBack := false
	start, end := r.encodeNameBounds(tableAccountVersions, NameRange{})
	err = r.scanRows(ctx, start, end, []uint64{laterSequence}, func(c *cursor, snapshots []snapshot) error {
		expected, err := c.readSnapshot(snapshots[0])
		revision := decodeRevision(expected)
		if revision == 0 || revision > base.LastSequence {
			return err
		}
		actual, err := c.readSnapshot(base.selectState(max(revision, base.GetSequence())))
		if isIdentical := (&Change{Before: expected, After: actual}).IsIdentical(); revision > base.GetSequence() {
			continuesBase = continuesBase || isIdentical
		} else if !isIdentical {
			differingKey, isRolledBack = expected.Key, isRolledBack || decodeRevision(actual) > revision
		}
		return err
	})
	if err = cmp.Or(err, r.checkBaseReaches(base, base.LastSequence)); err == nil && continuesBase && !isRolledBack && differingKey != nil {
		return fmt.Errorf("%w: key=%x sequence=%d", ErrImageDiffers, differingKey, laterSequence)
	}
	return err
}

// isKeptByLaterEpochs reports whether each archived epoch after base comes from recoveries whose missing intervals start after it.
// An earlier release's recovery row lists no earlier ones, so each epoch's own row is read.
func (r *Reader) isKeptByLaterEpochs(ctx context.Context, base UncheckedBase) (bool, error) {
	for _, interval := range r.ListIntervals() {
		if interval.FirstSequence <= base.LastSequence {
			continue
		}
		latest, err := r.ReadRecovery(ctx, interval.FirstSequence)
		if err != nil {
			return false, err
		}
		hasLostBase := func(recovery *logentry.RecoveryRow) bool {
			return recovery.GetStartSequence() > base.GetSequence() && recovery.GetMissingSince() < base.Image.GetPosition().GetCommitTime()
		}
		lacksRecovery := func(epoch *vaultpb.Epoch) bool {
			return latest.GetStartSequence() <= base.GetSequence() && base.GetSequence() < epoch.GetSequence() && epoch.GetSequence() <= interval.LastSequence
		}
		if slices.ContainsFunc(registry.ListRecoveries(latest), hasLostBase) || slices.ContainsFunc(r.GetState().GetEpochs(), lacksRecovery) {
			return false, nil
		}
	}
	return true, nil
}

// decodeRevision returns zero unless version is a valid account or token row.
func decodeRevision(version *Version) uint64 {
	var account logentry.AccountRow
	var token logentry.TokenRow
	switch {
	case version == nil:
		return 0
	case logentry.KindOf(version.Key) == logentry.KindAccount && account.UnmarshalVT(version.Value) == nil:
		return account.GetRevision()
	case logentry.KindOf(version.Key) == logentry.KindToken && token.UnmarshalVT(version.Value) == nil:
		return token.GetRevision()
	default:
		return 0
	}
}
