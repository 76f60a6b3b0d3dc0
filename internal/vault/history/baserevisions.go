package history

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
)

// CompareBaseRevisions compares base with the state at laterSequence, from which a gap separates it. It returns
// ErrImageDiffers if base lacks the value of an account or token whose revision there is not above base's sequence.
//
// A later epoch may continue from a state before base. So across epochs, a difference counts only if that state also has a
// row exactly as an entry after base wrote it.
func (r *Reader) CompareBaseRevisions(ctx context.Context, base UncheckedBase, laterSequence uint64) error {
	recovery, err := r.ReadRecovery(ctx, laterSequence)
	if err != nil {
		return err
	}
	continuesBase := max(recovery.GetStartSequence(), r.GetEpochStart()) <= base.GetSequence()
	var differingKey []byte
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
			differingKey = expected.Key
		}
		return err
	})
	if err = cmp.Or(err, r.checkBaseReaches(base, base.LastSequence)); err == nil && continuesBase && differingKey != nil {
		return fmt.Errorf("%w: key=%x sequence=%d", ErrImageDiffers, differingKey, laterSequence)
	}
	return err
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
