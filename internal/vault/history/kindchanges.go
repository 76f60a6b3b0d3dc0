package history

import (
	"context"
	"iter"

	"github.com/tessaly/registry/internal/logentry"
)

// ScanKindChanges is ScanChanges for all rows of an indexed kind that is not restorable, such as a kind of
// revocation. The rows are ordered by key length, then by key, and have no Name.
func (s *Shard) ScanKindChanges(ctx context.Context, kind logentry.Kind, from, to uint64) iter.Seq2[*Change, error] {
	start := append(appendTablePrefix(nil, s.number, tableOtherVersions), byte(kind))
	return NewScan(func(emit func(*Change) error) error {
		return s.scanRows(ctx, start, logentry.PrefixEnd(start), []uint64{from, to}, func(c *cursor, snapshots []snapshot) error {
			change, changed, err := readChange(c, snapshots[0], snapshots[1])
			if err != nil || !changed {
				return err
			}
			return emit(change)
		})
	})
}
