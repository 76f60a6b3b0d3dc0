package index

import (
	"unsafe"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// aliasEntry holds the alias and the tombstone of one secret in 24 bytes. It is free if it has neither.
type aliasEntry struct {
	// id is the imported token's, or the digest ID if there is only a tombstone.
	id                     token.ID
	hasAlias, hasTombstone bool
}

func (e *aliasEntry) isFree() bool { return !e.hasAlias && !e.hasTombstone }

type aliasBlock [blockLength]aliasEntry

var aliasBlocks blockPool[aliasBlock]

// aliasTable is a hash table by digest with linear probing, partitioned and resized like tokenTable. No entry is ever
// removed. It allocates nothing before its first entry.
type aliasTable struct {
	hasher     hasher
	partitions []aliasPartition
	blockCount int
}

type aliasPartition struct {
	blocks []*aliasBlock
	count  int
}

func (t *aliasTable) hashDigest(digest token.Digest) uint64 {
	return t.hasher.hashKey(new(decodeUint128(digest[:])))
}

func (t *aliasTable) selectPartition(hash uint64) *aliasPartition {
	return &t.partitions[uint64(uint32(hash))*uint64(len(t.partitions))>>32]
}

// probe returns the entry of a digest, or the free entry where it belongs. The partition must have a block.
func (p *aliasPartition) probe(digest token.Digest, hash uint64) *aliasEntry {
	capacity := uint64(len(p.blocks) * blockLength)
	for index := hash >> 32 * capacity >> 32; ; index++ {
		if index == capacity {
			index = 0
		}
		if entry := getElement((*aliasEntry)(unsafe.Pointer(p.blocks[index/blockLength])), uint(index%blockLength)); entry.isFree() || entry.id.Digest() == digest {
			return entry
		}
	}
}

// find returns a free entry if the table has none for the digest.
func (t *aliasTable) find(digest token.Digest) aliasEntry {
	if t.blockCount == 0 {
		return aliasEntry{}
	}
	hash := t.hashDigest(digest)
	if partition := t.selectPartition(hash); partition.count > 0 {
		return *partition.probe(digest, hash)
	}
	return aliasEntry{}
}

// findOrAdd returns the entry of an ID's digest. The caller must set one of its flags.
func (t *aliasTable) findOrAdd(id token.ID, partitionCount int) *aliasEntry {
	if t.partitions == nil {
		t.hasher, t.partitions = newHasher(), make([]aliasPartition, partitionCount)
	}
	hash := t.hashDigest(id.Digest())
	partition := t.selectPartition(hash)
	if (partition.count+1)*100 > len(partition.blocks)*blockLength*maxLoadPercent {
		t.grow(partition)
	}
	entry := partition.probe(id.Digest(), hash)
	if entry.isFree() {
		entry.id = id
		partition.count++
	}
	return entry
}

func (t *aliasTable) grow(partition *aliasPartition) {
	previous := partition.blocks
	partition.blocks = make([]*aliasBlock, computeBlockCount(partition.count))
	aliasBlocks.allocateAll(partition.blocks)
	for _, block := range previous {
		for index := range block {
			if entry := &block[index]; !entry.isFree() {
				*partition.probe(entry.id.Digest(), t.hashDigest(entry.id.Digest())) = *entry
			}
		}
	}
	t.blockCount += len(partition.blocks) - len(previous)
	aliasBlocks.recycle(previous)
}

func (t *aliasTable) computeSize() int {
	return sizeOf(t.partitions) + sizeOfBlocks[aliasBlock](t.blockCount)
}

func (t *aliasTable) free() {
	for index := range t.partitions {
		aliasBlocks.recycle(t.partitions[index].blocks)
	}
	*t = aliasTable{}
}

// Alias is what a shard knows of a secret that is not in the registry's format.
type Alias struct {
	// ID is that of the imported token, if Exists is true. It never changes.
	ID     token.ID
	Exists bool
	// HasTombstone is true if the secret was revoked without an alias. It has both only if a restore has brought back a
	// tombstone that a recovery lost.
	HasTombstone bool
	// IsQuarantined is true if a recovery may have lost the alias.
	IsQuarantined bool
}

// LookupAlias returns the alias and the tombstone of a digest.
func (x *Index) LookupAlias(digest token.Digest) Alias {
	entry := x.aliases.find(digest)
	return Alias{ID: entry.id, Exists: entry.hasAlias, HasTombstone: entry.hasTombstone, IsQuarantined: x.quarantinedThrough != 0}
}

// ListAliasDependencies returns the keys that LookupAlias reads. An alias and a tombstone have the key of the digest ID.
func (x *Index) ListAliasDependencies(digest token.Digest) freshness.Dependencies {
	digestID := digest.ID()
	_, hash := x.tokens.encodeID(&digestID)
	return freshness.Dependencies{shardKey, freshness.Key(hash)}
}

func (x *Index) applyAlias(id token.ID) {
	entry := x.aliases.findOrAdd(id, len(x.tokens.partitions))
	entry.id, entry.hasAlias = id, true
}

// applyTombstone does nothing unless the revoked ID is a digest ID.
func (x *Index) applyTombstone(id token.ID) {
	if id.IsDigestID() {
		x.aliases.findOrAdd(id, len(x.tokens.partitions)).hasTombstone = true
	}
}

// AffectsAliases reports whether the change can alter a result of LookupAlias.
func (c *Change) AffectsAliases() bool {
	return c.key.Kind == logentry.KindAlias || c.key.Kind == logentry.KindTokenRevocation || c.key.Kind == logentry.KindRecovery
}
