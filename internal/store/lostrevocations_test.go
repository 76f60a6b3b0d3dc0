package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntryFinderReadsTheLogOfAnEarlierProcess(t *testing.T) {
	node := startCluster(t, nil).waitForLeader(0)
	result := node.write(buildCreateAccount("first", nil))
	last := node.write(buildCreateAccount("last", nil)).GetRevision()
	node.stop()
	node.start()
	node.readRowsAt(last)
	findEntry := node.store.newEntryFinder(0)
	entry, err := findEntry(result.GetRevision())
	require.NoError(t, err)
	require.Equal(t, result.GetCommitTime().AsTime().UnixNano(), entry.GetCommitTime())
	for _, sequence := range []uint64{0, 1 << 40} {
		entry, err = findEntry(sequence)
		require.NoError(t, err)
		require.Nil(t, entry, "sequence=%d", sequence)
	}
}
