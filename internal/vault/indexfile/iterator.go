package indexfile

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"
)

const (
	// MaxParallelReads is the number of files that one query reads at once.
	MaxParallelReads = 32
	// maxSerialSeeks is the number of sources up to which goroutines cost a cached query more than they save an uncached one.
	maxSerialSeeks = 4
)

// Iterator moves forward over records in key order. A *pebble.Iterator is one. Keys and values are valid until it moves.
type Iterator interface {
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	Value() []byte
	Error() error
	Close() error
}

// NewIterator returns the records below end, without those for whose value isHidden, which may be nil, holds. The first seek opens the table.
func (f *File) NewIterator(ctx context.Context, end []byte, isHidden func(value []byte) bool) Iterator {
	return &fileIterator{ctx: ctx, file: f, end: end, isHidden: isHidden}
}

type fileIterator struct {
	ctx             context.Context
	file            *File
	isHidden        func(value []byte) bool
	inner           sstable.Iterator
	end, key, value []byte
	err             error
}

func (i *fileIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.end) >= 0 {
		return false
	}
	if i.inner == nil && i.err == nil {
		var table *sstable.Reader
		if table, i.err = i.file.openTable(i.ctx); i.err == nil {
			i.inner, i.err = table.NewPointIter(i.ctx, sstable.IterOptions{Upper: i.end})
		}
	}
	if i.err != nil {
		return false
	}
	found := i.inner.SeekGE(key, 0)
	if found == nil {
		i.err = i.inner.Error()
		return false
	}
	return i.acceptRecord(found.K.UserKey, found.InPlaceValue()) || i.Next()
}

func (i *fileIterator) Next() bool {
	for found := i.inner.Next(); found != nil; found = i.inner.Next() {
		if i.acceptRecord(found.K.UserKey, found.InPlaceValue()) {
			return true
		}
	}
	i.err = i.inner.Error()
	return false
}

func (i *fileIterator) acceptRecord(key, value []byte) bool {
	i.key, i.value = key, value
	return i.isHidden == nil || !i.isHidden(value)
}

func (i *fileIterator) Key() []byte   { return i.key }
func (i *fileIterator) Value() []byte { return i.value }

func (i *fileIterator) Error() error {
	if i.err == nil {
		return nil
	} else if err := i.ctx.Err(); err != nil {
		return err
	}
	i.file.HasFailedRead.Store(true)
	return fmt.Errorf("%w: object=%s (if it is damaged, it is being rebuilt): %s", ErrUnavailable, i.file.Object.Name, i.err.Error())
}

func (i *fileIterator) Close() error {
	if i.inner != nil {
		_ = i.inner.Close() // It repeats the error of the last move.
	}
	return nil
}

// MergingIterator is the union of several iterators. Of equal keys it has the one of the earliest source. It never
// moves backward, and the first error of a source ends it.
type MergingIterator struct {
	sources []Iterator
	heap    sourceHeap
	lastKey []byte
	err     error
}

type positionedSource struct {
	key   []byte
	index int
}

type sourceHeap []positionedSource

func (h *sourceHeap) Len() int             { return len(*h) }
func (h *sourceHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *sourceHeap) Push(source any)      { *h = append(*h, source.(positionedSource)) }

func (h *sourceHeap) Less(left, right int) bool {
	return cmp.Or(bytes.Compare((*h)[left].key, (*h)[right].key), (*h)[left].index-(*h)[right].index) < 0
}

func (h *sourceHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// Merge takes ownership of sources, and returns an iterator at the first key at or above start.
func Merge(sources []Iterator, start []byte) *MergingIterator {
	m := &MergingIterator{sources: sources, heap: make(sourceHeap, len(sources))}
	seekSource := func(index int) error {
		if sources[index].SeekGE(start) {
			m.heap[index] = positionedSource{sources[index].Key(), index}
		}
		return sources[index].Error()
	}
	if len(sources) <= maxSerialSeeks {
		for index := range sources {
			m.err = cmp.Or(m.err, seekSource(index))
		}
	} else {
		var group errgroup.Group
		group.SetLimit(MaxParallelReads)
		for index := range sources {
			group.Go(func() error { return seekSource(index) })
		}
		m.err = group.Wait()
	}
	m.heap = slices.DeleteFunc(m.heap, func(source positionedSource) bool { return source.key == nil })
	heap.Init(&m.heap)
	return m
}

// Valid reports whether the iterator is at a record.
func (m *MergingIterator) Valid() bool { return m.err == nil && len(m.heap) > 0 }

// SeekGE moves only the sources that are below key.
func (m *MergingIterator) SeekGE(key []byte) bool {
	for m.Valid() && bytes.Compare(m.Key(), key) < 0 {
		m.reorderSources(m.GetSource().SeekGE(key))
	}
	return m.Valid()
}

// Next implements Iterator.
func (m *MergingIterator) Next() bool {
	if m.Valid() {
		m.lastKey = append(m.lastKey[:0], m.Key()...)
	}
	for m.Valid() && bytes.Equal(m.Key(), m.lastKey) {
		m.reorderSources(m.GetSource().Next())
	}
	return m.Valid()
}

// reorderSources takes the result of moving the current source.
func (m *MergingIterator) reorderSources(isValid bool) {
	if isValid {
		m.heap[0].key = m.GetSource().Key()
		heap.Fix(&m.heap, 0)
	} else {
		m.err = m.GetSource().Error()
		heap.Pop(&m.heap)
	}
}

// GetSource returns the iterator that has the current record.
func (m *MergingIterator) GetSource() Iterator { return m.sources[m.heap[0].index] }

// Key implements Iterator.
func (m *MergingIterator) Key() []byte { return m.heap[0].key }

// Value implements Iterator.
func (m *MergingIterator) Value() []byte { return m.GetSource().Value() }

// Error implements Iterator.
func (m *MergingIterator) Error() error { return m.err }

// Close closes the sources.
func (m *MergingIterator) Close() (err error) {
	for _, source := range m.sources {
		err = errors.Join(err, source.Close())
	}
	return err
}
