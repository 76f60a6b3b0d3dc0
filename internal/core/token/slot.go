package token

import "github.com/cespare/xxhash/v2"

// MaxShardCount is the largest number of shards in a cluster.
const MaxShardCount = 1024

const uidRandomBits = 48

// Slot is the hash bucket of an account name. An account and its tokens share one.
type Slot uint16

// SlotOf returns the slot of an account name: the low 16 bits of its XXH64 hash with seed 0.
func SlotOf(accountName string) Slot { return Slot(xxhash.Sum64String(accountName)) }

// Shard returns the shard that holds the slot.
func (s Slot) Shard(shardCount uint32) uint32 { return uint32(s) % shardCount }

// BuildUID returns an account UID: the slot, then 48 bits of random. It is never zero.
func BuildUID(slot Slot, random uint64) uint64 {
	return uint64(slot)<<uidRandomBits | max(random&(1<<uidRandomBits-1), 1)
}
