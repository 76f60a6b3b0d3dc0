package overlay

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	// minFilterBytes is the size of a sparse range's filter, and the least size of a request filter.
	minFilterBytes = 32 << 10
	// One in readsPerScan of the reads that a filter cannot answer yet scans up to twice maxScannedRowCount rows for it.
	readsPerScan       = 128
	maxScannedRowCount = 512
)

// absenceFilter proves the absence of rows with one key prefix. It is a Bloom filter that gets each applied row, and the
// rows from before its creation a few at a time. A deleted row stays in it. See journal/write-reads.md.
type absenceFilter struct {
	// words is nil until reset. Each row sets up to four bits of one word.
	words []uint64
	// Rows in [gapStart, gapEnd) may be missing from words.
	gapStart, gapEnd []byte
	// bucket is the time bucket of a request filter.
	bucket                     uint32
	scannedCount, gapReadCount int
}

// absenceFilters covers the rows that writes read, and that are almost always absent.
type absenceFilters struct {
	requestFilterBytes int
	// requests has a filter for the newest even time bucket and one for the newest odd one, since a write may read two.
	requests [2]absenceFilter
	// sparse has a filter for each of sparseRanges.
	sparse [len(sparseRanges)]absenceFilter
}

// sparseRanges holds the key prefixes of the revocations by name and of the tombstones of secrets, whose expiry is the
// highest. They are half of the reads of an import. The filter of a shard with many excludes few keys.
var sparseRanges = [...]string{
	string(logentry.KindAccountRevocation), string(logentry.KindAccountTokensRevocation), string(logentry.KindTokenRevocation) + "\xff\xff\xff\xff",
	string(logentry.KindFormerAdmin),
}

// selectFilter returns nil if no filter is meant for key.
func (f *absenceFilters) selectFilter(key []byte) *absenceFilter {
	if f == nil {
		return nil
	}
	if bucket, isRequest := logentry.ParseRequestBucket(key); isRequest {
		filter := &f.requests[bucket%uint32(len(f.requests))]
		if filter.words == nil || filter.bucket < bucket {
			filter.reset(logentry.BucketKey(logentry.KindRequest, bucket, nil), f.requestFilterBytes)
			filter.bucket = bucket
		} else if filter.bucket > bucket {
			return nil
		}
		return filter
	}
	for index, prefix := range sparseRanges {
		if len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix {
			if f.sparse[index].words == nil {
				f.sparse[index].reset([]byte(prefix), 0)
			}
			return &f.sparse[index]
		}
	}
	return nil
}

func (f *absenceFilter) reset(prefix []byte, byteCount int) {
	*f = absenceFilter{words: make([]uint64, max(byteCount, minFilterBytes)/8), gapStart: prefix, gapEnd: logentry.PrefixEnd(prefix)}
}

func (f *absenceFilter) isInGap(key []byte) bool {
	return bytes.Compare(f.gapStart, key) <= 0 && bytes.Compare(key, f.gapEnd) < 0
}

func (f *absenceFilter) findBits(key []byte) (word *uint64, mask uint64) {
	hash := xxhash.Sum64(key)
	return &f.words[(hash>>32)*uint64(len(f.words))>>32], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

// addRow records a row that later bases may have.
func (f *absenceFilter) addRow(key []byte) {
	word, mask := f.findBits(key)
	*word |= mask
}

// excludes reports whether key is certainly not that of an applied row.
func (f *absenceFilter) excludes(base registry.Reader, key []byte) (bool, error) {
	if f.isInGap(key) {
		// Beyond one row per byte, further rows would spoil the filter for the keys that it covers.
		if f.gapReadCount++; f.gapReadCount%readsPerScan == 1 && f.scannedCount < 8*len(f.words) {
			if err := f.shrinkGap(base, key); err != nil {
				return false, err
			}
		}
		if f.isInGap(key) {
			return false, nil
		}
	}
	word, mask := f.findBits(key)
	return *word&mask != mask, nil
}

// shrinkGap scans from the start of the gap, and from key. Generated request IDs start with the time, so the second scan
// covers all later ones at once.
func (f *absenceFilter) shrinkGap(base registry.Reader, key []byte) error {
	end, err := f.scanRows(base, f.gapStart)
	if err != nil {
		return err
	}
	if f.gapStart = end; f.isInGap(key) {
		if end, err = f.scanRows(base, key); err == nil && bytes.Equal(end, f.gapEnd) {
			f.gapEnd = bytes.Clone(key)
		}
	}
	return err
}

// scanRows adds the first rows in [start, f.gapEnd), and returns the end of the range that it has added.
func (f *absenceFilter) scanRows(base registry.Reader, start []byte) (end []byte, err error) {
	end, lastCount := f.gapEnd, f.scannedCount+maxScannedRowCount
	err = base.Scan(start, f.gapEnd, func(key, _ []byte) bool {
		if f.scannedCount == lastCount {
			end = bytes.Clone(key)
			return false
		}
		f.addRow(key)
		f.scannedCount++
		return true
	})
	return end, err
}
