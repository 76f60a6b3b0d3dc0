package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/segment"
)

// emitRevocation adds a record to tableRevocations if the row revokes an account or its tokens. A token's
// revocation has only the ID, so the account is that of the operation, if it was known.
func (f *frameIndexer) emitRevocation(item segment.Item, rowKey []byte, operationName string, at stamp) {
	name := operationName
	switch logentry.KindOf(rowKey) {
	case logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation:
		name = string(rowKey[1:])
	case logentry.KindTokenRevocation:
	default:
		return
	}
	if name == "" || len(rowKey) < 2 {
		return
	}
	f.key = append(append(appendTablePrefix(f.key[:0], f.header.GetShard(), tableRevocations), name...), 0)
	f.key = binary.BigEndian.AppendUint64(append(f.key, rowKey...), uint64(at))
	// The key's first byte is the location of the row's version.
	f.emitRecord(f.key, findOffset(item, rowKey)+1, nil)
}

// CountRevocations counts the revocations of names, and of their tokens, that the archived entries in (from, to]
// wrote. Both sequences must be restorable.
func (r *Reader) CountRevocations(ctx context.Context, names NameRange, from, to uint64) (count uint64, err error) {
	start, end := r.encodeNameBounds(tableRevocations, names)
	err = r.scanRows(ctx, keyRange{start: start, end: end}, []uint64{from, to}, func(c *cursor, snapshots []snapshot) (err error) {
		c.advanceTo(stampEntry(to))
		current, inRow := c.getStamp()
		isWritten := inRow && current.getSequence() > from
		if c.recordRow(isWritten, snapshots[0], snapshots[1]); isWritten {
			_, _, err = c.iterator.openValue()
			count++
		}
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("count revocations: shard=%d: %w", r.number, err)
	}
	return count, nil
}

// ScanKindChanges is ScanChanges for all rows of an indexed kind that is not restorable, such as a kind of
// revocation. The rows are ordered by key length, then by key, and have no Name.
func (r *Reader) ScanKindChanges(ctx context.Context, kind logentry.Kind, from, to uint64) iter.Seq2[*Change, error] {
	start := append(appendTablePrefix(nil, r.number, tableOtherVersions), byte(kind))
	return NewScan(func(emit func(*Change) error) error {
		return r.scanChanges(ctx, start, logentry.PrefixEnd(start), from, to, emit)
	})
}
