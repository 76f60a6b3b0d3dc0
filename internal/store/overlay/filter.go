package overlay

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	// minFilterBytes is the size of a sparse range's filter, and the least size of the others.
	minFilterBytes = 32 << 10
	// One in absencesPerScan of the absent rows that a filter does not cover yet causes two scans of up to maxScannedRowCount rows.
	absencesPerScan    = 128
	maxScannedRowCount = 512
)

// absenceFilter proves the absence of rows with one key prefix. It is a Bloom filter that gets each applied row, and the
// rows from before its creation a few at a time. A deleted row stays in it. See journal/write-reads.md.
type absenceFilter struct {
	// words is nil until reset. Each row sets up to four bits of one word.
	words []uint64
	// Rows in [gapStart, gapEnd) may be missing from words.
	gapStart, gapEnd []byte
	// coversOnlyEnd is set if the range has too many rows to scan from its start.
	coversOnlyEnd bool
	// bucket is the time bucket of a request filter.
	bucket uint32
	// rowCount includes scannedCount.
	rowCount, scannedCount, maxScannedCount, absenceCount int
}

// absenceFilters covers the rows that writes read, and that are almost always absent.
type absenceFilters struct {
	// largeFilterBytes is the size of each filter of requests or markers.
	largeFilterBytes int
	// markers covers the IDs of new tokens, and starts again once it has a row per byte.
	markers absenceFilter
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

// expiringMarkersEnd follows the marker of every token that expires.
var expiringMarkersEnd = binary.BigEndian.AppendUint32(logentry.SingletonKey(logentry.KindTokenMarker), uint32(token.NoExpiry))

// selectFilter returns nil if no filter is meant for key.
func (f *absenceFilters) selectFilter(key []byte) *absenceFilter {
	if f == nil {
		return nil
	}
	if bucket, isRequest := logentry.ParseRequestBucket(key); isRequest {
		filter := &f.requests[bucket%uint32(len(f.requests))]
		if filter.words == nil || filter.bucket < bucket {
			filter.reset(logentry.BucketKey(logentry.KindRequest, bucket, nil), f.largeFilterBytes)
			filter.bucket = bucket
		} else if filter.bucket > bucket {
			return nil
		}
		return filter
	}
	if len(key) > 0 && logentry.KindOf(key) == logentry.KindTokenMarker && bytes.Compare(key, expiringMarkersEnd) < 0 {
		if filter := &f.markers; filter.rowCount >= 8*len(filter.words) {
			filter.reset(logentry.SingletonKey(logentry.KindTokenMarker), f.largeFilterBytes)
			filter.gapEnd, filter.coversOnlyEnd, filter.maxScannedCount = expiringMarkersEnd, true, len(filter.words)
		}
		return &f.markers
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
	byteCount = max(byteCount, minFilterBytes)
	*f = absenceFilter{words: make([]uint64, byteCount/8), gapStart: prefix, gapEnd: logentry.PrefixEnd(prefix), maxScannedCount: byteCount}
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
	f.rowCount++
}

// excludes reports whether key is certainly not that of an applied row.
func (f *absenceFilter) excludes(key []byte) bool {
	if f.isInGap(key) {
		return false
	}
	word, mask := f.findBits(key)
	return *word&mask != mask
}

// observeAbsence follows a read of base that has not found key. Generated request IDs start with the time, and token IDs with
// the expiry, so a scan from key usually covers all later ones at once.
func (f *absenceFilter) observeAbsence(base registry.Reader, key []byte) error {
	// Further rows would spoil the filter for the keys that it covers.
	if !f.isInGap(key) || f.scannedCount >= f.maxScannedCount {
		return nil
	}
	if f.absenceCount++; f.absenceCount%absencesPerScan != 1 {
		return nil
	}
	end, err := f.scanRows(base, key)
	if err == nil && bytes.Equal(end, f.gapEnd) {
		f.gapEnd = bytes.Clone(key)
	}
	if err != nil || f.coversOnlyEnd {
		return err
	}
	if end, err = f.scanRows(base, f.gapStart); err == nil {
		f.gapStart = end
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
