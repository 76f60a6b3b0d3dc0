package follow

import (
	"slices"
	"sort"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxTailBytes bounds the memory of one shard's recent validity changes: about a minute of the standard load.
	maxTailBytes = 4 << 20
	// targetChunkBytes is the size at which the tail starts a new chunk.
	targetChunkBytes = 64 << 10
)

// chunk holds the validity changes of consecutive entries, encoded once for all streams. Its
// slices contain no pointers, so the garbage collector does not scan them.
type chunk struct {
	firstSequence uint64
	// previousHash is the short hash of the entry before the first.
	previousHash uint64
	records      []record
	// changes is an encoded nodepb.ValidityChanges, as is any part of it between two records' ends. Bytes
	// that were appended never change.
	changes []byte
}

// record describes one entry of a chunk.
type record struct {
	commitTime int64
	hash       uint64
	endOffset  int
}

// append adds the entries that follow the chunk's last one. lastHash is the hash of the last of them.
func (c *chunk) append(entries []*logentry.Entry, lastHash []byte) {
	for index, entry := range entries {
		hash := lastHash
		if index+1 < len(entries) {
			hash = entries[index+1].GetPreviousHash()
		}
		c.appendEntry(entry, logentry.ShortenHash(hash))
	}
}

func (c *chunk) appendEntry(entry *logentry.Entry, hash uint64) {
	c.changes = appendValidityChange(c.changes, entry)
	if len(c.records) == 0 {
		c.firstSequence, c.previousHash = entry.GetSequence(), logentry.ShortenHash(entry.GetPreviousHash())
	}
	c.records = append(c.records, record{commitTime: entry.GetCommitTime(), hash: hash, endOffset: len(c.changes)})
}

// appendValidityChange appends a nodepb.ValidityChanges with the entry's mutations that affect validity, unless there are none.
// Building that message instead would cost three allocations.
func appendValidityChange(encoded []byte, entry *logentry.Entry) []byte {
	const changesField, sequenceField, mutationsField = 1, 1, 2
	size := 0
	for _, mutation := range entry.GetMutations() {
		if mutation.AffectsValidity() {
			size += protowire.SizeTag(mutationsField) + protowire.SizeBytes(mutation.SizeVT())
		}
	}
	if size == 0 {
		return encoded
	}
	size += protowire.SizeTag(sequenceField) + protowire.SizeVarint(entry.GetSequence())
	encoded = slices.Grow(encoded, protowire.SizeTag(changesField)+protowire.SizeBytes(size))
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, changesField, protowire.BytesType), uint64(size))
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, sequenceField, protowire.VarintType), entry.GetSequence())
	for _, mutation := range entry.GetMutations() {
		if mutation.AffectsValidity() {
			mutationSize := mutation.SizeVT()
			encoded = protowire.AppendVarint(protowire.AppendTag(encoded, mutationsField, protowire.BytesType), uint64(mutationSize))
			encoded = encoded[:len(encoded)+mutationSize]
			_, _ = mutation.MarshalToSizedBufferVT(encoded) // A message without strings has no invalid value.
		}
	}
	return encoded
}

func (c *chunk) countBytes() int {
	return len(c.changes) + len(c.records)*int(unsafe.Sizeof(record{}))
}

// contains reports whether the chunk, which may be nil, has the entry with this sequence.
func (c *chunk) contains(sequence uint64) bool {
	return c != nil && sequence >= c.firstSequence && sequence-c.firstSequence < uint64(len(c.records))
}

// getHash returns the short hash of an entry that the chunk contains, or of the one before its first.
func (c *chunk) getHash(sequence uint64) uint64 {
	if sequence < c.firstSequence {
		return c.previousHash
	}
	return c.records[sequence-c.firstSequence].hash
}

// fillUpdate sets the changes that follow update.AfterSequence, the first of which the chunk contains. They
// end at lastSequence at the latest, and exceed maxBytes by less than one entry.
func (c *chunk) fillUpdate(update *nodepb.ShardUpdate, lastSequence uint64, maxBytes int) {
	startOffset := c.getEndOffset(update.GetAfterSequence())
	unsent := c.records[update.GetAfterSequence()+1-c.firstSequence : min(lastSequence+1-c.firstSequence, uint64(len(c.records)))]
	lastIndex := sort.Search(len(unsent)-1, func(index int) bool { return unsent[index].endOffset-startOffset >= maxBytes })
	update.ThroughSequence = update.GetAfterSequence() + 1 + uint64(lastIndex)
	update.ThroughHash = unsent[lastIndex].hash
	update.CommitTime, update.Changes = unsent[lastIndex].commitTime, c.changes[startOffset:unsent[lastIndex].endOffset]
}

// getEndOffset returns where the changes after sequence start.
func (c *chunk) getEndOffset(sequence uint64) int {
	if sequence < c.firstSequence || len(c.records) == 0 {
		return 0
	}
	return c.records[min(sequence-c.firstSequence, uint64(len(c.records)-1))].endOffset
}

// appendChanges appends the encoded changes after sequence, unless encoded already exceeds maxBytes. The result may
// alias the chunk.
func (c *chunk) appendChanges(encoded []byte, sequence uint64, maxBytes int) []byte {
	if len(encoded) > maxBytes {
		return encoded
	}
	changes := c.changes[c.getEndOffset(sequence):]
	if len(encoded) == 0 {
		return slices.Clip(changes)
	}
	return append(encoded, changes...)
}

// tail holds the newest consecutive entries, up to maxBytes but at least the last chunk.
type tail struct {
	chunks              []*chunk
	byteCount, maxBytes int
	// last is the last entry, or the one before the first if there is none.
	last freshness.Position
}

func newTail(position *logentry.Position, maxBytes int) tail {
	return tail{maxBytes: maxBytes, last: freshness.Position{Sequence: position.GetSequence(), Hash: logentry.ShortenHash(position.GetHash())}}
}

// clone returns a tail that shares the entries, and can be extended separately.
func (t *tail) clone(maxBytes int) tail {
	cloned := tail{chunks: slices.Clone(t.chunks), byteCount: t.byteCount, maxBytes: maxBytes, last: t.last}
	if count := len(t.chunks); count > 0 {
		last := *t.chunks[count-1]
		last.records, last.changes = slices.Clip(last.records), slices.Clip(last.changes)
		cloned.chunks[count-1] = &last
	}
	return cloned
}

// append returns the size that the entries take.
func (t *tail) append(entries []*logentry.Entry, lastHash []byte) (addedBytes int) {
	if len(entries) == 0 {
		return 0
	}
	t.last = freshness.Position{Sequence: entries[len(entries)-1].GetSequence(), Hash: logentry.ShortenHash(lastHash)}
	if len(t.chunks) == 0 || t.chunks[len(t.chunks)-1].countBytes() >= targetChunkBytes {
		t.chunks = append(t.chunks, new(chunk))
	}
	last := t.chunks[len(t.chunks)-1]
	previousBytes := last.countBytes()
	last.append(entries, lastHash)
	addedBytes = last.countBytes() - previousBytes
	t.byteCount += addedBytes
	for t.byteCount > t.maxBytes && len(t.chunks) > 1 {
		t.byteCount -= t.chunks[0].countBytes()
		t.chunks = slices.Delete(t.chunks, 0, 1)
	}
	return addedBytes
}

// findChunk returns the chunk that contains sequence, or nil.
func (t *tail) findChunk(sequence uint64) *chunk {
	for _, candidate := range slices.Backward(t.chunks) {
		if candidate.contains(sequence) {
			return candidate
		}
	}
	return nil
}

// findHash returns the short hash of an entry of the tail, or of the one before its first.
func (t *tail) findHash(sequence uint64) (hash uint64, isFound bool) {
	if sequence >= t.last.Sequence {
		return t.last.Hash, sequence == t.last.Sequence
	}
	if next := t.findChunk(sequence + 1); next != nil {
		return next.getHash(sequence), true
	}
	return 0, false
}

// appendChanges appends the encoded changes after sequence, and stops once encoded exceeds maxBytes.
func (t *tail) appendChanges(encoded []byte, sequence uint64, maxBytes int) []byte {
	for _, candidate := range t.chunks {
		encoded = candidate.appendChanges(encoded, sequence, maxBytes)
	}
	return encoded
}
