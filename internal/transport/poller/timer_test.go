package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerRunsAfterItsDelayAndMayRescheduleItself(t *testing.T) {
	shared, err := GetShared()
	require.NoError(t, err)
	for _, poller := range []*Poller{shared, nil} {
		poller.NewTimer(func() {}).Schedule(time.Hour)
		for _, delay := range []time.Duration{-time.Second, 0, 50 * time.Microsecond, 3 * time.Millisecond} {
			const runCount = 3
			remainingCount, finished, startTime := runCount, make(chan struct{}), time.Now()
			var timer *Timer
			timer = poller.NewTimer(func() {
				if remainingCount--; remainingCount > 0 {
					timer.Schedule(delay)
				} else {
					close(finished)
				}
			})
			timer.Schedule(delay)
			<-finished
			require.GreaterOrEqual(t, time.Since(startTime), runCount*delay)
		}
	}
}
