package statedb

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The shards share table and blob files, which an import and a removal split into virtual tables.
func TestCheckpointHasTheShardAfterExcisesOfItsNeighbors(t *testing.T) {
	const lastIndex = 40
	fs := vfs.NewCrashableMem()
	db := openDB(t, fs)
	for index := uint64(1); index <= lastIndex; index++ {
		for shard := range uint32(4) {
			writeIndex(t, db, shard, index)
		}
		if index%7 == 0 {
			require.NoError(t, db.Flush())
		}
	}
	importIndex(t, db, 1, 100)
	require.NoError(t, db.RemoveShard(3))
	writeIndex(t, db, 2, lastIndex+1)

	for shard, expectedIndex := range []uint64{lastIndex, 100, lastIndex + 1, 0} {
		directory := fmt.Sprint("checkpoint", shard)
		require.NoError(t, db.Checkpoint(uint32(shard), directory))
		options := buildOptions(fs.CrashClone(vfs.CrashCloneCfg{}))
		options.Directory = directory
		saved, err := Open(options)
		require.NoError(t, err)
		require.Equal(t, expectedIndex, readConsistentIndex(t, openView(t, saved, uint32(shard))))
		require.NoError(t, saved.Close())
	}
}
