package overload

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputBeyondARoundWaitsForTheNext(t *testing.T) {
	pacer, roundBytes := NewInputPacer(), runtime.GOMAXPROCS(0)*inputRoundBytesPerCPU
	for range roundBytes / MinPacedInputBytes {
		require.True(t, pacer.TryTake(MinPacedInputBytes))
	}
	require.False(t, pacer.TryTake(MinPacedInputBytes))

	pacer.turn <- struct{}{}
	require.False(t, pacer.Take(MinPacedInputBytes, time.After(0)), "another caller is ending the round")
	<-pacer.turn
	require.True(t, pacer.Take(2*roundBytes, nil), "input of any size gets a round")
	require.False(t, pacer.TryTake(MinPacedInputBytes))
	require.True(t, pacer.Take(MinPacedInputBytes, nil))
	require.True(t, pacer.TryTake(MinPacedInputBytes))
}
