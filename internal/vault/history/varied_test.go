package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/vault/history"
)

// writeBoundaryDocuments archives one segment with a document of every shape, and returns its last sequence.
func (f *fixture) writeBoundaryDocuments() uint64 {
	generator := dataset.Generator{Seed: 1}
	for index, shape := range dataset.BoundaryShapes() {
		f.clock.Advance(time.Millisecond)
		entry := putDocument(generator.AccountName(index), generator.BuildDocument(uint64(index), shape), f.clock.Now())
		require.NoError(f, f.shard.Append(f.Context(), [][]byte{f.log.Add(entry)}))
	}
	require.NoError(f, f.shard.Finalize(f.Context()))
	return f.log.GetHead().GetSequence()
}

func TestDocumentsOfEveryShapeSurviveAnImageAndARebuiltIndex(t *testing.T) {
	f := newFixture(t, 1)
	last := f.writeBoundaryDocuments()
	f.requireState(last)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.reopen("/data")
	f.requireState(last - 1)
	f.requireState(last)
	f.requireIntact()
}

func TestFailedDocumentReadReportsTheGapOfItsSegment(t *testing.T) {
	f := newFixture(t, 1)
	last := f.writeBoundaryDocuments()
	path := f.listFiles("segments")[0]
	content := f.readFile(path)
	content[len(content)/2] ^= 1
	f.writeFile(path, content)

	// The image's read holds the lock that signing needs.
	var damage *history.SegmentDamageError
	require.ErrorAs(t, f.shard.BuildImage(t.Context()), &damage)
	expected := [][2]uint64{{1, last}}
	require.Equal(t, expected, listGapBounds([]history.Gap{*damage.Entries}))
	require.Len(t, f.shard.ListReadDamage(), 1)

	require.NoError(t, f.shard.RecordReadDamage(t.Context()))
	require.Equal(t, expected, listGapBounds(f.shard.ListGaps()))
	require.Empty(t, f.shard.ListReadDamage())
}
