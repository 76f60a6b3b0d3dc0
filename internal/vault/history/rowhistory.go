package history

import (
	"bytes"
	"context"
	"iter"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// RowHistory is the result of ScanKeyHistory for one row.
type RowHistory struct {
	// Position orders the rows of one scan. A later scan can continue after it, on any copy.
	Position []byte
	// Versions is newest first, and not empty.
	Versions []*Version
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
			if key, _ := decodeRowPrefix(c.row); logentry.IsDocument(logentry.KindOf(key)) {
				return nil
			}
			row := RowHistory{Position: bytes.Clone(c.row)}
			err := c.readHistory(state, func(version *Version) error {
				row.Versions = append(row.Versions, version)
				return nil
			})
			if err != nil || len(row.Versions) == 0 {
				return err
			}
			return emit(row)
		})
	})
}

// FindMarker returns the newest marker of an ID, even if the sweep has removed it, or an empty one.
func (r *Reader) FindMarker(ctx context.Context, id token.ID) (*logentry.TokenMarkerRow, error) {
	marker := new(logentry.TokenMarkerRow)
	for version, err := range r.ScanKeyHistory(ctx, logentry.IDKey(logentry.KindTokenMarker, id)) {
		if err != nil {
			return nil, err
		} else if !version.Deleted {
			return marker, marker.UnmarshalVT(version.Value)
		}
	}
	return marker, nil
}
