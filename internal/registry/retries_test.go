package registry_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/registry"
)

func TestCheckWriteDelay(t *testing.T) {
	const endTime, limit = int64(1_800_000_000 * time.Second), int64(registry.MaxWriteDelay)
	for startTime, isAccepted := range map[int64]bool{
		0: true, endTime - limit: true, endTime - limit - 1: false, endTime + 2*limit: true, math.MaxInt64: true, math.MinInt64: false,
	} {
		require.Equal(t, isAccepted, registry.CheckWriteDelay(startTime, endTime) == nil, "start_time=%d", startTime)
	}
}

// The last permitted repetition is delayed by the most that a gateway accepts, and then by the most that a leader does.
func TestLatestAcceptedAttemptReturnsTheFirstResults(t *testing.T) {
	for offset := time.Duration(0); offset < 20*time.Minute; offset += 30 * time.Second {
		f := newFixture(t)
		f.advanceTime(offset)
		first := f.submit(admin, "request", createAccount("a"))
		f.advanceTime(registry.RetryWindow + 2*registry.MaxWriteDelay - time.Millisecond)
		f.sweep()
		requireEqualResults(t, first, f.submit(admin, "request", createAccount("a")))
	}
}
