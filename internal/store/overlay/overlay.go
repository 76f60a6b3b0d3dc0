// Package overlay lets a shard leader read its proposed but unapplied entries on top of the applied rows.
package overlay

import (
	"math"
	"unsafe"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

// The map of rows is rebuilt once it has fallen to a shrinkFactor-th of a size above minShrunkRowCount.
const (
	shrinkFactor      = 8
	minShrunkRowCount = 8192
)

// largeFilterDivisor gives a bucket of request rows 14 bits per row at the standard load, at which 1% of the absent ones are read.
const largeFilterDivisor = 4

// maxCachedMutationCount is the size of the largest entry whose token rows are cached.
const maxCachedMutationCount = 8

// Overlay holds consecutive in-flight entries. The zero value is empty. It is not safe for concurrent use.
type Overlay struct {
	// CacheBytes is the size of the applied rows that readers cache. The filters take three quarters as much. It must not change after NewReader.
	CacheBytes int

	entries   []sizedEntry
	byteCount int
	// rows holds the newest in-flight put or delete of each key.
	rows map[string]*logentry.Mutation
	// peakRowCount is the largest size of rows since it was created.
	peakRowCount int
	// cache saves reads of the base. It agrees with every base for the keys that are not in rows.
	cache *rowCache
	// filters saves reads of absent rows, with the same guarantee. It is nil until NewReader.
	filters *absenceFilters
}

type sizedEntry struct {
	entry     *logentry.Entry
	byteCount int
}

// ByteCount returns the sum of the sizes given to Add for the entries that are still held.
func (o *Overlay) ByteCount() int { return o.byteCount }

// Add makes an entry visible. The entry must not change afterwards.
func (o *Overlay) Add(entry *logentry.Entry, byteCount int) {
	if o.rows == nil {
		o.rows = make(map[string]*logentry.Mutation, len(entry.GetMutations()))
	}
	o.entries = append(o.entries, sizedEntry{entry, byteCount})
	o.byteCount += byteCount
	for _, mutation := range entry.GetMutations() {
		if mutation.GetType() != logentry.MutationType_MUTATION_TYPE_DELETE_RANGE {
			// The key does not change, and assigning to an existing key also replaces the map's copy of it.
			o.rows[unsafe.String(unsafe.SliceData(mutation.GetKey()), len(mutation.GetKey()))] = mutation
		}
	}
	o.peakRowCount = max(o.peakRowCount, len(o.rows))
}

// VisitEntries visits the entries that are still held, in order.
func (o *Overlay) VisitEntries(visit func(*logentry.Entry)) {
	for _, held := range o.entries {
		visit(held.entry)
	}
}

// RemoveApplied drops the entries through sequence. Every base passed to NewReader afterwards must
// contain them.
func (o *Overlay) RemoveApplied(sequence uint64) {
	for len(o.entries) > 0 && o.entries[0].entry.GetSequence() <= sequence {
		for _, mutation := range o.entries[0].entry.GetMutations() {
			if o.rows[string(mutation.GetKey())] == mutation {
				delete(o.rows, string(mutation.GetKey()))
			}
			o.updateCache(mutation, len(o.entries[0].entry.GetMutations()) > maxCachedMutationCount)
		}
		o.byteCount -= o.entries[0].byteCount
		o.entries[0] = sizedEntry{}
		o.entries = o.entries[1:]
	}
	// A map never shrinks, and one that a bulk load has grown does not fit the CPU cache.
	if o.peakRowCount > max(shrinkFactor*len(o.rows), minShrunkRowCount) {
		o.DiscardAfter(math.MaxUint64)
	}
}

func (o *Overlay) updateCache(applied *logentry.Mutation, isBulk bool) {
	key := applied.GetKey()
	if o.cache != nil {
		o.cache.applyMutation(applied, isBulk)
	}
	if filter := o.filters.selectFilter(key); filter != nil {
		filter.addRow(key)
	}
}

// DiscardAfter drops the entries above sequence, which never entered the log.
func (o *Overlay) DiscardAfter(sequence uint64) {
	entries := o.entries
	*o = Overlay{CacheBytes: o.CacheBytes, cache: o.cache, filters: o.filters}
	for _, held := range entries {
		if held.entry.GetSequence() <= sequence {
			o.Add(held.entry, held.byteCount)
		}
	}
}

// NewReader returns a reader whose Get sees the overlay's puts and deletes, including later ones, on top
// of base, which may already contain any prefix of the entries. As registry.Reader permits, Scan and
// range deletions reflect base only. Only the overlay's entries may change the rows from one base to the next.
func (o *Overlay) NewReader(base registry.Reader) registry.Reader {
	if o.cache == nil {
		o.cache, o.filters = newRowCache(o.CacheBytes), &absenceFilters{largeFilterBytes: o.CacheBytes / largeFilterDivisor}
	}
	return reader{base, o}
}

type reader struct {
	registry.Reader
	overlay *Overlay
}

func (r reader) Get(key []byte) (value []byte, found bool, err error) {
	if row, isInFlight := r.overlay.rows[string(key)]; isInFlight {
		return row.GetValue(), row.GetType() == logentry.MutationType_MUTATION_TYPE_PUT, nil
	}
	filter := r.overlay.filters.selectFilter(key)
	if filter != nil && filter.excludes(key) {
		return nil, false, nil
	}
	if value, found, err = r.getAppliedRow(key); filter != nil && !found && err == nil {
		err = filter.observeAbsence(r.Reader, key)
	}
	return value, found, err
}

func (r reader) getAppliedRow(key []byte) (value []byte, found bool, err error) {
	if !isCacheable(key) {
		return r.Reader.Get(key)
	}
	if value, found, isCached := r.overlay.cache.getRow(key); isCached {
		return value, found, nil
	}
	// An absent token is about to be issued.
	if value, found, err = r.Reader.Get(key); err == nil && (found || isShared(key)) {
		r.overlay.cache.setRow(key, value, found)
	}
	return value, found, err
}
