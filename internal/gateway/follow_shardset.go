package gateway

import (
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/tessaly/registry/internal/core/token"
)

// shardSet is a set of shard numbers. The zero value is empty, and it is safe for concurrent use.
type shardSet struct {
	words [token.MaxShardCount / 64]atomic.Uint64
}

// update adds or removes number. It writes only if that changes the set.
func (s *shardSet) update(number uint32, isMember bool) {
	word, bit := &s.words[number/64], uint64(1)<<(number%64)
	switch wasMember := word.Load()&bit != 0; {
	case isMember && !wasMember:
		word.Or(bit)
	case !isMember && wasMember:
		word.And(^bit)
	}
}

func (s *shardSet) listMembers() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := range s.words {
			for word := s.words[index].Load(); word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
