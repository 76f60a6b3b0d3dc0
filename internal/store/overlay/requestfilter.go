package overlay

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/registry"
)

const (
	filterBitCount = 64 << 10
	// A filter is rebuilt once it has maxFilterRowCount rows, at which 3% of its absent keys are still read.
	maxFilterRowCount = 2048
	// A rebuild scans up to maxScannedRowCount rows. Keys outside the range cause one per maxUncoveredCount reads,
	// which bounds its cost if request IDs are not ordered by time.
	maxScannedRowCount = 512
	maxUncoveredCount  = 1024
)

// requestFilter proves the absence of request rows in one key range. Almost every write reads a request row
// that is absent, and generated request IDs start with the time, so those reads are just after the newest rows.
// See journal/write-path-cost.md.
type requestFilter struct {
	// The filter covers the keys in [start, end). end is nil until the first scan has succeeded.
	start, end []byte
	// bits has a bit set for each applied row in the range.
	bits                     [filterBitCount / 64]uint64
	rowCount, uncoveredCount int
}

// requestFilters has a filter for the even time buckets and one for the odd ones, since a write may read two.
type requestFilters [2]requestFilter

// selectFilter returns nil unless key is that of a request row.
func (f *requestFilters) selectFilter(key []byte) *requestFilter {
	bucket, isRequest := logentry.ParseRequestBucket(key)
	if f == nil || !isRequest {
		return nil
	}
	return &f[bucket%uint32(len(f))]
}

func (f *requestFilter) covers(key []byte) bool {
	return bytes.Compare(f.start, key) <= 0 && bytes.Compare(key, f.end) < 0
}

func (f *requestFilter) findBit(key []byte) (word *uint64, mask uint64) {
	index := xxhash.Sum64(key) % filterBitCount
	return &f.bits[index/64], 1 << (index % 64)
}

// addRow records a row that later bases may have.
func (f *requestFilter) addRow(key []byte) {
	if f.covers(key) {
		word, mask := f.findBit(key)
		*word |= mask
		f.rowCount++
	}
}

// excludes reports whether key is certainly not that of an applied row. It may move the range to start at key.
func (f *requestFilter) excludes(base registry.Reader, key []byte) (bool, error) {
	if f.end == nil || f.rowCount >= maxFilterRowCount || f.uncoveredCount >= maxUncoveredCount {
		if err := f.rebuild(base, key); err != nil {
			return false, err
		}
	}
	if !f.covers(key) {
		f.uncoveredCount++
		return false, nil
	}
	word, mask := f.findBit(key)
	return *word&mask == 0, nil
}

func (f *requestFilter) rebuild(base registry.Reader, start []byte) error {
	bucket, _ := logentry.ParseRequestBucket(start)
	end := logentry.PrefixEnd(logentry.BucketKey(logentry.KindRequest, bucket, nil))
	*f = requestFilter{start: bytes.Clone(start), end: end}
	err := base.Scan(f.start, end, func(key, _ []byte) bool {
		if f.rowCount == maxScannedRowCount {
			f.end = bytes.Clone(key)
			return false
		}
		f.addRow(key)
		return true
	})
	if err != nil {
		f.end = nil
	}
	return err
}
