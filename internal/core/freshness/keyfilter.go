package freshness

const keyFilterBits = 64

// keyFilter is a counting Bloom filter of one word. A few changes are nearly always pending, and looking each key of each query
// up among them took a sixth of the query's time.
type keyFilter struct {
	mask   uint64
	counts [keyFilterBits]int32
}

// update adds a key if difference is 1, and removes it if that is -1.
func (f *keyFilter) update(key Key, difference int32) {
	bit := key % keyFilterBits
	if f.counts[bit] += difference; f.counts[bit] > 0 {
		f.mask |= 1 << bit
	} else {
		f.mask &^= 1 << bit
	}
}

// selectKeys replaces the keys that the filter certainly lacks with zero.
func (f *keyFilter) selectKeys(keys Dependencies) Dependencies {
	for index, key := range keys {
		if f.mask&(1<<(key%keyFilterBits)) == 0 {
			keys[index] = 0
		}
	}
	return keys
}
