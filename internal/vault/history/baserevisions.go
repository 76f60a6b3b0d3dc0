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
// That state may continue from one before base, and an earlier release's recovery row need not show it. So no difference counts
// if a row proves such a rollback. Across epochs one counts only if that state has a row exactly as an entry after base wrote
// it, if it may have all of those writes and no recovery reports the loss of base, or if isInContinuingImage holds for the difference.
func (r *Reader) CompareBaseRevisions(ctx context.Context, base UncheckedBase, laterSequence uint64) error {
	recovery, err := r.ReadRecovery(ctx, laterSequence)
	if err != nil {
		return err
	}
	isKept, err := r.isKeptByLaterEpochs(ctx, base)
	if err != nil {
		return err
	}
	evidence, err := r.collectRevisionEvidence(ctx, base, laterSequence)
	isSameEpoch := max(recovery.GetStartSequence(), r.GetEpochStart()) <= base.GetSequence()
	continuesBase := isSameEpoch || evidence.hasLaterWrite || isKept && !evidence.mayLackLaterWrite
	isWrong := evidence.differing != nil && !evidence.isRolledBack
	if err == nil && isWrong && !continuesBase {
		isWrong, err = r.isInContinuingImage(ctx, base, evidence.differing)
	}
	if err = cmp.Or(err, r.checkBaseReaches(base, base.LastSequence)); err == nil && isWrong {
		return fmt.Errorf("%w: key=%x sequence=%d", ErrImageDiffers, evidence.differing.Key, laterSequence)
	}
	return err
}

// isInContinuingImage reports whether the first image of an extent after base has both version and a row exactly as an entry
// after base wrote it. One image must have both, because any gap can hide a rollback. That image may be unchecked.
func (r *Reader) isInContinuingImage(ctx context.Context, base UncheckedBase, version *Version) (bool, error) {
	for _, interval := range r.ListIntervals() {
		if interval.FirstSequence <= base.LastSequence {
			continue
		}
		inImage, _, err := r.GetVersion(ctx, version.Key, interval.FirstSequence)
		if err != nil {
			return false, err
		} else if inImage == nil || !version.hasValueOf(inImage) {
			continue
		}
		if evidence, err := r.collectRevisionEvidence(ctx, base, interval.FirstSequence); err != nil {
			return false, err
		} else if evidence.hasLaterWrite && !evidence.isRolledBack {
			return true, nil
		}
	}
	return false, nil
}

func (r *Reader) collectRevisionEvidence(ctx context.Context, base UncheckedBase, laterSequence uint64) (revisionEvidence, error) {
	evidence := revisionEvidence{base: base}
	start, end := r.encodeNameBounds(tableAccountVersions, NameRange{})
	err := r.scanRows(ctx, start, end, []uint64{laterSequence}, func(c *cursor, snapshots []snapshot) error { return evidence.addRow(c, snapshots[0]) })
	return evidence, err
}

// revisionEvidence is what the rows of a later state show about base.
type revisionEvidence struct {
	base UncheckedBase
	// differing is a value that base lacks although its revision is not above base's sequence, or nil.
	differing *Version
	// hasLaterWrite and mayLackLaterWrite concern the entries of base's extent.
	hasLaterWrite, mayLackLaterWrite bool
	// isRolledBack is set if the state lacks a write from before base, or has used one of base's sequences again.
	isRolledBack bool
}

func (e *revisionEvidence) addRow(c *cursor, later snapshot) error {
	if key, _ := decodeRowPrefix(c.row); logentry.IsDocument(logentry.KindOf(key)) {
		return nil
	}
	expected, err := c.readSnapshot(later)
	revision, writeTime := decodeRevision(expected)
	if err != nil || revision > e.base.LastSequence {
		return err
	}
	newest, err := c.readSnapshot(e.base.selectState(e.base.LastSequence))
	if current, inRow := c.getStamp(); inRow && current.getSequence() > max(revision, e.base.GetSequence()) && (expected != nil || newest != nil) {
		e.mayLackLaterWrite = true
	}
	if err != nil || revision == 0 {
		return err
	}
	actual, err := c.readSnapshot(e.base.selectState(max(revision, e.base.GetSequence())))
	if isIdentical := (&Change{Before: expected, After: actual}).IsIdentical(); revision > e.base.GetSequence() {
		e.hasLaterWrite = e.hasLaterWrite || isIdentical
	} else if !isIdentical {
		actualRevision, _ := decodeRevision(actual)
		e.differing = expected
		e.isRolledBack = e.isRolledBack || max(actualRevision, c.advanceToWrite()) > revision || writeTime > e.base.Image.GetPosition().GetCommitTime()
	}
	return err
}

// advanceToWrite skips the versions of images, and returns the sequence of the entry that wrote the row's next version, or zero.
func (c *cursor) advanceToWrite() uint64 {
	for current, inRow := c.getStamp(); inRow; current, inRow = c.getStamp() {
		if !current.isImage() {
			return current.getSequence()
		}
		c.step()
	}
	return 0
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

// decodeRevision returns zeros unless version is a valid account or token row. writeTime is the commit time of an account's
// revision. A token has no such time.
func decodeRevision(version *Version) (revision uint64, writeTime int64) {
	var account logentry.AccountRow
	var token logentry.TokenRow
	switch {
	case version == nil:
		return 0, 0
	case logentry.KindOf(version.Key) == logentry.KindAccount && account.UnmarshalVT(version.Value) == nil:
		return account.GetRevision(), account.GetUpdateTime()
	case logentry.KindOf(version.Key) == logentry.KindToken && token.UnmarshalVT(version.Value) == nil:
		return token.GetRevision(), 0
	default:
		return 0, 0
	}
}
