package statedb

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The rows are in the block cache, so no read would notice.
func TestScrubFindsDamageThatNothingReads(t *testing.T) {
	for _, suffix := range []string{blobSuffix, tableSuffix} {
		for name, damage := range damages {
			t.Run(suffix+"/"+name, func(t *testing.T) {
				options := createDB(t)
				db, err := Open(options)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, db.pebble.Close()) })
				readConsistentIndex(t, openView(t, db, 1))
				require.NoError(t, db.Scrub(t.Context(), time.Second))

				require.NoError(t, damage(findNewestFile(t, options, suffix)))
				require.ErrorIs(t, db.Scrub(t.Context(), time.Second), ErrCorrupt)
				require.ErrorIs(t, db.Err(), ErrCorrupt)
			})
		}
	}
}

func TestScrubToleratesCompactionsAndImports(t *testing.T) {
	db := openDB(t, vfs.NewMem())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = db.Scrub(t.Context(), time.Millisecond)
		}
		result <- err
	}()
	for index := uint64(11); index < 60; index++ {
		writeIndex(t, db, 1, index)
		importIndex(t, db, 2, index)
		require.NoError(t, compactShard(t, db, 1))
	}
	cancel()
	require.NoError(t, <-result)
	require.NoError(t, db.Err())
}
