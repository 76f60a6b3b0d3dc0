package statedb

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/store/storepb"
)

// View reads one shard as it was when the view was opened. It implements registry.Reader, and is not
// safe for concurrent use.
//
// It is built on an iterator and not on a pebble.Snapshot, because installing or removing a shard
// excises rows from open snapshots but not from open iterators.
type View struct {
	db       *DB
	shard    uint32
	iterator *pebble.Iterator
	// markers is nil until a marker is read. A request alternates between markers and other rows, which are in other
	// files, and an iterator keeps one file of each level open.
	markers *pebble.Iterator
	key     []byte
}

// NewView opens a view. It pins memtables and files until Close.
func (db *DB) NewView(shard uint32) (*View, error) {
	// Most look-ups of the write path are for absent rows, which the last level's filters answer too.
	return db.openView(shard, &pebble.IterOptions{UseL6Filters: true})
}

func (db *DB) openView(shard uint32, options *pebble.IterOptions) (*View, error) {
	span := getShardSpan(shard)
	options.LowerBound, options.UpperBound = span.Start, span.End
	iterator, err := db.pebble.NewIter(options)
	if err != nil {
		return nil, fmt.Errorf("open view: shard=%d: %w", shard, err)
	}
	return &View{db: db, shard: shard, iterator: iterator}, nil
}

// Close releases the view.
func (v *View) Close() {
	// The iterator's Close only repeats an error that Get has already returned.
	_ = v.iterator.Close()
	if v.markers != nil {
		_ = v.markers.Close()
	}
}

// ReadAppliedState returns the state that the rows belong to, or an error that wraps ErrShardNotFound.
func (v *View) ReadAppliedState() (*storepb.AppliedState, error) {
	encoded, found, err := v.Get(appliedStateKey)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("read applied state: shard=%d: %w", v.shard, ErrShardNotFound)
	}
	applied := new(storepb.AppliedState)
	if err := applied.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode applied state: shard=%d: %w", v.shard, err)
	}
	return applied, nil
}

// Get returns a copy of a row's value.
func (v *View) Get(key []byte) (value []byte, found bool, err error) {
	iterator, err := v.selectIterator(key)
	if err != nil {
		return nil, false, fmt.Errorf("read row: shard=%d: %w", v.shard, err)
	}
	v.key = appendKey(v.key[:0], v.shard, key)
	// With Pebble's default comparer a prefix is a whole key, so this matches only the key itself.
	if found = iterator.SeekPrefixGE(v.key); found {
		value, err = iterator.ValueAndErr()
	} else {
		err = iterator.Error()
	}
	if err != nil {
		return nil, false, v.db.failIfUnreadable(fmt.Errorf("read row: shard=%d: %w", v.shard, err))
	}
	return bytes.Clone(value), found, nil
}

func (v *View) selectIterator(key []byte) (iterator *pebble.Iterator, err error) {
	if len(key) == 0 || logentry.KindOf(key) != logentry.KindTokenMarker {
		return v.iterator, nil
	}
	if v.markers == nil {
		v.markers, err = v.iterator.Clone(pebble.CloneOptions{})
	}
	return v.markers, err
}

// Scan visits the rows in [start, end) in key order until visit returns false. An empty bound is
// unbounded. visit may call Get and Scan, and its arguments are valid only during the call.
func (v *View) Scan(start, end []byte, visit func(key, value []byte) (more bool)) error {
	if len(end) > 0 && bytes.Compare(start, end) >= 0 {
		return nil
	}
	if bytes.Compare(start, appliedStateKey) <= 0 {
		start = append(bytes.Clone(appliedStateKey), 0)
	}
	options := &pebble.IterOptions{LowerBound: appendKey(nil, v.shard, start), UpperBound: getShardSpan(v.shard).End}
	if len(end) > 0 {
		options.UpperBound = appendKey(nil, v.shard, end)
	}
	iterator, err := v.iterator.Clone(pebble.CloneOptions{IterOptions: options})
	if err != nil {
		return fmt.Errorf("scan rows: shard=%d: %w", v.shard, err)
	}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key()[shardPrefixSize:], value) {
			break
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return v.db.failIfUnreadable(fmt.Errorf("scan rows: shard=%d: %w", v.shard, err))
	}
	return nil
}
