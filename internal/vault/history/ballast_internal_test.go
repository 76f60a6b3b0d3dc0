package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBallastHasRoomForTheReplayedMemTables(t *testing.T) {
	defaults := Options{MinimumFreeBytes: 1 << 30}
	require.GreaterOrEqual(t, defaults.computeBallastBytes(), uint64(maxMemTableCount*memTableSize))
}
