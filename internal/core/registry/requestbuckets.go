package registry

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

const (
	requestBucketSize = 8
	// maxRetainedBuckets is reached only if the clocks step forward that often within RequestRetention.
	maxRetainedBuckets = 16
	// retainedWatermarkSeconds allows for the time that the watermark had not accounted for when a bucket ended.
	retainedWatermarkSeconds = token.Expiry((RequestRetention + 2*watermarkInterval) / time.Second)
)

// requestBuckets is the value of the KindRequestBuckets row: the time buckets that have request rows, oldest first. Commit
// times jump with the clocks, so a bucket is retained until the watermark, which advances no faster than a monotonic
// clock, has also advanced by RequestRetention. See journal/delayed-writes.md.
//
// Each element is a 4-byte bucket and the 4-byte watermark at which the sweep found that it had ended, or zero.
type requestBuckets []byte

func (t *transaction) getRequestBuckets() requestBuckets {
	value, _ := t.getValue(logentry.SingletonKey(logentry.KindRequestBuckets))
	return value[:len(value)-len(value)%requestBucketSize]
}

func (b requestBuckets) getFirstBucket() uint32 { return binary.BigEndian.Uint32(b) }

func (b requestBuckets) getFirstEnd() token.Expiry {
	return token.Expiry(binary.BigEndian.Uint32(b[4:]))
}

// listReadBuckets yields each bucket in which a repeated request can be, and that of commitTime last. A leader of the first
// release writes to a bucket without retaining it.
func (b requestBuckets) listReadBuckets(commitTime int64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		oldest := computeOldestRequestBucket(commitTime)
		for rest := b; len(rest) > 0 && rest.getFirstBucket() < oldest; rest = rest[requestBucketSize:] {
			if !yield(rest.getFirstBucket()) {
				return
			}
		}
		for bucket := oldest; bucket <= computeBucket(commitTime, requestBucketWidth); bucket++ {
			if !yield(bucket) {
				return
			}
		}
	}
}

// retainRequestBucket adds the current bucket to retained, unless it is the last one.
func (t *transaction) retainRequestBucket(retained requestBuckets, bucket uint32) {
	if len(retained) > 0 && retained[len(retained)-requestBucketSize:].getFirstBucket() == bucket {
		return
	}
	retained = slices.Clip(retained[max(len(retained)-(maxRetainedBuckets-1)*requestBucketSize, 0):])
	t.putValue(logentry.SingletonKey(logentry.KindRequestBuckets), binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(retained, bucket), 0))
}

// expireRequestBuckets returns the oldest bucket that is still read. It follows the step's advance of the watermark.
func (s *sweepStep) expireRequestBuckets() uint32 {
	stored, watermark, oldest := s.getRequestBuckets(), s.getWatermark(), computeOldestRequestBucket(s.CommitTime)
	retained := slices.Clone(stored)
	for rest := retained; len(rest) > 0 && rest.getFirstBucket() < computeBucket(s.CommitTime, requestBucketWidth); rest = rest[requestBucketSize:] {
		if end := rest.getFirstEnd(); end == 0 || end < minWatermarkTime && watermark >= minWatermarkTime {
			binary.BigEndian.PutUint32(rest[4:], uint32(watermark))
		}
	}
	for len(retained) > 0 && retained.getFirstBucket() < oldest && watermark-retained.getFirstEnd() >= retainedWatermarkSeconds {
		retained = retained[requestBucketSize:]
	}
	if !slices.Equal(retained, stored) {
		s.putValue(logentry.SingletonKey(logentry.KindRequestBuckets), retained)
	}
	if len(retained) > 0 {
		return min(oldest, retained.getFirstBucket())
	}
	return oldest
}
