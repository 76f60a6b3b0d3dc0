package history

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// The clock is simulated, so the durations are exact.
func TestCompactionRateFollowsTheBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		category      vfs.DiskWriteCategory
		sublevelCount int
		expected      time.Duration
	}{
		"shallow level 0": {compactionCategory, 0, time.Second},
		"deep level 0":    {compactionCategory, pacedSublevelCount + 2*sublevelsPerDoubling, time.Second / 4},
		"flush":           {"pebble-memtable-flush", 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer := newCompactionPacer(vfs.NewMem())
			ctx, cancel := context.WithCancel(t.Context())
			go pacer.followBacklog(ctx, func() int { return test.sublevelCount })
			synctest.Wait()
			file, err := pacer.Create("000001.sst", test.category)
			require.NoError(t, err)
			startTime, block := time.Now(), make([]byte, compactionBurstBytes)
			for range baseCompactionRate / compactionBurstBytes {
				_, err := file.Write(block)
				require.NoError(t, err)
			}
			require.InDelta(t, test.expected, time.Since(startTime), float64(20*time.Millisecond), name)
			cancel()
			synctest.Wait()
			require.Equal(t, rate.Inf, pacer.limiter.Limit(), name)
		})
	}
}

// Pebble exports no constant for the category of its compactions.
func TestPebbleCompactionsReachTheLimiter(t *testing.T) {
	pacer := newCompactionPacer(vfs.NewMem())
	pacer.limiter = rate.NewLimiter(0, compactionBurstBytes)
	database, err := pebble.Open("", &pebble.Options{FS: pacer, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.NoSync))
		require.NoError(t, database.Flush())
	}
	require.EqualValues(t, compactionBurstBytes, pacer.limiter.Tokens(), "after flushes")
	require.NoError(t, database.Compact(t.Context(), []byte("a"), []byte("z"), false))
	require.Less(t, pacer.limiter.Tokens(), float64(compactionBurstBytes), "after a compaction")
	require.NoError(t, database.Close())
}
