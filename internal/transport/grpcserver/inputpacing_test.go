package grpcserver

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/admission/overload"
)

func TestOnlyLargeInputOfCallsThatAreNotInlineIsPaced(t *testing.T) {
	// One processor gives a round a known size.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	countRemainingUnits := func(pacer *overload.InputPacer) (count int) {
		for pacer.TryTake(overload.MinPacedInputBytes) {
			count++
		}
		return count
	}
	roundUnitCount := countRemainingUnits(overload.NewInputPacer())
	for name, test := range map[string]struct {
		isInline                     bool
		byteCount, expectedUnitCount int
	}{
		"large":            {false, 2 * overload.MinPacedInputBytes, roundUnitCount - 2},
		"small":            {false, overload.MinPacedInputBytes / 2, roundUnitCount},
		"large and inline": {true, 2 * overload.MinPacedInputBytes, roundUnitCount},
	} {
		server := startServer(t, nil, func(options *Options) {
			if !test.isInline {
				options.InlineMethods = nil
			}
		})
		client, _ := server.dial(t)
		require.NoError(t, callEcho(t.Context(), client, buildRandomBytes(test.byteCount)), name)
		require.Equal(t, test.expectedUnitCount, countRemainingUnits(server.inputPacer), name)
		// The round is used up, so this call must wait for the next.
		require.NoError(t, callEcho(t.Context(), client, buildRandomBytes(2<<20)), name)
	}
}
