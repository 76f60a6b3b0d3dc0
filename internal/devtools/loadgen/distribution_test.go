package loadgen

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestZipfMatchesItsDefinition(t *testing.T) {
	const rankCount, sampleCount = 1_000, 1_000_000
	distribution, random := newZipf(rankCount), rand.New(rand.NewPCG(1, 2))
	counts := make([]float64, rankCount+1)
	for range sampleCount {
		counts[distribution.sampleRank(random)]++
	}
	require.Zero(t, counts[0])
	normalizer := 0.0
	for rank := 1; rank <= rankCount; rank++ {
		normalizer += math.Pow(float64(rank), -zipfExponent)
	}
	for rank := 1; rank <= rankCount; rank++ {
		expected := sampleCount * math.Pow(float64(rank), -zipfExponent) / normalizer
		require.InDelta(t, expected, counts[rank], 5*math.Sqrt(expected), "rank=%d", rank)
	}
}

func TestHotSetMovesGradually(t *testing.T) {
	const rankCount = 1_000
	distribution := newPopularity(30_000_000, 1)
	for divisor, expectedMovedCount := range map[int64]float64{1: rankCount, 10: rankCount / 10} {
		movedCount := 0
		for rank := range uint64(rankCount) {
			if distribution.locateRank(rank, 0) != distribution.locateRank(rank, hotSetPeriod/time.Duration(divisor)) {
				movedCount++
			}
		}
		require.InDelta(t, expectedMovedCount, movedCount, 30)
	}
}

func TestDocumentsHaveTheStandardSizeAndCompression(t *testing.T) {
	const documentCount = 500
	meanBytes := StandardWorkload().DocumentBytes
	source, random := newDocumentSource(newRecordSource(DatasetUniform, 1, ""), meanBytes), rand.New(rand.NewPCG(1, 2))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	var size, compressedSize float64
	for range documentCount {
		document := source.sampleDocument(random)
		size += float64(len(document))
		compressedSize += float64(len(encoder.EncodeAll(document, nil)))
	}
	require.InEpsilon(t, meanBytes, size/documentCount, 0.05)
	require.InDelta(t, 4, size/compressedSize, 0.2)
}
