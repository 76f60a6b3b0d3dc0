package pacing

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const baselineSyncLatency = time.Millisecond

func (s *simulation) recordSyncs(count int, latency time.Duration) {
	for range count {
		s.controller.RecordSync(latency)
	}
}

// newDiskSimulation returns a simulation whose work has run at the baselines of the writes and of the log's frames.
func newDiskSimulation() *simulation {
	s := newSimulation()
	observe := func(rate float64) {
		s.observeWrites(math.Inf(1))(rate)
		s.recordSyncs(minEventCount, baselineSyncLatency)
	}
	s.run(time.Second, 0, observe)
	s.run(sampleInterval, testMinRate/2, observe)
	return s
}

// countWindowParts returns the number of parts that may be unfinished.
func (s *simulation) countWindowParts() (count int) {
	for ; s.pacer.hasWindowSpace(); count++ {
		s.pacer.unfinishedBytes += testPartBytes
	}
	s.pacer.unfinishedBytes = 0
	return count
}

func TestWindowFollowsSlowFramesWithoutWaitingForASample(t *testing.T) {
	s := newDiskSimulation()
	fullCount := s.countWindowParts()
	require.Greater(t, fullCount, 2)
	s.recordSyncs(100, baselineSyncLatency+baselineLatency/toleratedSyncDivisor)
	require.Equal(t, fullCount, s.countWindowParts())
	s.recordSyncs(1, time.Minute)
	require.Equal(t, 1, s.countWindowParts())
	s.recordSyncs(1000, baselineSyncLatency)
	require.Equal(t, fullCount, s.countWindowParts())
}

func TestDiskThatWasSlowBeforeTheWorkKeepsTheWindow(t *testing.T) {
	s := newSimulation()
	observe := func(rate float64) {
		s.observeWrites(math.Inf(1))(rate)
		s.recordSyncs(minEventCount, time.Second)
	}
	s.run(time.Second, 0, observe)
	s.run(time.Second, testMinRate/2, observe)
	require.EqualValues(t, 1, s.controller.disk.computeWindowShare())
}

func TestFramesWithoutABaselineKeepTheWindow(t *testing.T) {
	s := newSimulation()
	s.run(time.Second, 0, s.observeWrites(math.Inf(1)))
	s.run(time.Second, testMinRate/2, func(float64) { s.recordSyncs(minEventCount, time.Second) })
	require.EqualValues(t, 1, s.controller.disk.computeWindowShare())
}

func TestFramesThatWaitForAProcessorKeepTheWindow(t *testing.T) {
	const schedulerLatency = 5 * time.Millisecond
	s := newDiskSimulation()
	s.run(sampleInterval, testMinRate/2, func(float64) {
		s.scheduler = totals{count: minEventCount, sum: minEventCount * schedulerLatency}
		s.recordSyncs(100, 4*schedulerLatency)
	})
	require.EqualValues(t, 1, s.controller.disk.computeWindowShare())
}
