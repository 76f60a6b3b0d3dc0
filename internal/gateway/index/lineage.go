package index

import (
	"encoding/binary"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

const (
	kindBits = 2
	// idWordCount is the number of 64-bit integers that hold a token ID.
	idWordCount = (token.IDSize + 7) / 8
)

// Lineage is a token's kind and ancestors. It is part of the profile, so the tokens of one parent share it. The zero value
// is that of an ordinary token, and takes no space.
type Lineage struct {
	kind          validity.Kind
	ancestorCount uint8
	ancestors     [validity.MaxAncestorCount]token.ID
}

// GetAncestors returns the ancestors, of which the parent is the last.
func (l *Lineage) GetAncestors() []token.ID { return l.ancestors[:l.ancestorCount] }

func (l *Lineage) decodeRow(row *logentry.TokenRow) error {
	l.kind, l.ancestorCount = registry.GetTokenKind(row), uint8(copy(l.ancestors[:], row.ListAncestors()))
	return registry.ValidateAncestors(row)
}

// appendVarints adds a header with the kind and the number of ancestors, and then their IDs.
func (l *Lineage) appendVarints(encoded []byte) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(l.ancestorCount)<<kindBits|uint64(l.kind))
	for _, id := range l.GetAncestors() {
		var padded [8 * idWordCount]byte
		copy(padded[:], id[:])
		for word := range idWordCount {
			encoded = binary.AppendUvarint(encoded, binary.LittleEndian.Uint64(padded[8*word:]))
		}
	}
	return encoded
}

func (l *Lineage) readVarints(header uint64, reader *cellReader) {
	l.kind, l.ancestorCount = validity.Kind(header&(1<<kindBits-1)), uint8(header>>kindBits)
	for index := range l.ancestorCount {
		var padded [8 * idWordCount]byte
		for word := range idWordCount {
			binary.LittleEndian.PutUint64(padded[8*word:], reader.readUvarint())
		}
		l.ancestors[index] = token.ID(padded[:])
	}
}

func (t *profileTable) readKind(reference profileReference) validity.Kind {
	var reader cellReader
	t.open(&reader, reference)
	for range reader.readUvarint() + reader.readUvarint() {
		reader.readUvarint()
	}
	readLimits(&reader)
	var lineage Lineage
	lineage.readVarints(reader.readUvarint(), &reader)
	return lineage.kind
}

// collectLineageFacts stores the ancestors' keys in dependencies, so that a pending revocation of one delays the check.
func (x *Index) collectLineageFacts(lineage *Lineage, facts *validity.TokenFacts, dependencies []freshness.Key) {
	facts.Kind = lineage.kind
	for index := range lineage.ancestorCount {
		key, hash := x.tokens.encodeID(&lineage.ancestors[index])
		var flags uint16
		if entry := x.tokens.find(&key, hash); entry != nil {
			flags = entry.flags
		}
		facts.AddAncestor(flags&flagExists != 0, flags&flagRevoked != 0)
		dependencies[index] = freshness.Key(hash)
	}
}
