package clock

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedMachine has the clocks of a bootClock. Reading the boot time takes readDuration.
type simulatedMachine struct {
	wall, monotonic, bootTime, readDuration time.Duration
	systemCallCount                         int
}

func (m *simulatedMachine) advance(duration time.Duration) {
	m.wall, m.monotonic, m.bootTime = m.wall+duration, m.monotonic+duration, m.bootTime+duration
}

func (m *simulatedMachine) buildClock() *bootClock {
	return &bootClock{
		readRuntimeClocks: func() (int64, time.Duration) { return int64(m.wall), m.monotonic },
		readBootTime: func() time.Duration {
			defer m.advance(m.readDuration)
			m.systemCallCount++
			return m.bootTime
		},
	}
}

func TestBootClockIncludesSuspensionsWithFewSystemCalls(t *testing.T) {
	machine := &simulatedMachine{wall: 1000 * time.Hour, bootTime: time.Hour}
	tested := machine.buildClock()
	for range 1000 {
		require.Equal(t, machine.bootTime, tested.readTime())
		machine.advance(calibrationInterval / 100)
	}
	require.Equal(t, 10, machine.systemCallCount)

	tested.readTime()
	machine.wall, machine.bootTime = machine.wall+time.Millisecond, machine.bootTime+time.Millisecond
	require.Equal(t, machine.bootTime, tested.readTime(), "a suspension")
	for _, step := range []time.Duration{time.Minute, -time.Hour} {
		machine.wall += step
		require.Equal(t, machine.bootTime, tested.readTime(), "step=%s", step)
	}
	machine.bootTime += time.Second
	machine.advance(calibrationInterval)
	require.Equal(t, machine.bootTime, tested.readTime(), "a suspension that a step has hidden")
}

func TestBootClockRepeatsAnInterruptedCalibration(t *testing.T) {
	machine := &simulatedMachine{bootTime: time.Hour}
	tested := machine.buildClock()
	tested.readTime()
	machine.advance(calibrationInterval)
	machine.readDuration = time.Second
	reading := tested.readTime()
	require.Equal(t, machine.bootTime, reading, "the earlier offset stays")

	machine.wall, machine.bootTime = machine.wall+time.Minute, machine.bootTime+time.Minute
	start := machine.bootTime
	require.GreaterOrEqual(t, tested.readTime(), start)
	machine.readDuration = 0
	require.Equal(t, machine.bootTime, tested.readTime())
}

func TestMonotonicTimeNeverDecreasesAcrossGoroutines(t *testing.T) {
	var latest, decreaseCount atomic.Int64
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for range 100_000 {
				earlier, now := latest.Load(), int64(new(Clock).Monotonic())
				if now < earlier {
					decreaseCount.Add(1)
				}
				latest.Store(now)
			}
		})
	}
	readers.Wait()
	require.Zero(t, decreaseCount.Load())
}
