package history_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
)

func TestIngestLeavesTheMinimumAndTheSpaceForACompactionOfTheIndex(t *testing.T) {
	const minimumBytes = 1 << 30
	disk := &limitedDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(2 * minimumBytes)
	f := newFixture(t, 1, useFileSystem(disk), func(options *history.Options) { options.MinimumFreeBytes = minimumBytes })
	f.write(2000)
	_, indexBytes, err := f.archive.CompactIndex(t.Context())
	require.NoError(t, err)

	disk.freeBytes.Store(minimumBytes + uint64(indexBytes) - 1)
	require.Eventually(t, func() bool { return errors.Is(f.shard.Append(t.Context(), nil), history.ErrDiskFull) }, time.Minute, time.Millisecond)
	disk.freeBytes.Store(2 * minimumBytes)
	f.write(1)
}
