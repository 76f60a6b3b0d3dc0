package index

import (
	"hash/maphash"
	"strings"
	"sync"
)

// symbol is a scope or an audience. Its text is an ordinary string, so a response may keep it after the symbol is freed.
type symbol struct {
	text string
	// referenceCount is the number of occurrences in profiles.
	referenceCount uint32
	next           uint32
}

// symbolTable stores each distinct scope and audience of a shard once.
type symbolTable struct {
	hasher    hasher
	symbols   slab[symbol]
	chains    chainTable
	textBytes int
}

// sharedTexts has recently added texts of all shards, which mostly have the same. One copy of each stays in the processor's cache, and is
// one object for the garbage collector. A conflict only causes another copy.
var (
	sharedTexts     [1 << 15]string
	sharedTextMutex sync.Mutex
	sharedTextSeed  = maphash.MakeSeed()
)

// lockSharedSlot returns with sharedTextMutex locked.
func lockSharedSlot(text string) *string {
	slot := &sharedTexts[maphash.String(sharedTextSeed, text)%uint64(len(sharedTexts))]
	sharedTextMutex.Lock()
	return slot
}

// shareText returns a copy of text, which other shards may use too.
func shareText(text string) string {
	slot := lockSharedSlot(text)
	defer sharedTextMutex.Unlock()
	if *slot != text {
		*slot = strings.Clone(text)
	}
	return *slot
}

// unshareText follows the end of a symbol, so that the table keeps no text alive that no shard is charged for.
func unshareText(text string) {
	slot := lockSharedSlot(text)
	defer sharedTextMutex.Unlock()
	if *slot == text {
		*slot = ""
	}
}

// measureText is the allocator's size for a text of at most 256 bytes. A shorter one than 16 bytes can keep a block of that size.
func measureText(text string) int { return (len(text) + 15) &^ 15 }

func (t *symbolTable) getLink(reference uint32) *uint32 { return &t.symbols.get(reference).next }

func (t *symbolTable) computeHash(reference uint32) uint64 {
	return t.hasher.hashBytes([]byte(t.symbols.get(reference).text))
}

// findOrAdd copies a new text. The caller must then retain its symbol.
func (t *symbolTable) findOrAdd(text string) uint32 {
	hash := t.hasher.hashBytes([]byte(text))
	for reference := t.chains.getFirst(hash); reference != 0; reference = *t.getLink(reference) {
		if t.symbols.get(reference).text == text {
			return reference
		}
	}
	reference, added := t.symbols.allocate()
	added.text = shareText(text)
	t.textBytes += measureText(text)
	t.chains.add(t, reference, hash)
	return reference
}

func (t *symbolTable) retain(reference uint32) { t.symbols.get(reference).referenceCount++ }

func (t *symbolTable) unref(reference uint32) {
	target := t.symbols.get(reference)
	if target.referenceCount--; target.referenceCount == 0 {
		t.chains.remove(t, reference)
		t.textBytes -= measureText(target.text)
		unshareText(target.text)
		t.symbols.deallocate(reference)
	}
}

func (t *symbolTable) free() {
	for _, freed := range t.symbols.iterateValues {
		unshareText(freed.text)
	}
}

func (t *symbolTable) computeFootprint() footprint {
	return measureHeap(t.textBytes).add(t.symbols.computeFootprint()).add(t.chains.computeFootprint())
}
