package index

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/tessaly/registry/internal/core/registry"
)

// profileReference is the first cell of a profile, which is the part of a token or account that records can share. Zero
// is the empty profile, which is not counted.
//
// A profile is a profileHeader and a body of varints: the scope count, the audience count, a symbol for each, the
// limits and the lineage. The body omits its trailing zeros, so nine scopes of the shard's first 16,383 symbols fit in one cell.
type profileReference uint32

type profileHeader struct {
	referenceCount uint32
	next           uint32
}

const profileHeaderSize = uint(unsafe.Sizeof(profileHeader{}))

// profileTable stores each distinct profile once.
type profileTable struct {
	hasher  hasher
	cells   cellStore
	chains  chainTable
	symbols symbolTable
	// encoded and stored are the buffers of acquire and readBody.
	encoded, stored []byte
}

func newProfileTable() profileTable {
	return profileTable{hasher: newHasher(), cells: newCellStore(), symbols: symbolTable{hasher: newHasher()}}
}

func (t *profileTable) getHeader(reference uint32) *profileHeader {
	return (*profileHeader)(unsafe.Pointer(t.cells.get(reference)))
}

func (t *profileTable) getLink(reference uint32) *uint32 { return &t.getHeader(reference).next }

func (t *profileTable) computeHash(reference uint32) uint64 {
	return t.hasher.hashBytes(t.readBody(reference))
}

// readBody returns bytes that are valid until its next call.
func (t *profileTable) readBody(reference uint32) []byte {
	t.stored = t.cells.appendString(t.stored[:0], reference)
	return trimZeros(t.stored[profileHeaderSize:])
}

func trimZeros(body []byte) []byte { return bytes.TrimRight(body, "\x00") }

// acquire returns a counted reference to the profile. It copies what it keeps.
func (t *profileTable) acquire(scopes, audiences []string, limits registry.RateLimits, lineage Lineage) profileReference {
	if len(scopes) == 0 && len(audiences) == 0 && limits == (registry.RateLimits{}) && lineage == (Lineage{}) {
		return 0
	}
	var header [profileHeaderSize]byte
	encoded := binary.AppendUvarint(binary.AppendUvarint(append(t.encoded[:0], header[:]...), uint64(len(scopes))), uint64(len(audiences)))
	for _, list := range [...][]string{scopes, audiences} {
		for _, text := range list {
			encoded = binary.AppendUvarint(encoded, uint64(t.symbols.findOrAdd(text)))
		}
	}
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(limits.RevocationsPerMinute)), limits.WriteBytesPerMinute)
	t.encoded = lineage.appendVarints(encoded)
	body := trimZeros(t.encoded[profileHeaderSize:])
	hash := t.hasher.hashBytes(body)
	reference := t.chains.getFirst(hash)
	for reference != 0 && !bytes.Equal(t.readBody(reference), body) {
		reference = *t.getLink(reference)
	}
	// A profile with a new symbol is new.
	if reference == 0 {
		reference = t.cells.addString(t.encoded[:int(profileHeaderSize)+len(body)])
		t.chains.add(t, reference, hash)
		t.visitSymbols(reference, t.symbols.retain)
	}
	t.getHeader(reference).referenceCount++
	return profileReference(reference)
}

func (t *profileTable) unref(target profileReference) {
	if target == 0 {
		return
	}
	reference := uint32(target)
	header := t.getHeader(reference)
	if header.referenceCount--; header.referenceCount == 0 {
		t.chains.remove(t, reference)
		t.visitSymbols(reference, t.symbols.unref)
		t.cells.freeString(reference)
	}
}

func (t *profileTable) visitSymbols(reference uint32, visit func(symbol uint32)) {
	var reader cellReader
	t.open(&reader, profileReference(reference))
	for range reader.readUvarint() + reader.readUvarint() {
		visit(uint32(reader.readUvarint()))
	}
}

// open positions a zero reader at the body of a profile.
func (t *profileTable) open(reader *cellReader, reference profileReference) {
	reader.open(&t.cells, uint32(reference), profileHeaderSize)
}

// readLists decodes the start of a body into storage. An empty list is nil.
func (t *profileTable) readLists(reader *cellReader, storage *Storage) (scopes, audiences []string) {
	scopeCount, audienceCount := int(reader.readUvarint()), int(reader.readUvarint())
	texts := takeElements(&storage.texts, scopeCount+audienceCount)
	for index := range texts {
		texts[index] = t.symbols.symbols.get(uint32(reader.readUvarint())).text
	}
	if scopeCount > 0 {
		scopes = texts[:scopeCount:scopeCount]
	}
	if audienceCount > 0 {
		audiences = texts[scopeCount:]
	}
	return scopes, audiences
}

// readLimits decodes what follows the lists.
func readLimits(reader *cellReader) registry.RateLimits {
	return registry.RateLimits{RevocationsPerMinute: uint32(reader.readUvarint()), WriteBytesPerMinute: reader.readUvarint()}
}

func (t *profileTable) computeFootprint() footprint {
	return t.cells.computeFootprint().add(t.chains.computeFootprint()).add(t.symbols.computeFootprint())
}

func (t *profileTable) free() {
	t.cells.free()
	t.symbols.free()
	*t = profileTable{}
}
