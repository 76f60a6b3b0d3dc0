package index

import (
	"bytes"
	"iter"
	"math"

	"github.com/tessaly/registry/internal/core/validity"
)

const (
	// inlineNameSize makes an accountEntry 128 bytes long.
	inlineNameSize  = 68
	minBucketLength = 1024
	// nameOnlyUID marks the entry that keeps a name's revocations while it has no account or token.
	nameOnlyUID = 0
	// maxChainedEntries bounds the entries of one name in its bucket. A name has more if it was deleted and created
	// again many times, and the earlier UIDs still have tokens.
	maxChainedEntries = 4
	// notChained is the next of an entry that is in the overflow map instead of a bucket.
	notChained accountReference = math.MaxUint32
)

// accountReference is the index of an accountEntry. Zero is no entry.
type accountReference uint32

// accountEntry describes one UID of one name. It stays while the account row or a token refers to it.
// Every chained entry of a name carries the name's revocations, so that a check reads only one.
type accountEntry struct {
	uid                   uint64
	nameHash              uint64
	createdSequence       uint64
	accountRevokedThrough uint64
	tokensRevokedThrough  uint64
	profile               profileReference
	tokenCount            uint32
	// next links the entries of one bucket, or the free entries.
	next accountReference
	// nameTail is the cell string of the name's bytes after inlineName.
	nameTail   uint32
	nameLength uint16
	exists     bool
	disabled   bool
	inlineName [inlineNameSize]byte
}

func (e *accountEntry) getFacts() validity.AccountFacts {
	return validity.AccountFacts{Exists: e.exists, Disabled: e.disabled, CreatedSequence: e.createdSequence, RevokedThrough: e.accountRevokedThrough}
}

// accountTable is a chained hash table by name whose entries never move.
type accountTable struct {
	hasher    hasher
	entries   slab[accountEntry]
	buckets   []accountReference
	nameTails cellStore
	// nameStorage serves readNameOnce.
	nameStorage Storage
	// overflow holds, by name and UID, the entries beyond maxChainedEntries. None has an account row or nameOnlyUID.
	overflow map[string]map[uint64]accountReference
	count    int
}

func (t *accountTable) hashName(name []byte) uint64 { return t.hasher.hashBytes(name) }

func (t *accountTable) getEntry(reference accountReference) *accountEntry {
	return t.entries.get(uint32(reference))
}

func (t *accountTable) readName(entry *accountEntry, storage *Storage) []byte {
	name := takeElements(&storage.names, int(entry.nameLength))
	t.nameTails.copyString(name[copy(name, entry.inlineName[:]):], entry.nameTail)
	return name
}

// readNameOnce returns a name that is valid until its next call. It is only for the methods that change the index.
func (t *accountTable) readNameOnce(entry *accountEntry) []byte {
	t.nameStorage.Reset()
	return t.readName(entry, &t.nameStorage)
}

func (t *accountTable) hasName(entry *accountEntry, name []byte) bool {
	inlineLength := min(len(name), inlineNameSize)
	return int(entry.nameLength) == len(name) && bytes.Equal(entry.inlineName[:inlineLength], name[:inlineLength]) &&
		t.nameTails.hasPrefix(entry.nameTail, name[inlineLength:])
}

func (t *accountTable) selectBucket(nameHash uint64) *accountReference {
	return &t.buckets[nameHash&uint64(len(t.buckets)-1)]
}

// iterateName yields every chained entry of a name. The loop body may remove the entry that it was given.
func (t *accountTable) iterateName(name []byte) iter.Seq2[accountReference, *accountEntry] {
	return func(yield func(accountReference, *accountEntry) bool) {
		if t.count == 0 {
			return
		}
		nameHash := t.hashName(name)
		for reference := *t.selectBucket(nameHash); reference != 0; {
			entry := t.getEntry(reference)
			next := entry.next
			if entry.nameHash == nameHash && t.hasName(entry, name) && !yield(reference, entry) {
				return
			}
			reference = next
		}
	}
}

// getNameRevocations returns the sequences of the revocations of an entry's name.
func (t *accountTable) getNameRevocations(entry *accountEntry, name []byte) (accountRevokedThrough, tokensRevokedThrough uint64) {
	if entry.next == notChained {
		for _, chained := range t.iterateName(name) {
			return chained.accountRevokedThrough, chained.tokensRevokedThrough
		}
	}
	return entry.accountRevokedThrough, entry.tokensRevokedThrough
}

// findOrAdd returns the entry for a name and UID, which is then chained. A new one inherits the name's revocations:
// a name that has any also has a chained entry with nameOnlyUID.
func (t *accountTable) findOrAdd(name []byte, uid uint64) (accountReference, *accountEntry) {
	added, chainedCount := accountEntry{uid: uid, nameLength: uint16(len(name))}, 0
	for reference, entry := range t.iterateName(name) {
		if entry.uid == uid {
			return reference, entry
		}
		added.accountRevokedThrough, added.tokensRevokedThrough = entry.accountRevokedThrough, entry.tokensRevokedThrough
		chainedCount++
	}
	if chainedCount >= maxChainedEntries {
		t.moveToOverflow(name)
	}
	if reference, found := t.overflow[string(name)][uid]; found {
		t.unlink(reference)
		entry := t.getEntry(reference)
		entry.accountRevokedThrough, entry.tokensRevokedThrough = added.accountRevokedThrough, added.tokensRevokedThrough
		t.link(reference, entry)
		return reference, entry
	}
	if t.count >= len(t.buckets) {
		t.resizeBuckets(2 * len(t.buckets))
	}
	allocated, entry := t.entries.allocate()
	reference := accountReference(allocated)
	added.nameTail = t.nameTails.addString(name[copy(added.inlineName[:], name):])
	added.nameHash = t.hashName(name)
	*entry = added
	t.link(reference, entry)
	t.count++
	return reference, entry
}

func (t *accountTable) link(reference accountReference, entry *accountEntry) {
	bucket := t.selectBucket(entry.nameHash)
	entry.next, *bucket = *bucket, reference
}

// unlink removes an entry from its bucket or from the overflow map.
func (t *accountTable) unlink(reference accountReference) {
	entry := t.getEntry(reference)
	if entry.next == notChained {
		name := t.readNameOnce(entry)
		references := t.overflow[string(name)]
		if delete(references, entry.uid); len(references) == 0 {
			delete(t.overflow, string(name))
		}
		return
	}
	link := t.selectBucket(entry.nameHash)
	for *link != reference {
		link = &t.getEntry(*link).next
	}
	*link = entry.next
}

// moveToOverflow takes the deleted UIDs of a name out of its bucket.
func (t *accountTable) moveToOverflow(name []byte) {
	references := t.overflow[string(name)]
	if references == nil {
		references = make(map[uint64]accountReference)
		t.overflow[string(name)] = references
	}
	for reference, entry := range t.iterateName(name) {
		if !entry.exists && entry.uid != nameOnlyUID {
			t.unlink(reference)
			entry.next, references[entry.uid] = notChained, reference
		}
	}
}

// resizeBuckets takes a power of two. It reads the entries in memory order, not through their chains.
func (t *accountTable) resizeBuckets(length int) {
	t.buckets = make([]accountReference, max(length, minBucketLength))
	for reference, entry := range t.entries.iterateValues {
		if entry.nameLength > 0 && entry.next != notChained {
			t.link(accountReference(reference), entry)
		}
	}
}

// removeIfUnused frees an entry that has neither an account row nor a token.
func (t *accountTable) removeIfUnused(reference accountReference) {
	entry := t.getEntry(reference)
	if entry.exists || entry.tokenCount > 0 || entry.uid == nameOnlyUID {
		return
	}
	t.unlink(reference)
	t.nameTails.freeString(entry.nameTail)
	t.entries.deallocate(uint32(reference))
	if t.count--; len(t.buckets) > max(8*t.count, minBucketLength) {
		t.resizeBuckets(len(t.buckets) / 4)
	}
}

func (t *accountTable) computeFootprint() footprint {
	byteCount := sizeOf(t.buckets)
	return t.nameTails.computeFootprint().add(t.entries.computeFootprint()).add(footprint{byteCount, byteCount})
}

func (t *accountTable) free() {
	t.entries.free()
	t.nameTails.free()
	*t = accountTable{}
}
