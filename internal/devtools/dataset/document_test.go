package dataset

import (
	"bytes"
	"encoding/json"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/registry"
)

// noStoredForm is the format of an empty document.
const noStoredForm = -1

func getStoredFormat(document []byte) int {
	if stored := registry.CompressDocument(document); len(stored) > 0 {
		return int(stored[0])
	}
	return noStoredForm
}

// The test finds the encoder's size boundaries by bisection, so it fails when one moves or a new one appears.
// Repeated content compresses at every size, so that only the size decides its format.
func TestBoundaryShapesCoverBothSidesOfEveryEncoderBoundary(t *testing.T) {
	getFormat := func(size int) int { return getStoredFormat(generator.BuildDocument(0, Shape{ContentRepeated, size})) }
	shapes := append(BoundaryShapes(), Shape{ContentRepeated, 0})
	var boundaries []int
	for size := 0; size < MaxDocumentSize; {
		next, format := min(size+size/4+1, MaxDocumentSize), getFormat(size)
		if getFormat(next) != format {
			next = size + sort.Search(next-size, func(offset int) bool { return getFormat(size+offset) != format })
			boundaries = append(boundaries, next)
			require.Contains(t, shapes, Shape{ContentRepeated, next - 1})
			require.Contains(t, shapes, Shape{ContentRepeated, next})
		}
		size = next
	}
	require.Len(t, boundaries, 3, "expected the boundaries between no stored form, raw, DEFLATE and zstd")
}

func TestBoundaryShapesCoverEveryStoredFormat(t *testing.T) {
	coveredFormats := map[int]bool{}
	largestStoredSize, totalSize := 0, 0
	for index, shape := range BoundaryShapes() {
		document := generator.BuildDocument(uint64(index), shape)
		require.Len(t, document, shape.Size)
		stored := registry.CompressDocument(document)
		decoded, err := registry.DecompressDocument(stored)
		require.NoError(t, err, shape)
		require.True(t, bytes.Equal(document, decoded), shape)
		coveredFormats[getStoredFormat(document)] = true
		largestStoredSize, totalSize = max(largestStoredSize, len(stored)), totalSize+shape.Size
	}
	require.Equal(t, MaxDocumentSize+1, largestStoredSize)
	require.Len(t, BoundaryShapes(), 68)
	require.Equal(t, 12, (totalSize+1<<19)>>20)

	generatedFormats := map[int]bool{}
	for index := range uint64(1000) {
		generatedFormats[getStoredFormat(generator.Document(index))] = true
	}
	require.Equal(t, generatedFormats, coveredFormats)
	require.Len(t, coveredFormats, 4)
}

func TestJSONDocumentsAreValidAtEverySize(t *testing.T) {
	sizes := []int{32 << 10, MaxDocumentSize}
	for size := range 600 {
		sizes = append(sizes, 1+size)
	}
	for _, size := range sizes {
		require.True(t, json.Valid(generator.BuildDocument(uint64(size), Shape{ContentJSON, size})), "size=%d", size)
	}
	stored := registry.CompressDocument(generator.BuildDocument(0, Shape{ContentJSON, MeanDocumentSize}))
	require.InDelta(t, 4, float64(MeanDocumentSize)/float64(len(stored)), 0.5)
}

func TestDocumentsAreRepeatableAndDifferByIndex(t *testing.T) {
	for content := range ContentRandom + 1 {
		shape, documents := Shape{content, 32}, map[string]bool{}
		for index := range uint64(1000) {
			documents[string(generator.BuildDocument(index, shape))] = true
			documents[string(generator.BuildDocument(index, shape))] = true
		}
		require.Len(t, documents, 1000, content)
	}
}

func TestDocumentSizesSpanTheLimitWithTheStatedMean(t *testing.T) {
	sizes, totalSize := make([]int, 200_000), 0
	for index := range sizes {
		sizes[index] = generator.DocumentShape(uint64(index)).Size
		totalSize += sizes[index]
	}
	require.Zero(t, slices.Min(sizes))
	require.Equal(t, MaxDocumentSize, slices.Max(sizes))
	require.InEpsilon(t, MeanDocumentSize, totalSize/len(sizes), 0.05)
	require.InEpsilon(t, 4<<10, getMedian(sizes), 0.1)
}

func BenchmarkDocument(b *testing.B) {
	b.SetBytes(MeanDocumentSize)
	for index := uint64(0); b.Loop(); index++ {
		generator.Document(index)
	}
}
