package history

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
)

// ReadRowsInKeyOrder is ReadAllRows in the order of the row keys, which a store needs to build its tables. It scans
// the account index once for each restorable kind, and holds the revocations by name and the deleted accounts of one
// shard in memory, because the index orders those by key length. It adds the rows of the request IDs that a caller may
// still repeat, and takes those of a damaged segment from fallbacks.
func (s *Shard) ReadRowsInKeyOrder(ctx context.Context, sequence uint64, fallbacks ...EntryReader) RowBatches {
	return s.loadRows(ctx, NewScan(func(emit func(*Version) error) error {
		for kind := range logentry.Kind(math.MaxUint8) {
			var err error
			switch {
			case kind.IsRestorable():
				err = s.scanRestorableKind(ctx, kind, sequence, emit)
			case kind == logentry.KindRequest:
				err = s.scanRecentRequests(ctx, sequence, fallbacks, emit)
			case IsIndexed(kind):
				err = s.scanOtherKind(ctx, kind, sequence, emit)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}))
}

func (s *Shard) scanRestorableKind(ctx context.Context, kind logentry.Kind, sequence uint64, emit func(*Version) error) error {
	start, end := s.encodeNameBounds(tableAccountVersions, NameRange{})
	return s.scanRows(ctx, keyRange{start: start, end: end}, []uint64{sequence}, func(c *cursor, snapshots []snapshot) error {
		if key, _ := decodeRowPrefix(c.row); logentry.KindOf(key) != kind {
			return nil
		}
		version, err := c.readSnapshot(snapshots[0])
		if version == nil || err != nil {
			return err
		}
		return emit(version)
	})
}

func (s *Shard) scanOtherKind(ctx context.Context, kind logentry.Kind, sequence uint64, emit func(*Version) error) error {
	start := append(appendTablePrefix(nil, s.number, tableOtherVersions), byte(kind))
	hasFixedLength := kind == logentry.KindTokenRevocation || kind == logentry.KindTokenMarker || kind == logentry.KindAlias || kind == logentry.KindSecretID
	var unsorted []*Version
	for version, err := range s.scanVersions(ctx, keyRange{start: start, end: logentry.PrefixEnd(start)}, sequence) {
		if err == nil && hasFixedLength {
			err = emit(version)
		} else if err == nil {
			unsorted = append(unsorted, version)
		}
		if err != nil {
			return err
		}
	}
	slices.SortFunc(unsorted, func(left, right *Version) int { return bytes.Compare(left.Key, right.Key) })
	for _, version := range unsorted {
		if err := emit(version); err != nil {
			return err
		}
	}
	return nil
}
