package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// NameRange selects the account names in [Start, End). An empty End is unbounded.
type NameRange struct{ Start, End []byte }

// Version is one value of one row. The caller owns it.
type Version struct {
	// Key is the logentry row key.
	Key []byte
	// Name is the account name within Key, for restorable kinds only.
	Name []byte
	// Sequence is the entry that wrote the value. If FromImage is set, it is the image that holds the value,
	// CommitTime is the image's, and Principal and Operation are unknown. Documents and token markers have no times,
	// principal or operation.
	Sequence                uint64
	FromImage               bool
	CommitTime, ReceiptTime int64
	Principal               string
	Operation               logentry.OperationType
	// Deleted is set only by ScanKeyHistory. Other queries omit an absent row or give nil for it.
	Deleted bool
	// Size is the length of the value.
	Size int
	// Value is nil for a document until LoadValues has read it. Every other kind has it at once.
	Value []byte

	document       location
	documentDigest logentry.Digest
}

// GetDigest returns logentry.ComputeDigest of the value, without reading a document.
func (v *Version) GetDigest() logentry.Digest {
	if v.documentDigest != (logentry.Digest{}) {
		return v.documentDigest
	}
	return logentry.ComputeDigest(v.Value)
}

// Change is a restorable row that was written between two sequences, or differs between them.
type Change struct {
	Key, Name []byte
	// Before and After are the row at the two sequences. Either or both are nil if the row is absent.
	Before, After *Version
	// Writers counts the archived entries that wrote the row in between. Entries in a gap are unknown.
	Writers []Writer
}

// Writer counts one principal's writes to a row. The principal is empty for the shard's own entries, and for documents.
type Writer struct {
	Principal  string
	WriteCount int
}

// IsIdentical reports whether the row has the same value, or is absent, at both sequences.
func (c *Change) IsIdentical() bool {
	if c.Before == nil || c.After == nil {
		return c.Before == c.After
	}
	return c.Before.documentDigest == c.After.documentDigest && (c.Before.documentDigest != logentry.Digest{} || bytes.Equal(c.Before.Value, c.After.Value))
}

// ScanChanges yields the restorable rows of names that changed in (from, to], in the order of ScanState. Both
// sequences must be restorable; gaps between them are allowed. It reads no document. Without a gap its cost
// follows the rows that changed, not those of the range.
func (r *Reader) ScanChanges(ctx context.Context, names NameRange, from, to uint64) iter.Seq2[*Change, error] {
	return NewScan(func(emit func(*Change) error) error {
		start, end := r.encodeNameBounds(tableAccountVersions, names)
		return r.scanChanges(ctx, start, end, from, to, emit)
	})
}

func (r *Reader) scanChanges(ctx context.Context, start, end []byte, from, to uint64, emit func(*Change) error) error {
	if from > to {
		return fmt.Errorf("scan changes: from=%d is above to=%d", from, to)
	}
	return r.scanRows(ctx, keyRange{start: start, end: end}, []uint64{from, to}, func(c *cursor, snapshots []snapshot) error {
		change, changed, err := readChange(c, snapshots[0], snapshots[1])
		if c.recordRow(changed, snapshots[0], snapshots[1]); err != nil || !changed {
			return err
		}
		return emit(change)
	})
}

func readChange(c *cursor, from, to snapshot) (change *Change, changed bool, err error) {
	c.advanceTo(stampImage(to.sequence))
	if current, inRow := c.getStamp(); !inRow || from.base == to.base && current.getSequence() <= from.sequence {
		return nil, false, nil
	}
	change = new(Change)
	writerIndexes := map[string]int{}
	if change.After, err = c.readSnapshot(to); err != nil {
		return nil, false, err
	}
	if after := change.After; after != nil && !after.FromImage && after.Sequence > from.sequence {
		change.countWrite(writerIndexes, after.Principal)
		c.step()
	}
	for current, inRow := c.getStamp(); inRow && current.getSequence() > from.sequence; current, inRow = c.getStamp() {
		if !current.isImage() {
			version, err := c.readVersion()
			if err != nil {
				return nil, false, err
			}
			change.countWrite(writerIndexes, version.Principal)
		}
		c.step()
	}
	if change.Before, err = c.readSnapshot(from); err != nil || len(change.Writers) == 0 && change.IsIdentical() {
		return nil, false, err
	}
	change.Key, change.Name = decodeRowPrefix(c.row)
	return change, true, nil
}

// countWrite keeps each principal's index in Writers in writerIndexes.
func (c *Change) countWrite(writerIndexes map[string]int, principal string) {
	if index, found := writerIndexes[principal]; found {
		c.Writers[index].WriteCount++
		return
	}
	writerIndexes[principal] = len(c.Writers)
	c.Writers = append(c.Writers, Writer{Principal: principal, WriteCount: 1})
}

// ScanState yields the restorable rows of names that exist at sequence, ordered by name, then kind (account,
// tokens, account documents, token documents), then UID and token ID. It reads no document.
func (r *Reader) ScanState(ctx context.Context, names NameRange, sequence uint64) iter.Seq2[*Version, error] {
	start, end := r.encodeNameBounds(tableAccountVersions, names)
	return r.scanVersions(ctx, keyRange{start: start, end: end}, sequence)
}

// ScanAllRows yields every row of an indexed kind that exists at sequence: first those of ScanState, then
// the others by kind, key length and key.
func (r *Reader) ScanAllRows(ctx context.Context, sequence uint64) iter.Seq2[*Version, error] {
	start, end := r.getVersionBounds()
	return r.scanVersions(ctx, keyRange{start: start, end: end}, sequence)
}

// getVersionBounds returns the range of the index keys of every row's versions.
func (r *Reader) getVersionBounds() (start, end []byte) {
	return appendTablePrefix(nil, r.number, tableAccountVersions), appendTablePrefix(nil, r.number, tableOtherVersions+1)
}

// GetVersion returns the row with a non-empty key of any indexed kind at sequence.
func (r *Reader) GetVersion(ctx context.Context, key []byte, sequence uint64) (version *Version, found bool, err error) {
	for version, err := range r.scanVersions(ctx, r.selectRow(key), sequence) {
		return version, err == nil, err
	}
	return nil, false, nil
}

// ScanKeyHistory yields the writes and deletions of the row with a non-empty key, newest first. An image's
// version is included only if no archived entry accounts for its value.
func (r *Reader) ScanKeyHistory(ctx context.Context, key []byte) iter.Seq2[*Version, error] {
	return NewScan(func(emit func(*Version) error) error {
		state := r.GetState()
		return r.scanRows(ctx, r.selectRow(key), nil, func(c *cursor, _ []snapshot) error {
			return r.readHistory(c, state, emit)
		})
	})
}

// readHistory emits the versions of the current row, as ScanKeyHistory describes them.
func (r *Reader) readHistory(c *cursor, state *vaultpb.ShardState, emit func(*Version) error) error {
	var image *Version
	for _, inRow := c.getStamp(); inRow; _, inRow = c.getStamp() {
		version, err := c.readVersion()
		if c.step(); err != nil {
			return err
		} else if !r.isInHistory(state, version) {
			continue
		}
		if image != nil && !version.hasValueOf(image) {
			err = emit(image)
		}
		if image = nil; version.FromImage {
			image = version
		} else if err == nil {
			err = emit(version)
		}
		if err != nil {
			return err
		}
	}
	if err := c.iterator.Error(); image == nil || err != nil {
		return err
	}
	return emit(image)
}

func (v *Version) hasValueOf(image *Version) bool {
	return !v.Deleted && v.GetDigest() == image.GetDigest()
}

// isArchived reports whether state lists the entry or image of a version in the index.
func isArchived(state *vaultpb.ShardState, version *Version) bool {
	return findExtent(state, version.Sequence) != nil && (!version.FromImage || isInListedImage(state, version))
}

// isInListedImage is false for a version that an incomplete or discarded image left in the index.
func isInListedImage(state *vaultpb.ShardState, version *Version) bool {
	base, err := findBase(state, version.Sequence)
	return err == nil && base.GetPosition().GetSequence() == version.Sequence && version.document.segmentID > base.GetId()
}

func (r *Reader) scanVersions(ctx context.Context, keys keyRange, sequence uint64) iter.Seq2[*Version, error] {
	return NewScan(func(emit func(*Version) error) error {
		return r.scanRows(ctx, keys, []uint64{sequence}, func(c *cursor, snapshots []snapshot) error {
			version, err := c.readSnapshot(snapshots[0])
			if version == nil || err != nil {
				return err
			}
			return emit(version)
		})
	})
}

func (r *Reader) encodeNameBounds(table byte, names NameRange) (start, end []byte) {
	start, end = r.encodeNameBound(table, names.Start), r.encodeNameBound(table, names.End)
	if len(names.End) == 0 {
		end = appendTablePrefix(nil, r.number, table+1)
	}
	if bytes.Compare(start, end) > 0 {
		return start, start
	}
	return start, end
}

// encodeNameBound returns the lowest index key of the names at or above bound. Names contain no zero byte, so
// a bound that has one selects the names above its part before that byte.
func (r *Reader) encodeNameBound(table byte, bound []byte) []byte {
	name, _, hasZero := bytes.Cut(bound, []byte{0})
	key := append(appendTablePrefix(nil, r.number, table), name...)
	if hasZero {
		return append(key, 1)
	}
	return key
}

// NewScan adapts a function that emits values to an iterator whose last pair carries any error.
func NewScan[T any](scan func(emit func(T) error) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		err := scan(func(value T) error {
			if !yield(value, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			var zero T
			yield(zero, err)
		}
	}
}
