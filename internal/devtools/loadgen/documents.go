package loadgen

import (
	"fmt"
	"math/rand/v2"

	"github.com/tessaly/registry/internal/devtools/dataset"
)

const (
	// MaxDocumentBytes bounds the mean document size, so that a preload batch holds several documents.
	MaxDocumentBytes = 128 << 10
	corpusBytes      = 8 << 20
)

// documentSource returns the documents of writes. Uniform ones are slices of one corpus of policy statements, which
// costs neither CPU nor allocation. The share of random characters makes one of 12 KB compress about 4:1 in zstd.
type documentSource struct {
	records   recordSource
	corpus    []byte
	meanBytes int
}

func newDocumentSource(records recordSource, meanBytes int) documentSource {
	if meanBytes == 0 || records.isVaried {
		return documentSource{records: records, meanBytes: meanBytes}
	}
	random := rand.New(rand.NewPCG(records.generator.Seed, 0))
	services := []string{"storage", "queue", "compute", "billing", "ledger", "search", "metrics", "secrets"}
	actions := []string{"get", "list", "create", "update", "delete", "watch"}
	corpus := make([]byte, 0, corpusBytes+1024)
	for len(corpus) < corpusBytes {
		service := services[random.IntN(len(services))]
		corpus = fmt.Appendf(corpus,
			`{"id":"%016x","effect":"allow","action":"%s:%s","resource":"%s/project-%d/%016x/%016x","condition":{"source":"10.%d.0.0/16"}},`,
			random.Uint64(), service, actions[random.IntN(len(actions))], service, random.IntN(1000), random.Uint64(), random.Uint64(), random.IntN(256))
	}
	return documentSource{corpus: corpus, meanBytes: meanBytes}
}

// scaleShape changes the mean size of varied documents from dataset.MeanDocumentSize to about meanBytes.
func scaleShape(shape dataset.Shape, meanBytes int) dataset.Shape {
	shape.Size = min(shape.Size*meanBytes/dataset.MeanDocumentSize, dataset.MaxDocumentSize)
	return shape
}

// sampleDocument returns a read-only document. A uniform one has 0.5 to 1.5 times the mean size.
func (s documentSource) sampleDocument(random *rand.Rand) []byte {
	if s.meanBytes == 0 {
		return nil
	}
	if s.records.isVaried {
		generator, index := s.records.generator, random.Uint64()
		return generator.BuildDocument(index, scaleShape(generator.DocumentShape(index), s.meanBytes))
	}
	size := s.meanBytes/2 + random.IntN(s.meanBytes+1)
	start := random.IntN(len(s.corpus) - size)
	return s.corpus[start : start+size : start+size]
}
