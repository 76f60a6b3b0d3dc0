package poller

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPollerIsBusyWithSeveralRunnersOnHalfOfTheProcessors(t *testing.T) {
	require.False(t, (*Poller)(nil).IsBusy())
	for processorCount, minRunnerCount := range map[int]int{1: 2, 2: 2, 6: 3, 7: 4} {
		require.False(t, (&Poller{processorCount: processorCount, runnerCount: minRunnerCount - 1}).IsBusy(), "processor_count=%d", processorCount)
		require.True(t, (&Poller{processorCount: processorCount, runnerCount: minRunnerCount}).IsBusy(), "processor_count=%d", processorCount)
	}
}

func TestLongQueueOfTasksRequestsOneRunnerAtATime(t *testing.T) {
	startCount := 0
	poller := &Poller{processorCount: 2, runnerCount: 1, start: func(func()) { startCount++ }}
	for fileDescriptor := range 4 * maxTurnsPerRunner {
		poller.queueTasks(fileDescriptor)
		require.Equal(t, min(fileDescriptor/maxTurnsPerRunner, 1), startCount)
	}
	poller.isRunnerRequested = false
	poller.queueTasks(0)
	require.Equal(t, 1, startCount, "every processor has a runner")
}
