package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTickersShareTheirWakeUps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var firstTime time.Time
		for _, interval := range []time.Duration{WakeInterval, 2 * WakeInterval, 5 * WakeInterval} {
			time.Sleep(7 * time.Millisecond)
			ticker, previous := NewTicker(interval), time.Now()
			for index := range 3 {
				tickTime := <-ticker.C
				if firstTime.IsZero() {
					firstTime = tickTime
				}
				require.Zero(t, tickTime.Sub(firstTime)%WakeInterval)
				require.LessOrEqual(t, tickTime.Sub(previous), interval)
				require.True(t, index == 0 || tickTime.Sub(previous) == interval, "a late receiver must not shift the ticks")
				time.Sleep(3 * time.Millisecond)
				ticker.Advance()
				previous = tickTime
			}
			ticker.Stop()
		}
		require.Equal(t, 30*time.Millisecond, AlignDelay(30*time.Millisecond))
	})
}
