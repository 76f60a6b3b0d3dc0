package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
)

func TestManifestsOfTwoChainsInOneDirectoryLeaveAGap(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	kept := map[string][]byte{}
	for _, path := range append(f.listFiles("manifests"), f.listFiles("segments")...) {
		kept[path] = f.readFile(path)
	}
	f.generate(50)
	f.replaceChain(50, 58, 60)
	for path, content := range kept {
		require.NoError(t, f.options.FS.MkdirAll(f.options.FS.PathDir(path), 0o700))
		f.writeFile(path, content)
	}
	f.open()
	require.Equal(t, [][2]uint64{{11, 58}}, listGapBounds(f.shard.ListGaps()))
	f.backfill(f.shard.ListGaps()[0])
	f.reopen()
	f.requireState(60)
	f.requireIntact()
}

func TestLateManifestOfAnEarlierProcessMakesTheArchiveReopen(t *testing.T) {
	f := newFixture(t, 1)
	f.write(10)
	earlier := &fixture{TB: t, options: withDirectory(f.options, "/earlier"), log: f.log}
	earlier.open()
	entries := f.generate(10)
	require.NoError(t, earlier.shard.Append(t.Context(), entries[:5]))
	require.NoError(t, earlier.shard.Finalize(t.Context()))
	earlier.close()

	require.NoError(t, f.shard.Append(t.Context(), entries))
	require.ErrorIs(t, f.shard.Finalize(t.Context()), history.ErrChainExtended)
	require.ErrorIs(t, f.archive.WaitForFailure(t.Context()), history.ErrChainExtended)
	f.reopen()
	require.NoError(t, f.shard.Append(t.Context(), entries[5:]))
	f.write(1)
	f.requireState(21)
}
