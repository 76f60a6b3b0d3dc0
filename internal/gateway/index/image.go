package index

import (
	"cmp"
	"io"
	"unsafe"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// ImageVersion must increase with any change of a table's layout, of the hash function, or of what the index keeps of a row.
const ImageVersion = 2

// WriteImage writes the index as it is in memory, with its secrets and its horizon. It may run concurrently with Lookup.
func (x *Index) WriteImage(writer io.Writer) error {
	c := &coder{writer: writer}
	x.code(c)
	return c.err
}

// ReadImage returns the index that WriteImage wrote. It trusts what it reads, so reader must return only verified bytes of
// this ImageVersion.
func ReadImage(reader io.Reader) (*Index, error) {
	x, c := New(1), &coder{reader: reader}
	if x.code(c); c.err != nil {
		x.Free()
		return nil, c.err
	}
	return x, nil
}

func (x *Index) code(c *coder) {
	x.tokens.code(c)
	x.aliases.code(c)
	x.accounts.code(c)
	x.profiles.code(c)
	x.rules.code(c)
	codeValue(c, &x.listSearch)
	codeValue(c, &x.watermark)
	codeValue(c, &x.epoch)
	codeValue(c, &x.quarantinedThrough)
	codeMap(c, x.prefixRevocations, func(prefix *string, sequence *uint64) {
		c.codeString(prefix)
		codeValue(c, sequence)
	})
	codeSlice(c, &x.prefixLengths)
	codeValue(c, &x.tokenCount)
	codeValue(c, &x.accountCount)
}

func (t *tokenTable) code(c *coder) {
	codeValue(c, &t.keyEncoder)
	codeValue(c, &t.horizon)
	codeValue(c, &t.blockCount)
	codeLengthOf(c, &t.partitions)
	for index := range t.partitions {
		partition := &t.partitions[index]
		codeValue(c, &partition.count)
		codeValue(c, &partition.earliestPeriod)
		codeBlocks(c, &partition.blocks, &tokenBlocks)
	}
}

func (t *aliasTable) code(c *coder) {
	codeValue(c, &t.hasher)
	codeValue(c, &t.blockCount)
	codeLengthOf(c, &t.partitions)
	for index := range t.partitions {
		codeValue(c, &t.partitions[index].count)
		codeBlocks(c, &t.partitions[index].blocks, &aliasBlocks)
	}
}

func (t *accountTable) code(c *coder) {
	codeValue(c, &t.hasher)
	codeValue(c, &t.count)
	codeSlice(c, &t.buckets)
	t.entries.codeOffHeap(c)
	t.nameTails.codeOffHeap(c)
	codeMap(c, t.overflow, func(name *string, references *map[uint64]accountReference) {
		if c.codeString(name); c.isReading() {
			*references = make(map[uint64]accountReference)
		}
		codeMap(c, *references, func(uid *uint64, reference *accountReference) {
			codeValue(c, uid)
			codeValue(c, reference)
		})
	})
}

func (t *profileTable) code(c *coder) {
	codeValue(c, &t.hasher)
	t.cells.codeOffHeap(c)
	t.chains.code(c)
	t.symbols.code(c)
}

func (t *chainTable) code(c *coder) {
	codeValue(c, &t.count)
	codeSlice(c, &t.buckets)
}

func (t *symbolTable) code(c *coder) {
	codeValue(c, &t.hasher)
	codeValue(c, &t.textBytes)
	t.chains.code(c)
	t.symbols.code(c, func(first *symbol) {
		page := unsafe.Slice(first, t.symbols.getPageLength())
		for index := range page {
			if c.codeString(&page[index].text); c.isReading() {
				page[index].text = shareText(page[index].text)
			}
			codeValue(c, &page[index].referenceCount)
			codeValue(c, &page[index].next)
		}
	})
}

func (s *slab[Value]) codeOffHeap(c *coder) {
	s.code(c, func(first *Value) { codeValue(c, (*tokenBlock)(unsafe.Pointer(first))) })
}

// code relies on a page being allocated exactly if it has a used value.
func (s *slab[Value]) code(c *coder, codePage func(first *Value)) {
	codeValue(c, &s.valueCount)
	codeSlice(c, &s.vacantPages)
	codeSlice(c, &s.usedBits)
	codeLengthOf(c, &s.pages)
	for page := 0; page < len(s.pages) && c.err == nil; page++ {
		if s.usedBits[page] != [2]uint64{} {
			if c.isReading() {
				s.allocatePage(uint32(page))
			}
			codePage(s.pages[page])
		}
	}
}

// code adds the rules that it reads anew, because an Identity is valid in one process only.
func (t *ruleTable) code(c *coder) {
	entries := t.byID
	if c.isReading() {
		entries = make(map[token.ID]ruleEntry)
	}
	codeMap(c, entries, func(id *token.ID, entry *ruleEntry) {
		codeValue(c, id)
		if codeSlice(c, &entry.row); c.isReading() && c.err == nil {
			row, rule := new(logentry.TokenRow), new(tessalyv1.FederationRule)
			c.err = cmp.Or(row.UnmarshalVTUnsafe(entry.row), rule.UnmarshalVTUnsafe(row.GetFederationRule()))
			t.add(*id, entry.row, rule)
		}
	})
}
