package history

import (
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
)

const (
	// GrowthWindow is the period that Growth describes, to within one growthBucketWidth.
	GrowthWindow      = time.Hour
	growthBucketWidth = 5 * time.Minute
	// maxGrowthPrincipals bounds the principals of one bucket. The smaller ones then make room.
	maxGrowthPrincipals = 4096
)

// Growth is what this process has archived of the entries that committed in the last GrowthWindow.
type Growth struct {
	ByteCount int64
	// TopPrincipal wrote the most, TopByteCount. It is empty for the shards' own entries.
	TopPrincipal string
	TopByteCount int64
}

// growthCounter counts entries' bytes by commit time and principal, also those of rejected requests, which no
// timeline shows. The zero value is ready to use, and it is safe for concurrent use.
type growthCounter struct {
	mutex sync.Mutex
	// buckets is keyed by commit time, in units of growthBucketWidth.
	buckets map[int64]*growthBucket
}

type growthBucket struct {
	byteCount   int64
	byPrincipal map[string]int64
}

func computeGrowthBucket(instant time.Time) int64 {
	return instant.UnixNano() / int64(growthBucketWidth)
}

// addEntries skips old entries, so a copy that refills its disk does not seem to grow.
func (c *growthCounter) addEntries(now time.Time, entries []*logentry.Entry, encoded [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldest := c.removeExpiredBuckets(now)
	for index, entry := range entries {
		number := min(computeGrowthBucket(time.Unix(0, entry.GetCommitTime())), computeGrowthBucket(now))
		if number < oldest {
			continue
		}
		if c.buckets[number] == nil {
			c.buckets[number] = &growthBucket{byPrincipal: make(map[string]int64)}
		}
		c.buckets[number].addBytes(entry.GetPrincipal(), int64(len(encoded[index])))
	}
}

func (b *growthBucket) addBytes(principal string, byteCount int64) {
	b.byteCount += byteCount
	if len(b.byPrincipal) >= maxGrowthPrincipals {
		// At most half of the principals have twice the mean.
		maps.DeleteFunc(b.byPrincipal, func(_ string, count int64) bool { return count <= 2*b.byteCount/maxGrowthPrincipals })
	}
	// An assignment replaces the map's copy of the key, which may alias the entry.
	b.byPrincipal[strings.Clone(principal)] += byteCount
}

// removeExpiredBuckets requires c.mutex. It returns the number of the oldest bucket in the window.
func (c *growthCounter) removeExpiredBuckets(now time.Time) (oldest int64) {
	if c.buckets == nil {
		c.buckets = make(map[int64]*growthBucket)
	}
	oldest = computeGrowthBucket(now.Add(-GrowthWindow)) + 1
	maps.DeleteFunc(c.buckets, func(number int64, _ *growthBucket) bool { return number < oldest || number > computeGrowthBucket(now) })
	return oldest
}

// MeasureGrowth returns the recent growth of all shards.
func (a *Archive) MeasureGrowth() (growth Growth) {
	c := &a.growth
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeExpiredBuckets(a.options.Clock.Now())
	totals := make(map[string]int64)
	for _, bucket := range c.buckets {
		growth.ByteCount += bucket.byteCount
		for principal, byteCount := range bucket.byPrincipal {
			if totals[principal] += byteCount; totals[principal] > growth.TopByteCount {
				growth.TopPrincipal, growth.TopByteCount = principal, totals[principal]
			}
		}
	}
	return growth
}
