package index

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"

	"github.com/tessaly/registry/internal/core/token"
)

const (
	digestSize = 16
	slotBits   = 16
	// locatorBits is the size of an ID's expiry and slot together.
	locatorBits = 32 + slotBits
)

// uint128 is an integer modulo 2^128.
type uint128 struct{ low, high uint64 }

func decodeUint128(littleEndian []byte) uint128 {
	return uint128{binary.LittleEndian.Uint64(littleEndian), binary.LittleEndian.Uint64(littleEndian[8:])}
}

func (a uint128) add(b uint128) uint128 {
	low, carry := bits.Add64(a.low, b.low, 0)
	return uint128{low, a.high + b.high + carry}
}

func (a uint128) multiply(b uint128) uint128 {
	high, low := bits.Mul64(a.low, b.low)
	return uint128{low, high + a.low*b.high + a.high*b.low}
}

func generateUint128() uint128 {
	var random [digestSize]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return decodeUint128(random[:])
}

// tokenKey stands for a token.ID in the table, and is shorter by the six bytes of its locator: the expiry and the slot. It is
// digest + locator*multiplier. A caller can choose any ID, but does not know the multiplier. So two IDs with one locator never
// share a key, and two chosen IDs with different ones do with a probability of at most 2^-80.
type tokenKey = uint128

// keyEncoder holds the secrets of one table, which leave the process only in its checkpoint.
type keyEncoder struct {
	hasher
	multiplier uint128
}

func newKeyEncoder() keyEncoder {
	multiplier := generateUint128()
	// An odd multiplier gives each locator another product.
	multiplier.low |= 1
	return keyEncoder{hasher: newHasher(), multiplier: multiplier}
}

// encodeID returns the key of id and the key's hash.
func (e *keyEncoder) encodeID(id *token.ID) (key tokenKey, hash uint64) {
	locator := uint128{low: binary.BigEndian.Uint64(id[:]) >> (64 - locatorBits)}
	key = decodeUint128(id[token.IDSize-digestSize:]).add(locator.multiply(e.multiplier))
	return key, e.hashKey(&key)
}

// hasher is a keyed hash function with wyhash's folded multiplication. Unlike a maphash.Seed, its secrets can be saved, so a
// checkpoint's tables need no rehashing. A collision costs time only.
type hasher struct{ input, output uint128 }

func newHasher() hasher { return hasher{generateUint128(), generateUint128()} }

func foldProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func (h *hasher) hashKey(key *uint128) uint64 {
	return foldProduct(foldProduct(key.low^h.input.low, key.high^h.input.high)^h.output.low, h.output.high)
}

// hashBytes reads the last bytes with overlapping loads. Copying them to a padded buffer would stall the loads from it.
func (h *hasher) hashBytes(data []byte) uint64 {
	state, length := foldProduct(uint64(len(data))^h.output.high, h.output.low), len(data)
	var last uint128
	switch {
	case length >= digestSize:
		for rest := data; len(rest) > digestSize; rest = rest[digestSize:] {
			block := decodeUint128(rest)
			state = foldProduct(block.low^h.input.low, block.high^h.input.high^state)
		}
		last = decodeUint128(data[length-digestSize:])
	case length >= 8:
		last = uint128{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[length-8:])}
	default:
		for _, value := range data {
			last.low = last.low<<8 | uint64(value)
		}
	}
	last.high ^= state
	return h.hashKey(&last)
}
