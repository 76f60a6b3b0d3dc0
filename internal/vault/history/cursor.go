package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/indexfile"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// maxStepsBeforeSeek is the number of Next calls that cost about as much as one seek.
	maxStepsBeforeSeek = 8
	// cancellationInterval is the number of rows between two checks of the context.
	cancellationInterval = 1024
)

// errStopped ends a scan whose consumer has stopped.
var errStopped = errors.New("scan stopped")

// snapshot selects one state: the versions in [base, sequence].
type snapshot struct {
	base, sequence uint64
	// imageID is the ID of the image at base.
	imageID uint64
	// extent holds sequence.
	extent *vaultpb.Extent
}

// cursor moves forward over rows, and within a row from the newest version to the oldest.
type cursor struct {
	iterator *indexView
	// end is the upper bound of iterator.
	end []byte
	// row is the prefix of the current row's keys.
	row       []byte
	seekKey   []byte
	bytesRead int64
	// writes is nil until skipUnwrittenRows needs it.
	writes *indexfile.MergingIterator
	// unwrittenRowCount counts the rows since the last one that was written between the snapshots.
	unwrittenRowCount int
}

func (r *Reader) selectRow(rowKey []byte) keyRange {
	prefix := appendRowPrefix(nil, r.number, rowKey)
	return keyRange{start: prefix, end: logentry.PrefixEnd(prefix), isRow: true}
}

// scanRows calls visit at the first version of each row in keys. The rows are those of one instant, at which the states at
// sequences were all restorable. If there are any, it may omit the versions that are in none of them and not between them.
func (r *Reader) scanRows(ctx context.Context, keys keyRange, sequences []uint64, visit func(*cursor, []snapshot) error) error {
	// The index runs ahead of the state when entries are added and behind it when they expire, so the state is
	// read on both sides of the iterator's creation.
	before := r.GetState()
	snapshots, needed := make([]snapshot, len(sequences)), noSequences
	for index, sequence := range sequences {
		base, err := findBase(before, sequence)
		if err != nil {
			return fmt.Errorf("%w: shard=%d sequence=%d", ErrNotCovered, r.number, sequence)
		}
		snapshots[index] = snapshot{base: base.GetPosition().GetSequence(), sequence: sequence, imageID: base.GetId(), extent: findExtent(before, sequence)}
		needed.extendTo(snapshots[index].base, sequence)
	}
	if len(sequences) == 0 {
		needed = sequenceRange{r.firstSequence, math.MaxUint64}
	}
	iterator, err := r.openView(ctx, before, keys, needed)
	if err != nil {
		return err
	}
	c := &cursor{iterator: iterator, end: keys.end}
	defer c.close()
	if len(sequences) > 0 && needed.first < getExpiryBoundary(r.GetState()).GetSequence() {
		return fmt.Errorf("%w: shard=%d sequence=%d", ErrNotCovered, r.number, sequences[0])
	}
	return c.visitRows(ctx, snapshots, visit)
}

func (c *cursor) close() {
	c.iterator.index.bytesRead.Add(c.bytesRead)
	if _ = c.iterator.Close(); c.writes != nil {
		_ = c.writes.Close()
	}
}

// continueScan records the progress of a scan, and reports whether ctx has not ended.
func continueScan(ctx context.Context) bool {
	watchdog.RecordProgress(ctx)
	return ctx.Err() == nil
}

func (c *cursor) visitRows(ctx context.Context, snapshots []snapshot, visit func(*cursor, []snapshot) error) error {
	iterator := c.iterator
	for rowCount := 0; iterator.Valid(); rowCount++ {
		key := iterator.Key()
		if len(key) <= tablePrefixSize+stampSize {
			return fmt.Errorf("%w: index key=%x is not a version", segment.ErrCorrupt, key)
		}
		if rowCount%cancellationInterval == 0 && !continueScan(ctx) {
			return ctx.Err()
		}
		c.row, c.bytesRead = append(c.row[:0], key[:len(key)-stampSize]...), c.bytesRead+int64(len(key))
		if err := visit(c, snapshots); err != nil {
			return err
		}
		// No version has this stamp, because no entry has sequence 0.
		if c.advanceTo(math.MaxUint64); c.unwrittenRowCount >= maxUnwrittenRows && iterator.Valid() {
			if err := c.skipUnwrittenRows(ctx, snapshots[0], snapshots[1]); err != nil {
				return err
			}
		}
	}
	return iterator.Error()
}

// getStamp returns the stamp of the current version, or false if the cursor has left the row.
func (c *cursor) getStamp() (stamp, bool) {
	if !c.iterator.Valid() {
		return 0, false
	}
	key := c.iterator.Key()
	if len(key) != len(c.row)+stampSize || !bytes.HasPrefix(key, c.row) {
		return 0, false
	}
	return stamp(binary.BigEndian.Uint64(key[len(c.row):])), true
}

func (c *cursor) step() {
	c.bytesRead += int64(len(c.row) + stampSize)
	c.iterator.Next()
}

// advanceTo skips the row's versions that are newer than target.
func (c *cursor) advanceTo(target stamp) {
	for stepCount := 0; ; stepCount++ {
		if current, inRow := c.getStamp(); !inRow || current >= target {
			return
		}
		if stepCount == maxStepsBeforeSeek {
			c.seekKey = binary.BigEndian.AppendUint64(append(c.seekKey[:0], c.row...), uint64(target))
			c.iterator.SeekGE(c.seekKey)
			return
		}
		c.step()
	}
}

// advanceToSnapshot reports whether the row has a version in the snapshot, and stops on it. Only the base
// image counts: another one may be incomplete.
func (c *cursor) advanceToSnapshot(at snapshot) bool {
	for c.advanceTo(stampImage(at.sequence)); ; c.step() {
		current, inRow := c.getStamp()
		if !inRow || current > stampImage(at.base) {
			return false
		}
		if !current.isImage() || current.getSequence() == at.base && c.isFromImage(at.imageID) {
			return true
		}
	}
}

// isFromImage tells the current version from one that an incomplete or discarded image left at the same sequence:
// an image's ID is allocated before those of its segments. A malformed value passes, so that reading it fails.
func (c *cursor) isFromImage(imageID uint64) bool {
	value := c.iterator.Value()
	return len(value) < locationSize || binary.BigEndian.Uint64(value) > imageID
}

// readSnapshot returns the row's value in the snapshot, or nil if the row is absent there.
func (c *cursor) readSnapshot(at snapshot) (*Version, error) {
	var version *Version
	var err error
	if c.advanceToSnapshot(at) {
		if version, err = c.readVersion(); err != nil || version.Deleted {
			version = nil
		}
	}
	return version, errors.Join(err, c.iterator.Error())
}

func (c *cursor) readVersion() (*Version, error) {
	var record vaultpb.VersionRecord
	at, err := c.iterator.openRecord(&record)
	if err != nil {
		return nil, err
	}
	current, _ := c.getStamp()
	version := &Version{
		Sequence: current.getSequence(), FromImage: current.isImage(), Deleted: record.GetDeleted(),
		CommitTime: record.GetCommitTime(), ReceiptTime: record.GetCommitTime() + record.GetReceiptDelay(),
		Principal: record.GetPrincipal(), Operation: record.GetOperation(),
		Value: record.GetValue(), Size: len(record.GetValue()) + int(record.GetDocumentSize()),
		document: location{at.segmentID, record.GetDocumentOffset()},
	}
	copy(version.documentDigest[:], record.GetDocumentDigest())
	version.Key, version.Name = decodeRowPrefix(c.row)
	return version, nil
}
