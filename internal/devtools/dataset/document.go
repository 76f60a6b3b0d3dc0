package dataset

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

const (
	// MaxDocumentSize equals the registry's limit.
	MaxDocumentSize = 1 << 20
	// MeanDocumentSize is the mean size of Generator.Document, to within 5%.
	MeanDocumentSize = 12 << 10

	// One document in boundaryPeriod has one of the BoundaryShapes.
	boundaryPeriod  = 250
	jsonCorpusBytes = 4 << 20
)

// Content is the kind of bytes in a document, which decides how well it compresses.
type Content uint8

const (
	// ContentJSON is a valid JSON array of policy statements. At 12 KB it compresses about 4:1.
	ContentJSON Content = iota
	// ContentRepeated repeats eight bytes, so it compresses at every size and by the highest ratio.
	ContentRepeated
	// ContentMixed is JSON followed by random bytes, in any proportion.
	ContentMixed
	// ContentRandom is incompressible.
	ContentRandom
)

func (c Content) String() string { return [...]string{"json", "repeated", "mixed", "random"}[c] }

// Shape is the content and the size in bytes of a document.
type Shape struct {
	Content Content
	Size    int
}

// String returns a name for a subtest or an account, such as "json-32768".
func (s Shape) String() string { return fmt.Sprintf("%s-%d", s.Content, s.Size) }

// sizeBoundaries are the sizes from which some layer treats a document differently. Those of the encoder apply to
// the document itself. The others apply to its stored form or to a message around it, which only an incompressible
// document reaches, so BoundaryShapes also has one that is smaller by envelopeSize.
var sizeBoundaries = []int{
	1,               // The document has a row.
	64,              // The encoder tries DEFLATE.
	512,             // The state database moves the value to a blob file.
	16 << 10,        // A request takes several HTTP/2 frames and TLS records.
	32 << 10,        // The encoder uses zstd.
	64 << 10,        // The size exceeds 16 bits; the Raft log and the vault treat the entry as large.
	128 << 10,       // A write leaves the shared streams; zstd uses several blocks.
	256 << 10,       // An entry fills a Raft proposal; the vault reads the value alone.
	MaxDocumentSize, // The raw stored form exceeds the limit by its format byte.
}

// envelopeSize exceeds what a request or a log entry adds to a document.
const envelopeSize = 4 << 10

var boundaryShapes = func() []Shape {
	shapes := []Shape{{ContentJSON, 0}}
	for _, boundary := range sizeBoundaries {
		for _, content := range []Content{ContentJSON, ContentRepeated, ContentRandom} {
			if boundary > 1 {
				shapes = append(shapes, Shape{content, boundary - 1})
			}
			shapes = append(shapes, Shape{content, boundary})
		}
		if boundary > 1 {
			shapes = append(shapes, Shape{ContentMixed, boundary}, Shape{ContentRandom, max(boundary-envelopeSize, boundary/2)})
		}
	}
	return shapes
}()

// BoundaryShapes returns the shapes of 68 documents, 12 MiB together, that cover every stored format and both
// sides of every size boundary. Pass each to Generator.BuildDocument.
func BoundaryShapes() []Shape { return slices.Clone(boundaryShapes) }

var (
	documentSizeBands = []band{
		{60, 0, 0}, {40, 1, 63}, {100, 64, 511}, {330, 512, 4 << 10}, {300, 4 << 10, 16 << 10}, {115, 16 << 10, 32 << 10},
		{45, 32 << 10, 64 << 10}, {9, 64 << 10, 256 << 10}, {1, 256 << 10, MaxDocumentSize},
	}
	contentBands = []band{
		{750, int(ContentJSON), int(ContentJSON)}, {50, int(ContentRepeated), int(ContentRepeated)},
		{100, int(ContentMixed), int(ContentMixed)}, {100, int(ContentRandom), int(ContentRandom)},
	}
)

// DocumentShape returns the shape of Document(index) without building it. 6% of the documents are empty, the
// median has 4 KB, and 1% exceed 64 KB. Three in four are JSON.
func (g Generator) DocumentShape(index uint64) Shape {
	hash := g.hashAttribute(attributeDocumentShape, index)
	if drawUniform(hash, boundaryPeriod) == 0 {
		return boundaryShapes[drawUniform(Hash(hash, 1), len(boundaryShapes))]
	}
	return Shape{Content(drawFromBands(Hash(hash, 1), contentBands)), drawFromBands(Hash(hash, 2), documentSizeBands)}
}

// Document returns a new slice of 0 to MaxDocumentSize bytes. It is never nil.
func (g Generator) Document(index uint64) []byte {
	return g.BuildDocument(index, g.DocumentShape(index))
}

// BuildDocument returns a new document of the given shape. From 32 bytes on, two indexes give different documents.
func (g Generator) BuildDocument(index uint64, shape Shape) []byte {
	document, hash := make([]byte, shape.Size), g.hashAttribute(attributeDocumentBytes, index)
	switch shape.Content {
	case ContentJSON:
		fillJSON(document, hash)
	case ContentRepeated:
		for filled := copy(document, binary.LittleEndian.AppendUint64(nil, hash)); filled < len(document); {
			filled += copy(document[filled:], document[:filled])
		}
	case ContentMixed:
		jsonSize := drawUniform(Hash(hash, 1), len(document))
		fillJSON(document[:jsonSize], hash)
		fillRandom(document[jsonSize:], hash)
	case ContentRandom:
		fillRandom(document, hash)
	}
	return document
}

func fillRandom(document []byte, hash uint64) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], hash)
	_, _ = rand.NewChaCha8(seed).Read(document) // It always fills the slice.
}

// jsonCorpus is a sequence of statements, each preceded by a comma. Copying from it is cheaper than
// formatting them for each document.
type jsonCorpus struct {
	text []byte
	// offsets holds the start of each statement, and len(text).
	offsets []int
}

var getJSONCorpus = sync.OnceValue(func() *jsonCorpus {
	random := rand.New(rand.NewPCG(2, 0))
	corpus := &jsonCorpus{offsets: []int{0}}
	for len(corpus.text) < jsonCorpusBytes {
		service := chooseWord(random, nouns)
		corpus.text = fmt.Appendf(corpus.text,
			`,{"id":"%016x","effect":"allow","action":"%s:%s","resource":"%s/project-%d/%016x","condition":{"source":"10.%d.0.0/16"}}`,
			random.Uint64(), service, chooseWord(random, verbs), service, random.IntN(1000), random.Uint64(), random.IntN(256))
		corpus.offsets = append(corpus.offsets, len(corpus.text))
	}
	return corpus
})

// fillJSON writes an array of hash and of whole statements, padded with spaces. If hash does not fit, it writes a
// number.
func fillJSON(document []byte, hash uint64) {
	header := fmt.Appendf(nil, `["%016x"`, hash)
	if len(document) <= len(header) {
		for index := range document {
			document[index] = byte('1' + drawUniform(Hash(hash, uint64(index)), 9))
		}
		return
	}
	corpus, body := getJSONCorpus(), document[copy(document, header):len(document)-1]
	first, _ := slices.BinarySearch(corpus.offsets, drawUniform(hash, jsonCorpusBytes-MaxDocumentSize))
	start := corpus.offsets[first]
	end, _ := slices.BinarySearch(corpus.offsets, start+len(body)+1)
	for index := copy(body, corpus.text[start:corpus.offsets[end-1]]); index < len(body); index++ {
		body[index] = ' '
	}
	document[len(document)-1] = ']'
}
