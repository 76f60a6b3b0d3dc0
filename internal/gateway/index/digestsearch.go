package index

import (
	"encoding/binary"
	"math"
	"math/big"

	"github.com/tessaly/registry/internal/core/token"
)

// DigestSearch finds the existing and the revoked tokens with any of several digests, whatever their expiry and slot, in one pass over an index.
//
// The low half of a tokenKey is digest + expiry*multiplier. Divided by the multiplier, it therefore exceeds the divided
// digest by the expiry, which is below 2^32.
type DigestSearch struct {
	// Matches grows with each step.
	Matches []token.ID

	index         *Index
	inverse       uint64
	nextPartition int
	// candidates is keyed by the high 32 bits of a divided key, and hasCandidates by the high 16.
	candidates    map[uint32][]token.Digest
	hasCandidates [1 << 16]bool
}

// NewDigestSearch reads nothing that the index changes.
func (x *Index) NewDigestSearch(digests []token.Digest) *DigestSearch {
	search := &DigestSearch{index: x, candidates: make(map[uint32][]token.Digest, 2*len(digests))}
	search.inverse = new(big.Int).ModInverse(new(big.Int).SetUint64(x.tokens.multiplierLow), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	for _, digest := range digests {
		high := uint32(search.divideLowHalf(digest[:]) >> 32)
		for _, key := range [...]uint32{high, high + 1} {
			search.candidates[key], search.hasCandidates[key>>16] = append(search.candidates[key], digest), true
		}
	}
	return search
}

func (s *DigestSearch) divideLowHalf(value []byte) uint64 {
	return binary.LittleEndian.Uint64(value) * s.inverse
}

// ScanPartition takes the next step, and may run concurrently with Lookup. The index may change between two steps: a
// token never moves to another partition, so the search finds each one that exists throughout.
func (s *DigestSearch) ScanPartition() (hasMore bool) {
	partitions := s.index.tokens.partitions
	for _, block := range partitions[s.nextPartition].blocks {
		for position := range block {
			if divided := s.divideLowHalf(block[position].key[:]); s.hasCandidates[divided>>48] {
				s.compareEntry(&block[position], divided)
			}
		}
	}
	s.nextPartition++
	return s.nextPartition < len(partitions)
}

func (s *DigestSearch) compareEntry(entry *tokenEntry, divided uint64) {
	for _, digest := range s.candidates[uint32(divided>>32)] {
		expiry := divided - s.divideLowHalf(digest[:])
		if expiry > math.MaxUint32 || entry.flags&flagMask == 0 {
			continue
		}
		id := digest.BuildID(token.Slot(binary.LittleEndian.Uint16(entry.key[digestSize:])), token.Expiry(expiry))
		if key, _ := s.index.tokens.encodeID(&id); key == entry.key && !id.IsDigestID() {
			s.Matches = append(s.Matches, id)
		}
	}
}
