package loadgen

import (
	"fmt"
	"math/rand/v2"
)

const (
	// MaxDocumentBytes bounds the mean document size, so that a preload batch holds several documents.
	MaxDocumentBytes = 128 << 10
	corpusBytes      = 8 << 20
)

// documentSource returns documents as slices of one corpus of policy statements, which costs neither
// CPU nor allocation. The share of random characters makes a 12 KB document compress about 4:1 in zstd.
type documentSource struct {
	corpus    []byte
	meanBytes int
}

func newDocumentSource(meanBytes int, seed uint64) documentSource {
	if meanBytes == 0 {
		return documentSource{}
	}
	random := rand.New(rand.NewPCG(seed, 0))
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

// sampleDocument returns a read-only document of 0.5 to 1.5 times the mean size.
func (s documentSource) sampleDocument(random *rand.Rand) []byte {
	if s.meanBytes == 0 {
		return nil
	}
	size := s.meanBytes/2 + random.IntN(s.meanBytes+1)
	start := random.IntN(len(s.corpus) - size)
	return s.corpus[start : start+size : start+size]
}
