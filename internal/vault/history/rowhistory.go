package history

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// maxHistoryWindowBytes bounds the versions that ScanKeyHistoryForward holds in memory.
	maxHistoryWindowBytes = 1 << 20
	// versionOverhead is about the size of a Version.
	versionOverhead = 256
)

// RowHistory is the result of ScanKeyHistory for one row.
type RowHistory struct {
	// Position orders the rows of one scan. A later scan can continue after it, on any copy.
	Position []byte
	Key      []byte
	// Versions is newest first, and may be empty. It can be read once, before the scan continues.
	Versions iter.Seq2[*Version, error]
}

// SelectHistorySince returns a reader whose histories of rows start at the last image before commitTime, as if everything
// earlier had expired. Their cost then does not grow with the retention. It returns r if there is no such image, or the
// history has a gap, across which an earlier version can return.
func (r *Reader) SelectHistorySince(commitTime int64) *Reader {
	state := r.GetState()
	for _, image := range slices.Backward(state.GetImages()) {
		if position := image.GetPosition(); len(state.GetExtents()) == 1 && image.GetChecked() && position.GetCommitTime() < commitTime {
			return &Reader{shardContext: r.shardContext, chain: r.chain, segments: r.segments, recent: r.recent, firstSequence: position.GetSequence()}
		}
	}
	return r
}

// isInHistory is isArchived from firstSequence on.
func (r *Reader) isInHistory(state *vaultpb.ShardState, version *Version) bool {
	return version.Sequence >= r.firstSequence && isArchived(state, version)
}

// ScanKindHistories yields the rows of an indexed kind that is not restorable, after a position that may be empty.
func (r *Reader) ScanKindHistories(ctx context.Context, kind logentry.Kind, after []byte) iter.Seq2[RowHistory, error] {
	start := append(appendTablePrefix(nil, r.number, tableOtherVersions), byte(kind))
	return r.scanHistories(ctx, start, logentry.PrefixEnd(start), after)
}

// WriteInterval scans the writes of an interval of commit times, and reads only its index files. Each scan yields at least the rows
// that entries of those times wrote, and of their histories at least those writes.
type WriteInterval struct {
	reader    *Reader
	sequences sequenceRange
}

// SelectWrites returns the interval of the archived entries with commit times in [start, end].
func (r *Reader) SelectWrites(ctx context.Context, start, end int64) (WriteInterval, error) {
	ranges, err := r.findEntryRanges(ctx, r.GetState(), start, end)
	if len(ranges) == 0 {
		return WriteInterval{r, noSequences}, err
	}
	return WriteInterval{r, sequenceRange{ranges[0].first, ranges[len(ranges)-1].last}}, nil
}

// ScanKind is Reader.ScanKindHistories for the interval.
func (w WriteInterval) ScanKind(ctx context.Context, kind logentry.Kind, after []byte) iter.Seq2[RowHistory, error] {
	prefix := append(appendTablePrefix(nil, w.reader.number, tableOtherVersions), byte(kind))
	return w.scanRows(ctx, keyRange{start: prefix, end: logentry.PrefixEnd(prefix)}, after)
}

// ScanRecords is Reader.ScanRecordHistories for the interval.
func (w WriteInterval) ScanRecords(ctx context.Context, names NameRange, after []byte) iter.Seq2[RowHistory, error] {
	start, end := w.reader.encodeNameBounds(tableAccountVersions, names)
	return w.scanRows(ctx, keyRange{start: start, end: end}, after)
}

func (w WriteInterval) scanRows(ctx context.Context, keys keyRange, after []byte) iter.Seq2[RowHistory, error] {
	return NewScan(func(emit func(RowHistory) error) error {
		if w.sequences == noSequences {
			return nil
		}
		return w.reader.emitHistories(ctx, keys, w.sequences, after, emit)
	})
}

// GetPosition returns the RowHistory.Position of the row with a non-empty key.
func (r *Reader) GetPosition(key []byte) []byte { return appendRowPrefix(nil, r.number, key) }

// ListKeyLengths returns, in ascending order, the lengths of the keys that ScanKindHistories yields. It reads one row of each.
func (r *Reader) ListKeyLengths(ctx context.Context, kind logentry.Kind) (lengths []int, err error) {
	for after, hasMore := []byte(nil), true; hasMore; {
		hasMore = false
		for row, err := range r.ScanKindHistories(ctx, kind, after) {
			if err != nil {
				return nil, err
			}
			lengths, after, hasMore = append(lengths, len(row.Key)), row.Position[:len(row.Position)-len(row.Key)], true
			break
		}
	}
	return lengths, nil
}

// ScanRecordHistories yields the account and token rows of names in the order of ScanState, after a position that may be empty.
func (r *Reader) ScanRecordHistories(ctx context.Context, names NameRange, after []byte) iter.Seq2[RowHistory, error] {
	start, end := r.encodeNameBounds(tableAccountVersions, names)
	return r.scanHistories(ctx, start, end, after)
}

func (r *Reader) scanHistories(ctx context.Context, start, end, after []byte) iter.Seq2[RowHistory, error] {
	return NewScan(func(emit func(RowHistory) error) error {
		return r.emitHistories(ctx, keyRange{start: start, end: end}, sequenceRange{r.firstSequence, math.MaxUint64}, after, emit)
	})
}

// emitHistories omits documents, and may omit the versions outside sequences.
func (r *Reader) emitHistories(ctx context.Context, keys keyRange, sequences sequenceRange, after []byte, emit func(RowHistory) error) error {
	if next := logentry.PrefixEnd(after); bytes.Compare(next, keys.start) > 0 {
		keys.start = next
	}
	if bytes.Compare(keys.start, keys.end) >= 0 {
		return nil
	}
	state := r.GetState()
	view, err := r.openView(ctx, state, keys, sequences)
	if err != nil {
		return err
	}
	c := &cursor{iterator: view, end: keys.end}
	defer c.close()
	return c.visitRows(ctx, nil, func(c *cursor, _ []snapshot) error {
		key, _ := decodeRowPrefix(c.row)
		if logentry.IsDocument(logentry.KindOf(key)) {
			return nil
		}
		versions := NewScan(func(emit func(*Version) error) error { return r.readHistory(c, state, emit) })
		return emit(RowHistory{Position: bytes.Clone(c.row), Key: key, Versions: versions})
	})
}

// ScanKeyHistoryForward is ScanKeyHistory, oldest first. The index can be read only newest first, so it reads a history that
// exceeds maxHistoryWindowBytes twice: once to divide it into windows, and then window by window.
func (r *Reader) ScanKeyHistoryForward(ctx context.Context, key []byte) iter.Seq2[*Version, error] {
	return NewScan(func(emit func(*Version) error) error {
		state := r.GetState()
		versions, starts, err := r.readOldestWindow(ctx, state, key, 0, math.MaxUint64)
		var previous *Version
		for err == nil {
			for _, version := range slices.Backward(versions) {
				if !version.FromImage || previous == nil || !previous.hasValueOf(version) {
					err = emit(version)
				}
				if previous, err = version, cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
			}
			if len(starts) < 2 {
				break
			}
			// A backfill may have added versions to the index, but not to state, so this is still one window.
			versions, _, err = r.readOldestWindow(ctx, state, key, starts[len(starts)-2], starts[len(starts)-1])
			starts = starts[:len(starts)-1]
		}
		return err
	})
}

// readOldestWindow divides the archived versions with stamps in [start, end) into windows. It returns the versions of
// the last one, newest first, and the first stamp of each.
func (r *Reader) readOldestWindow(ctx context.Context, state *vaultpb.ShardState, key []byte, start, end stamp) (
	versions []*Version, starts []stamp, err error,
) {
	err = r.scanRows(ctx, r.selectRow(key), nil, func(c *cursor, _ []snapshot) error {
		byteCount := maxHistoryWindowBytes
		for c.advanceTo(start); ; c.step() {
			current, inRow := c.getStamp()
			if !inRow || current >= end {
				return nil
			}
			version, err := c.readVersion()
			if err != nil {
				return err
			} else if !r.isInHistory(state, version) {
				continue
			}
			if byteCount >= maxHistoryWindowBytes {
				versions, starts, byteCount = nil, append(starts, current), 0
			}
			versions, byteCount = append(versions, version), byteCount+versionOverhead+len(version.Key)+len(version.Value)
		}
	})
	return versions, starts, err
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
