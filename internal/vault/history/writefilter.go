package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// sequenceProperty is, for each table and block of the index, the interval of the entries that wrote its versions.
	sequenceProperty = "tessaly.sequence"
	// maxUnwrittenRows is the run of unwritten rows after which a scan looks for the next written one. Where most
	// rows were written, it therefore reads the index only once.
	maxUnwrittenRows = 16
)

func newSequenceCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(sequenceProperty, sequenceMapper{}, nil)
}

type sequenceMapper struct{}

func (sequenceMapper) MapPointKey(key pebble.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if sequence := decodeWriteSequence(key.UserKey); sequence > 0 {
		return sstable.BlockInterval{Lower: sequence, Upper: sequence + 1}, nil
	}
	return sstable.BlockInterval{}, nil
}

func (sequenceMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// decodeWriteSequence returns the entry that wrote the version with an index key, or zero for any other key. An image
// has a version of every row, which is no write.
func decodeWriteSequence(key []byte) uint64 {
	if len(key) <= tablePrefixSize+stampSize || key[tablePrefixSize-1] >= tableFrames {
		return 0
	}
	if at := stamp(binary.BigEndian.Uint64(key[len(key)-stampSize:])); !at.isImage() {
		return at.getSequence()
	}
	return 0
}

// recordRow lets a scan of two snapshots skip the rows that no entry between them wrote. Across a gap it skips
// nothing, because there a row can differ without a known write.
func (c *cursor) recordRow(isWritten bool, from, to snapshot) {
	if c.unwrittenRowCount++; isWritten || from.extent != to.extent {
		c.unwrittenRowCount = 0
	}
}

// skipUnwrittenRows moves from the start of a row to the start of the next one that an entry between the snapshots
// wrote. The iterator that finds it omits the tables and blocks without such a write, so it sees only some versions of
// a row, and may see deleted ones. It is therefore used only as a hint.
func (c *cursor) skipUnwrittenRows(ctx context.Context, from, to snapshot) error {
	if c.unwrittenRowCount = 0; c.writes == nil {
		filter := sstable.NewBlockIntervalFilter(sequenceProperty, from.sequence+1, to.sequence+1, nil)
		local, err := c.iterator.local.Clone(pebble.CloneOptions{
			IterOptions: &pebble.IterOptions{UpperBound: c.end, PointKeyFilters: []pebble.BlockPropertyFilter{filter}},
		})
		if err != nil {
			return err
		}
		files := slices.DeleteFunc(slices.Clone(c.iterator.files), func(file *intervalFile) bool {
			return !file.entries.overlaps(sequenceRange{from.sequence + 1, to.sequence})
		})
		c.writes = c.iterator.mergeSources(ctx, files, local, keyRange{start: c.iterator.Key(), end: c.end})
	}
	for keyCount, valid := 1, c.writes.SeekGE(c.iterator.Key()); valid; keyCount, valid = keyCount+1, c.writes.Next() {
		key := c.writes.Key()
		c.bytesRead += int64(len(key))
		if sequence := decodeWriteSequence(key); from.sequence < sequence && sequence <= to.sequence {
			c.iterator.SeekGE(key[:len(key)-stampSize])
			return nil
		}
		if keyCount%cancellationInterval == 0 && !continueScan(ctx) {
			break
		}
	}
	c.iterator.SeekGE(c.end)
	return cmp.Or(c.writes.Error(), ctx.Err())
}
