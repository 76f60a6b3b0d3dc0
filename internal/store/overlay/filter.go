package overlay

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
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

// absenceFilter proves the absence of rows in one key range.
type absenceFilter struct {
	// The filter covers the keys in [start, end). end is nil until the first scan has succeeded.
	start, end []byte
	// bits has a bit set for each applied row in the range.
	bits                     [filterBitCount / 64]uint64
	rowCount, uncoveredCount int
}

// absenceFilters covers the rows that writes read, and that are almost always absent.
type absenceFilters struct {
	// requests has a filter for the even time buckets and one for the odd ones, since a write may read two. Generated
	// request IDs start with the time, so those reads are just after the newest rows. See journal/write-path-cost.md.
	requests [2]absenceFilter
	// sparse has a filter for each of sparseRanges.
	sparse [len(sparseRanges)]absenceFilter
}

// sparseRanges holds the key prefixes of the revocations by name and of the tombstones of secrets, whose expiry is the
// highest. They are half of the reads of an import. A shard with many has a filter only for its first rows.
var sparseRanges = [...]string{
	string(logentry.KindAccountRevocation), string(logentry.KindAccountTokensRevocation), string(logentry.KindTokenRevocation) + "\xff\xff\xff\xff",
	string(logentry.KindFormerAdmin),
}

// selectFilter returns nil if no filter is meant for key. A rebuild for it starts at start.
func (f *absenceFilters) selectFilter(key []byte) (filter *absenceFilter, start []byte) {
	if f == nil {
		return nil, nil
	}
	if bucket, isRequest := logentry.ParseRequestBucket(key); isRequest {
		return &f.requests[bucket%uint32(len(f.requests))], key
	}
	for index, prefix := range sparseRanges {
		if len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix {
			return &f.sparse[index], key[:len(prefix)]
		}
	}
	return nil, nil
}

func (f *absenceFilter) covers(key []byte) bool {
	return bytes.Compare(f.start, key) <= 0 && bytes.Compare(key, f.end) < 0
}

func (f *absenceFilter) findBit(key []byte) (word *uint64, mask uint64) {
	index := xxhash.Sum64(key) % filterBitCount
	return &f.bits[index/64], 1 << (index % 64)
}

// addRow records a row that later bases may have.
func (f *absenceFilter) addRow(key []byte) {
	if f.covers(key) {
		word, mask := f.findBit(key)
		*word |= mask
		f.rowCount++
	}
}

// excludes reports whether key is certainly not that of an applied row. It may move the range to begin at start.
func (f *absenceFilter) excludes(base registry.Reader, key, start []byte) (bool, error) {
	if f.end == nil || f.rowCount >= maxFilterRowCount || f.uncoveredCount >= maxUncoveredCount {
		if err := f.rebuild(base, start); err != nil {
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

func (f *absenceFilter) rebuild(base registry.Reader, start []byte) error {
	prefix := start
	if bucket, isRequest := logentry.ParseRequestBucket(start); isRequest {
		prefix = logentry.BucketKey(logentry.KindRequest, bucket, nil)
	}
	end := logentry.PrefixEnd(prefix)
	*f = absenceFilter{start: bytes.Clone(start), end: end}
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
