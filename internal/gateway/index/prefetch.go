package index

import "github.com/tessaly/registry/internal/core/token"

// MaxPrefetchCount is the most IDs of one Prefetch. It is about the loads that a processor overlaps.
const MaxPrefetchCount = 16

// Prefetch loads the entries that the look-ups of ids will read into the processor's cache. A look-up has three
// cache misses that depend on each other. Here each step is made for all IDs before the next, so their misses overlap.
// It may run concurrently with Lookup. The result is meaningless, and keeps the compiler from removing the loads.
func (x *Index) Prefetch(ids []token.ID) (sum uint32) {
	var keys [MaxPrefetchCount]tokenKey
	var hashes [MaxPrefetchCount]uint64
	entries := make([]*tokenEntry, 0, 2*MaxPrefetchCount)
	for index := range ids {
		keys[index], hashes[index] = x.tokens.encodeID(&ids[index])
	}
	for _, hash := range hashes[:len(ids)] {
		if partition := x.tokens.selectPartition(hash); partition.count > 0 {
			// Most probes end within the cache line after their first.
			first := partition.computeInitialIndex(hash)
			entries = append(entries, partition.getEntry(first), partition.getEntry(partition.nextIndex(partition.nextIndex(first))))
		}
	}
	for _, entry := range entries {
		sum += uint32(entry.flags)
	}
	entries = entries[:0]
	for index := range ids {
		if entry := x.tokens.find(&keys[index], hashes[index]); entry != nil && entry.flags&flagExists != 0 {
			entries = append(entries, entry)
		}
	}
	for _, entry := range entries {
		account := x.accounts.getEntry(entry.account)
		sum += account.tokenCount + uint32(account.inlineName[inlineNameSize-1]) + x.profiles.cells.prefetch(uint32(entry.profile))
	}
	for _, entry := range entries {
		account := x.accounts.getEntry(entry.account)
		sum += x.profiles.cells.prefetch(uint32(account.profile)) + x.accounts.nameTails.prefetch(account.nameTail)
	}
	return sum
}

// prefetch loads the first cell of a string.
func (s *cellStore) prefetch(reference uint32) uint32 {
	if reference == 0 {
		return 0
	}
	return s.get(reference).next
}
