package index

import "math"

// maxStepEvictions bounds a step of EvictExpired, for which the shard's checks wait, to about 100 µs after its scan.
const maxStepEvictions = 256

// EvictExpired takes a bounded step of the eviction of the entries at or below the horizon. It returns false if there was none left.
func (x *Index) EvictExpired() (hasEvicted bool) {
	t := &x.tokens
	for range t.partitions {
		if partition := &t.partitions[t.evictionPartition]; len(partition.blocks) > 0 && partition.earliestPeriod <= t.horizon.period {
			x.evictFrom(partition)
			return true
		}
		t.evictionPartition, t.evictionIndex = (t.evictionPartition+1)%len(t.partitions), 0
	}
	return false
}

// evictFrom continues the scan of a partition. Entries may move between two steps, so only a scan from the start ends the
// partition's eviction.
func (x *Index) evictFrom(partition *tokenPartition) {
	t, evictedCount, earliestPeriod := &x.tokens, 0, period(math.MaxUint32)
	firstIndex := t.evictionIndex
	for index := firstIndex; index < partition.capacity(); {
		entry := partition.getEntry(index)
		if entry.expiryTag == noTag {
			index++
		} else if evictionPeriod := t.horizon.decodeTag(entry.expiryTag); evictionPeriod > t.horizon.period {
			index, earliestPeriod = index+1, min(earliestPeriod, evictionPeriod)
		} else if evictedCount++; evictedCount > maxStepEvictions {
			t.evictionIndex = index
			return
		} else {
			t.horizon.recordEviction(evictionPeriod)
			if entry.flags&flagExists != 0 {
				x.unrefToken(entry)
			}
			// This moves the next entry of the probe run to index.
			t.removeAt(partition, index)
		}
	}
	if t.evictionIndex = 0; firstIndex == 0 {
		partition.earliestPeriod = earliestPeriod
		t.shrinkIfSparse(partition)
	}
}
