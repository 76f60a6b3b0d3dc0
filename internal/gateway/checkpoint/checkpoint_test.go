package checkpoint

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
)

// tokenCount fills several frames.
const tokenCount = 20_000

func buildState(t *testing.T, shard uint32) State {
	state := State{Shard: shard, Position: freshness.Position{Sequence: 7, Hash: 8}, Index: index.New(token.MaxShardCount)}
	t.Cleanup(state.Index.Free)
	var change index.Change
	for number := range uint64(tokenCount) {
		var id token.ID
		binary.BigEndian.PutUint64(id[token.IDSize-8:], number)
		require.NoError(t, change.DecodeRow(logentry.TokenKey(logentry.KindToken, "a", 1, id), nil))
		state.Index.Apply(&change)
	}
	return state
}

func newDirectory(t *testing.T) Directory {
	return Directory{FS: vfs.Default, Path: filepath.Join(t.TempDir(), "checkpoints")}
}

func loadTokenCount(directory Directory, shard uint32) (int, error) {
	file, err := directory.Open(shard)
	if file == nil {
		return 0, err
	}
	defer file.Close()
	loaded, err := file.ReadIndex()
	if err != nil {
		return 0, err
	}
	defer loaded.Free()
	return loaded.ComputeStatistics().TokenCount, nil
}

func TestSavedStateIsReadAndRemoved(t *testing.T) {
	directory, state := newDirectory(t), buildState(t, 3)
	require.NoError(t, directory.Save(t.Context(), []State{state}))
	actual, err := loadTokenCount(directory, 3)
	require.NoError(t, err)
	require.Equal(t, tokenCount, actual)
	file, err := directory.Open(3)
	require.NoError(t, err)
	require.Equal(t, state.Position, file.Position)
	require.NoError(t, file.Remove())
	file, err = directory.Open(3)
	require.NoError(t, err)
	require.Nil(t, file)
}

func TestDamagedCheckpointIsRejected(t *testing.T) {
	directory := newDirectory(t)
	readFile := func(shard uint32) []byte {
		require.NoError(t, directory.Save(t.Context(), []State{buildState(t, shard)}))
		content, err := os.ReadFile(directory.locate(shard))
		require.NoError(t, err)
		return content
	}
	otherShard, earlier, intact := readFile(1), readFile(0), readFile(0)
	const frameSize = frameDataSize + checksumSize
	flipBit := func(offset int) []byte {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1
		return damaged
	}
	for name, content := range map[string][]byte{
		"empty":                 {},
		"zeros":                 make([]byte, len(intact)),
		"bit in the header":     flipBit(13),
		"bit in a later frame":  flipBit(2*frameSize + 5),
		"bit in the last frame": flipBit(len(intact) - checksumSize - 1),
		"cut at a frame":        intact[:2*frameSize],
		"cut by a byte":         intact[:len(intact)-1],
		"swapped frames":        slices.Concat(intact[:frameSize], intact[2*frameSize:3*frameSize], intact[frameSize:2*frameSize], intact[3*frameSize:]),
		"rest of another file":  slices.Concat(intact[:frameSize], earlier[frameSize:]),
		"file of another shard": otherShard,
	} {
		require.NoError(t, os.WriteFile(directory.locate(0), content, 0o600))
		_, err := loadTokenCount(directory, 0)
		require.Error(t, err, name)
	}
}

func TestSaveLeavesNoFileWithoutTimeOrSpace(t *testing.T) {
	directory, states := newDirectory(t), []State{buildState(t, 0)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, directory.Save(ctx, states), context.Canceled)
	directory.ReservedBytes = 1 << 62
	require.ErrorContains(t, directory.Save(t.Context(), states), "available_bytes=")
	names, err := directory.FS.List(directory.Path)
	require.NoError(t, err)
	require.Empty(t, names)
}
