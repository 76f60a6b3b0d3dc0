package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/vault/history"
)

func TestRecentPositionsAreCheckedWithoutReadingSegments(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.write(25)
	require.NoError(t, f.shard.Append(t.Context(), f.generate(25)))
	countReadBytes := func(first, last uint64) int64 {
		before, _ := f.archive.CountBytesRead()
		for sequence := first; sequence <= last; sequence++ {
			position := proto.CloneOf(f.log.Positions[sequence])
			require.NoError(t, f.shard.CheckPosition(t.Context(), position))
			position.Hash[0]++
			require.ErrorIs(t, f.shard.CheckPosition(t.Context(), position), history.ErrFork)
		}
		after, _ := f.archive.CountBytesRead()
		return after - before
	}
	// The entries are 100 ms apart, so the last three seconds start at sequence 20.
	require.Zero(t, countReadBytes(20, 50))
	require.Positive(t, countReadBytes(19, 19))

	f.skip(3)
	require.NoError(t, f.shard.Append(t.Context(), f.generate(5)))
	require.Zero(t, countReadBytes(53, 58))
	require.Positive(t, countReadBytes(40, 50))
	require.ErrorIs(t, f.shard.CheckPosition(t.Context(), f.log.Positions[52]), history.ErrNotCovered)
}
