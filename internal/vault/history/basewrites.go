package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
)

// CompareBaseWithWrites returns ErrImageDiffers if the first later write of a row contradicts base: an update or deletion of an
// account or token that base lacks, or the creation of an account that it has. No later state shows those mistakes.
func (r *Reader) CompareBaseWithWrites(ctx context.Context, base UncheckedBase) error {
	var differing *Version
	start, end := r.encodeNameBounds(tableAccountVersions, NameRange{})
	err := r.scanRows(ctx, start, end, nil, func(c *cursor, _ []snapshot) error {
		if current, _ := c.getStamp(); differing != nil || current.getSequence() <= base.GetSequence() {
			return nil
		}
		write, err := c.readFirstWrite(base.GetSequence(), base.LastSequence)
		mustExist, isKnown := inferEarlierExistence(write)
		if err != nil || !isKnown {
			return err
		}
		actual, err := c.readSnapshot(base.selectState(base.GetSequence()))
		if err != nil || mustExist == (actual != nil) {
			return err
		}
		// The index has only the last of an entry's mutations of one row.
		mutationCount, err := r.countMutations(ctx, write)
		if mutationCount == 1 {
			differing = write
		}
		return err
	})
	if err = cmp.Or(err, r.checkBaseReaches(base, base.LastSequence)); err == nil && differing != nil {
		return fmt.Errorf("%w: key=%x contradicts operation=%s at sequence=%d", ErrImageDiffers, differing.Key, differing.Operation, differing.Sequence)
	}
	return err
}

// readFirstWrite returns the row's oldest version that an entry in (after, last] wrote, or nil. It stops before the row's state at after.
func (c *cursor) readFirstWrite(after, last uint64) (write *Version, err error) {
	c.seekKey = binary.BigEndian.AppendUint64(append(c.seekKey[:0], c.row...), uint64(stampImage(after)))
	defer c.iterator.SeekGE(c.seekKey)
	for c.iterator.SeekLT(c.seekKey); ; c.iterator.Prev() {
		if current, inRow := c.getStamp(); !inRow || current.getSequence() > last {
			return nil, c.iterator.Error()
		} else if !current.isImage() {
			return c.readVersion()
		}
	}
}

// inferEarlierExistence reports whether the operation of write, which may be nil, requires that its row existed, or that it did not.
func inferEarlierExistence(write *Version) (mustExist, isKnown bool) {
	if write == nil {
		return false, false
	}
	switch kind := logentry.KindOf(write.Key); write.Operation {
	case logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT:
		return false, kind == logentry.KindAccount
	case logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, logentry.OperationType_OPERATION_TYPE_DELETE_ACCOUNT:
		return true, kind == logentry.KindAccount
	case logentry.OperationType_OPERATION_TYPE_UPDATE_TOKEN, logentry.OperationType_OPERATION_TYPE_DELETE_TOKEN:
		return true, kind == logentry.KindToken
	default:
		return false, false
	}
}

// countMutations counts the mutations of write's row in its entry.
func (r *Reader) countMutations(ctx context.Context, write *Version) (count int, err error) {
	entries, err := r.ReadEntries(ctx, write.Sequence)
	if err != nil {
		return 0, err
	}
	entry, err := logentry.Decode(entries[0])
	for _, mutation := range entry.GetMutations() {
		if bytes.Equal(mutation.GetKey(), write.Key) {
			count++
		}
	}
	return count, err
}
