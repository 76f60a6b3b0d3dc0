package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After a pause that stops the clocks, only the commit times advance, and they do so in steps.
func TestPauseIsDetectedFromReplayedCommitTimes(t *testing.T) {
	var detector pauseDetector
	current := writeArrival{clockTime: time.Now().UnixNano()}
	for range 10 * pauseSampleTicks {
		current.clockTime += int64(TickInterval)
		detector.recordTick(current)
	}
	require.Zero(t, detector.findResumeTime(current))

	for step := range int64(20) {
		current.commitTimes = &commitTimeList{0, current.clockTime + step*int64(commitTimeResolution)}
		detector.recordTick(current)
	}
	resumeTime := detector.findResumeTime(current)
	require.NotZero(t, resumeTime)

	// A write can be read before the first tick after a pause.
	current.clockTime += int64(time.Hour)
	require.True(t, detector.findResumeTime(current).After(resumeTime))
}
