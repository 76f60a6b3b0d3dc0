package index

import (
	"math/bits"
	"slices"
)

// chainedValues are the values of a chainTable, each of which has room for one link.
type chainedValues interface {
	getLink(reference uint32) *uint32
	computeHash(reference uint32) uint64
}

// chainTable is a chained hash table of non-zero references. It uses linear hashing: each change adds or removes at most
// two buckets, so no resize blocks the checks. The zero value is ready.
type chainTable struct {
	buckets []uint32
	count   int
}

// selectBucket requires a bucket.
func (t *chainTable) selectBucket(hash uint64) *uint32 {
	mask := uint64(1)<<bits.Len(uint(len(t.buckets))) - 1
	if hash&mask >= uint64(len(t.buckets)) {
		mask >>= 1
	}
	return &t.buckets[hash&mask]
}

// getFirst returns the start of the chain that holds the values with this hash, or zero.
func (t *chainTable) getFirst(hash uint64) uint32 {
	if t.count == 0 {
		return 0
	}
	return *t.selectBucket(hash)
}

func (t *chainTable) add(values chainedValues, reference uint32, hash uint64) {
	if t.count++; t.count > len(t.buckets) {
		added := len(t.buckets)
		// The new bucket takes some values of the bucket whose index lacks its highest bit.
		if t.buckets = append(t.buckets, 0); added > 0 {
			split := &t.buckets[added&^(1<<(bits.Len(uint(added))-1))]
			first := *split
			*split = 0
			t.linkChain(values, first)
		}
	}
	t.link(values, reference, hash)
}

func (t *chainTable) remove(values chainedValues, reference uint32) {
	link := t.selectBucket(values.computeHash(reference))
	for *link != reference {
		link = values.getLink(*link)
	}
	*link = *values.getLink(reference)
	for t.count--; len(t.buckets) > 2*t.count+1; {
		last := len(t.buckets) - 1
		first := t.buckets[last]
		t.buckets = t.buckets[:last]
		t.linkChain(values, first)
	}
	if len(t.buckets) < cap(t.buckets)/4 {
		t.buckets = slices.Clone(t.buckets)
	}
}

func (t *chainTable) link(values chainedValues, reference uint32, hash uint64) {
	bucket := t.selectBucket(hash)
	*values.getLink(reference), *bucket = *bucket, reference
}

// linkChain distributes a chain that is in no bucket.
func (t *chainTable) linkChain(values chainedValues, reference uint32) {
	for reference != 0 {
		next := *values.getLink(reference)
		t.link(values, reference, values.computeHash(reference))
		reference = next
	}
}

func (t *chainTable) computeFootprint() footprint { return measureHeap(sizeOf(t.buckets)) }
