package history

import (
	"bytes"
	"cmp"
	"context"
	"iter"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// RowHistory is the result of ScanKeyHistory for one row.
type RowHistory struct {
	// Position orders the rows of one scan. A later scan can continue after it, on any copy.
	Position []byte
	Key      []byte
	// Versions is newest first, and may be empty. It can be read once, before the scan continues.
	Versions iter.Seq2[*Version, error]
}

// ScanKindHistories yields the rows of an indexed kind that is not restorable, after a position that may be empty.
func (r *Reader) ScanKindHistories(ctx context.Context, kind logentry.Kind, after []byte) iter.Seq2[RowHistory, error] {
	start := append(appendTablePrefix(nil, r.number, tableOtherVersions), byte(kind))
	return r.scanHistories(ctx, start, logentry.PrefixEnd(start), after)
}

// ScanRecordHistories yields the account and token rows of names in the order of ScanState, after a position that may be empty.
func (r *Reader) ScanRecordHistories(ctx context.Context, names NameRange, after []byte) iter.Seq2[RowHistory, error] {
	start, end := r.encodeNameBounds(tableAccountVersions, names)
	return r.scanHistories(ctx, start, end, after)
}

// scanHistories omits documents.
func (r *Reader) scanHistories(ctx context.Context, start, end, after []byte) iter.Seq2[RowHistory, error] {
	if next := logentry.PrefixEnd(after); bytes.Compare(next, start) > 0 {
		start = next
	}
	return NewScan(func(emit func(RowHistory) error) error {
		if bytes.Compare(start, end) >= 0 {
			return nil
		}
		state := r.GetState()
		return r.scanRows(ctx, start, end, nil, func(c *cursor, _ []snapshot) error {
			key, _ := decodeRowPrefix(c.row)
			if logentry.IsDocument(logentry.KindOf(key)) {
				return nil
			}
			return emit(RowHistory{Position: bytes.Clone(c.row), Key: key, Versions: NewScan(func(emit func(*Version) error) error { return c.readHistory(state, emit) })})
		})
	})
}

// ScanKeyHistoryForward is ScanKeyHistory, oldest first.
func (r *Reader) ScanKeyHistoryForward(ctx context.Context, key []byte) iter.Seq2[*Version, error] {
	return NewScan(func(emit func(*Version) error) error {
		prefix, state := appendRowPrefix(nil, r.number, key), r.GetState()
		return r.scanRows(ctx, prefix, logentry.PrefixEnd(prefix), nil, func(c *cursor, _ []snapshot) error {
			var previous *Version
			for c.iterator.Last(); c.iterator.Valid(); c.iterator.Prev() {
				version, err := c.readVersion()
				if err == nil && isArchived(state, version) {
					if !version.FromImage || previous == nil || !previous.hasValueOf(version) {
						err = emit(version)
					}
					previous = version
				}
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// FindNewestValue returns the newest version of a row that is not a deletion, or nil.
func (r *Reader) FindNewestValue(ctx context.Context, key []byte) (newest *Version, err error) {
	for version, err := range r.ScanKeyHistory(ctx, key) {
		if err != nil || !version.Deleted {
			return version, err
		}
	}
	return newest, nil
}

// FindMarker returns the newest marker of an ID, even if the sweep has removed it, or an empty one.
func (r *Reader) FindMarker(ctx context.Context, id token.ID) (*logentry.TokenMarkerRow, error) {
	marker := new(logentry.TokenMarkerRow)
	version, err := r.FindNewestValue(ctx, logentry.IDKey(logentry.KindTokenMarker, id))
	if version != nil {
		err = marker.UnmarshalVT(version.Value)
	}
	return marker, err
}
