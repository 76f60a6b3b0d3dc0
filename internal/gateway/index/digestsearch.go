package index

import (
	"math/big"

	"github.com/tessaly/registry/internal/core/token"
)

// DigestSearch finds the existing and the revoked tokens with any of several digests, whatever their expiry and slot, in one pass over an index.
// It misses the tokens that were evicted; see horizon.
//
// A tokenKey is digest + locator*multiplier. Divided by the multiplier, it therefore exceeds the divided digest by the locator,
// which is below 2^48.
type DigestSearch struct {
	// Matches grows with each step.
	Matches []token.ID

	index         *Index
	inverse       uint128
	nextPartition int
	// candidates is keyed by the high half of a divided key, and hasCandidates by the low 16 bits of that.
	candidates    map[uint64][]token.Digest
	hasCandidates [1 << 16]bool
}

// NewDigestSearch reads nothing that the index changes.
func (x *Index) NewDigestSearch(digests []token.Digest) *DigestSearch {
	search := &DigestSearch{index: x, inverse: x.tokens.multiplier.invert(), candidates: make(map[uint64][]token.Digest, 2*len(digests))}
	for _, digest := range digests {
		high := decodeUint128(digest[:]).multiply(search.inverse).high
		for _, key := range [...]uint64{high, high + 1} {
			search.candidates[key], search.hasCandidates[uint16(key)] = append(search.candidates[key], digest), true
		}
	}
	return search
}

// invert requires an odd value.
func (a uint128) invert() uint128 {
	value := new(big.Int).SetUint64(a.high)
	value.Lsh(value, 64).Add(value, new(big.Int).SetUint64(a.low)).ModInverse(value, new(big.Int).Lsh(big.NewInt(1), 128))
	high, low := value.DivMod(value, new(big.Int).Lsh(big.NewInt(1), 64), new(big.Int))
	return uint128{low.Uint64(), high.Uint64()}
}

// ScanPartition takes the next step, and may run concurrently with Lookup. The index may change between two steps: a
// token never moves to another partition, so the search finds each one that exists throughout.
func (s *DigestSearch) ScanPartition() (hasMore bool) {
	partitions := s.index.tokens.partitions
	for _, block := range partitions[s.nextPartition].blocks {
		for position := range block {
			if divided := block[position].key.multiply(s.inverse); s.hasCandidates[uint16(divided.high)] && !block[position].isFree() {
				s.compareEntry(&block[position], divided)
			}
		}
	}
	s.nextPartition++
	return s.nextPartition < len(partitions)
}

func (s *DigestSearch) compareEntry(entry *tokenEntry, divided uint128) {
	for _, digest := range s.candidates[divided.high] {
		locator := divided.low - decodeUint128(digest[:]).multiply(s.inverse).low
		id := digest.BuildID(token.Slot(locator), token.Expiry(locator>>slotBits))
		if key, _ := s.index.tokens.encodeID(&id); key == entry.key && !id.IsDigestID() && !id.IsWildcardID() {
			s.Matches = append(s.Matches, id)
		}
	}
}
