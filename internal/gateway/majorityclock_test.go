package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/freshness"
)

func TestMajorityClockOverridesOneWrongClock(t *testing.T) {
	const trueOffset, monotonic, step = int64(1000 * time.Hour), time.Minute, int64(time.Hour)
	const delay = int64(400 * time.Millisecond)
	trueTime := trueOffset + int64(monotonic)
	for name, test := range map[string]struct {
		ownError, probeError int64
		zoneErrors           map[string]int64
		expectedAgree        bool
	}{
		"all agree":                            {0, 0, map[string]int64{"a": 0, "b": 0, "c": 0}, true},
		"another zone stepped":                 {0, 0, map[string]int64{"a": 0, "b": step, "c": 0}, true},
		"own zone ahead":                       {step, 0, map[string]int64{"a": step, "b": 0, "c": 0}, false},
		"own clock behind":                     {-step, 0, map[string]int64{"a": 0, "b": 0, "c": 0}, false},
		"slow links":                           {0, 0, map[string]int64{"a": 0, "b": -delay, "c": -delay}, true},
		"own clock ahead, and no prompt probe": {step, step, map[string]int64{"a": step, "b": 0, "c": 0}, false},
	} {
		t.Run(name, func(t *testing.T) {
			offsets := map[string][]int64{}
			for zone, zoneError := range test.zoneErrors {
				offsets[zone] = []int64{trueOffset + zoneError}
			}
			var majority majorityClock
			now := freshness.Instant{Monotonic: monotonic, Wall: trueTime + test.ownError}
			majority.update(offsets, trueOffset+test.probeError, now)
			expiryTime, agrees := majority.correct(now)
			require.Equal(t, trueTime, expiryTime)
			require.Equal(t, test.expectedAgree, agrees)
		})
	}
}

func TestClockSampleIgnoresDelayedMessagesAndFollowsABackwardStep(t *testing.T) {
	var sample clockSample
	sample.observe(1000)
	sample.rotate()
	sample.observe(400)
	require.EqualValues(t, 1000, sample.estimate())
	sample.rotate()
	require.EqualValues(t, 400, sample.estimate())
	sample.rotate()
	require.EqualValues(t, 400, sample.estimate(), "a silent store keeps its estimate")
}
