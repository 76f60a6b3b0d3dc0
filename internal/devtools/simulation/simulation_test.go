//go:build linux && !race && !simulation

package simulation_test

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const defaultSeedCount = 40

func readSetting(t *testing.T, name string, defaultValue uint64) uint64 {
	t.Helper()
	if os.Getenv(name) == "" {
		return defaultValue
	}
	value, err := strconv.ParseUint(os.Getenv(name), 10, 64)
	require.NoError(t, err, name)
	return value
}

// TestSimulation runs TESSALY_SEED_COUNT seeds from TESSALY_FIRST_SEED on, or replays TESSALY_SEED with its logs and
// its history. TESSALY_FAULTS limits the faults.
func TestSimulation(t *testing.T) {
	program, faults := buildSimulator(t), os.Getenv("TESSALY_FAULTS")
	if os.Getenv("TESSALY_SEED") != "" {
		result := program.runSeed(t.Context(), readSetting(t, "TESSALY_SEED", 0), faults, true)
		fmt.Print(result.output)
		require.NoError(t, result.err)
		return
	}
	firstSeed, seedCount := readSetting(t, "TESSALY_FIRST_SEED", 0), readSetting(t, "TESSALY_SEED_COUNT", defaultSeedCount)
	program.runSeeds(t.Context(), runtime.GOMAXPROCS(0), firstSeed, seedCount, faults, func(result outcome) bool {
		if result.err != nil {
			t.Errorf("%v: %s", result.err, result)
		}
		return true
	})
}

// The last line of the output has a digest of the history, which includes the time of every response in nanoseconds.
func TestReplayIsExact(t *testing.T) {
	program, outputs := buildSimulator(t), map[uint64]string{}
	for range 2 {
		program.runSeeds(t.Context(), runtime.GOMAXPROCS(0), 0, readSetting(t, "TESSALY_SEED_COUNT", 4), "", func(result outcome) bool {
			if first, isReplay := outputs[result.seed]; isReplay {
				assert.Equal(t, first, result.output, "seed=%d", result.seed)
			}
			outputs[result.seed] = result.output
			return assert.Contains(t, result.output, "history_sha256=")
		})
	}
}
