package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// maxPassBatchSize is the number of manifests between two updates of a passCursor.
const maxPassBatchSize = 64

// passCursor is the last manifest that a pass over a shard's objects has completed. The local index stores it.
//
// Locks and holds belong to an object's version, and copies of the objects lack them. So a stored cursor counts only with
// the same Options.StoreLocation, and while its manifest has the same version.
type passCursor struct {
	shardContext
	key []byte
	// goal identifies what the pass sets.
	goal, last uint64
}

// loadPassCursor returns a cursor at zero if the stored one is of another goal, or of other objects.
func (c shardContext) loadPassCursor(ctx context.Context, counter, goal uint64) (*passCursor, error) {
	cursor := &passCursor{shardContext: c, key: encodeNumberKey(c.number, tableCounters, counter), goal: goal}
	stored, err := c.archive.index.get(cursor.key)
	if last, _ := binary.Uvarint(stored); last > 0 {
		var expected []byte
		if expected, err = cursor.encodeValue(ctx, last); err == nil && bytes.Equal(stored, expected) {
			cursor.last = last
		}
	}
	return cursor, ignoreDamage(err)
}

func (p *passCursor) encodeValue(ctx context.Context, last uint64) ([]byte, error) {
	manifest, _, err := p.options.Store.Stat(ctx, p.options.locateManifestObject(p.number, last))
	return fmt.Appendf(binary.AppendUvarint(nil, last), "%d %q %q", p.goal, p.options.StoreLocation, manifest.Version), err
}

// advanceTo leaves the cursor where it is if manifest last is missing.
func (p *passCursor) advanceTo(ctx context.Context, last uint64) error {
	if last <= p.last {
		return nil
	}
	value, err := p.encodeValue(ctx, last)
	if err != nil {
		return ignoreDamage(err)
	}
	p.last = last
	return p.archive.index.database.Set(p.key, value, pebble.NoSync)
}

// deleteDurably removes the stored cursor, whatever its goal.
func (p *passCursor) deleteDurably() error {
	if err := p.archive.index.database.Delete(p.key, pebble.NoSync); err != nil {
		return err
	}
	return cmp.Or(p.archive.index.flushIfWritable(), p.archive.index.checkWritable())
}
