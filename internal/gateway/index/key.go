package index

import (
	"crypto/rand"
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/tessaly/registry/internal/core/token"
)

const (
	digestSize = 16
	slotSize   = 2
)

// tokenKey stands for a token.ID in the table, and is shorter by the four bytes of the expiry. It is the 128-bit sum
// digest + expiry*multiplier, followed by the slot. A caller can choose any ID, but does not know the multiplier. So two
// IDs with one expiry never share a key, and two with different expiries do with a probability of at most 2^-96.
type tokenKey [digestSize + slotSize]byte

// keyEncoder holds the secrets of one table, which never leave the process.
type keyEncoder struct {
	seed                          maphash.Seed
	multiplierHigh, multiplierLow uint64
}

func newKeyEncoder() keyEncoder {
	var random [digestSize]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return keyEncoder{
		seed: maphash.MakeSeed(),
		// An odd multiplier gives each expiry another product.
		multiplierHigh: binary.LittleEndian.Uint64(random[8:]), multiplierLow: binary.LittleEndian.Uint64(random[:]) | 1,
	}
}

// encodeID returns the key of id and the key's hash.
func (e *keyEncoder) encodeID(id *token.ID) (key tokenKey, hash uint64) {
	digest, expiry := id[token.IDSize-digestSize:], uint64(id.Expiry())
	high, low := bits.Mul64(expiry, e.multiplierLow)
	low, carry := bits.Add64(low, binary.LittleEndian.Uint64(digest), 0)
	high += expiry*e.multiplierHigh + binary.LittleEndian.Uint64(digest[8:]) + carry
	binary.LittleEndian.PutUint64(key[:], low)
	binary.LittleEndian.PutUint64(key[8:], high)
	binary.LittleEndian.PutUint16(key[digestSize:], uint16(id.Slot()))
	return key, e.hashKey(&key)
}

func (e *keyEncoder) hashKey(key *tokenKey) uint64 { return maphash.Comparable(e.seed, *key) }
