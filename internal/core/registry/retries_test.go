package registry_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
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
		f.sweepFor(registry.RetryWindow + registry.MaxConnectionDelay + registry.MaxWriteDelay - time.Millisecond)
		requireEqualResults(t, first, f.submit(admin, "request", createAccount("a")))
	}
}

func TestForwardClockStepsExpireNoRequestID(t *testing.T) {
	for _, step := range []time.Duration{11 * time.Minute, time.Hour, 365 * 24 * time.Hour} {
		f := newFixture(t)
		f.sweepFor(time.Minute)
		var firsts []registry.Outcome
		submit := func(index int) registry.Outcome {
			return f.submit(admin, fmt.Sprint("request-", index), createAccount(fmt.Sprint("account-", index)))
		}
		for index := range 3 {
			firsts = append(firsts, submit(index))
			f.Now = f.Now.Add(step)
			requireEqualResults(t, firsts[index], submit(index))
			f.sweepFor(time.Minute)
		}
		// A new leader has no earlier reading of its monotonic clock.
		f.sweeper = registry.Sweeper{}
		f.sweepFor(registry.RequestRetention - 3*time.Minute)
		for index, first := range firsts {
			requireEqualResults(t, first, submit(index))
		}
		f.sweepFor(2 * registry.RequestRetention)
		require.Zero(t, f.Rows.Count(logentry.KindRequest), "step=%s", step)
	}
}
