package barrier

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recordingSender has a clock that advances by one nanosecond with each reading.
type recordingSender struct {
	now       atomic.Int64
	sendTimes chan time.Duration
}

func (s *recordingSender) ReadTime() time.Duration { return time.Duration(s.now.Add(1)) }

func (s *recordingSender) SendRound(now time.Duration) time.Duration {
	s.sendTimes <- now
	return 100 * time.Microsecond
}

// startBarrier returns a running barrier, and a function that stops it.
func startBarrier(t *testing.T) (*Barrier, *recordingSender, func()) {
	started, sender := new(Barrier), &recordingSender{sendTimes: make(chan time.Duration, 1<<16)}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { started.Run(ctx, sender, nil) })
	stop := func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	require.Eventually(t, func() bool {
		started.mutex.Lock()
		defer started.mutex.Unlock()
		return started.sender != nil
	}, time.Minute, time.Millisecond)
	return started, sender, stop
}

type countingWaiter struct{ resumeCount int }

func (w *countingWaiter) Resume(Round) { w.resumeCount++ }

func TestWaiterIsResumedOnlyByARoundAfterItsArrival(t *testing.T) {
	tested, sender, _ := startBarrier(t)
	first, second := new(countingWaiter), new(countingWaiter)
	earlyArrival := sender.ReadTime()
	require.True(t, tested.Park(sender.ReadTime(), first))
	firstRound := <-sender.sendTimes
	require.True(t, tested.Park(firstRound, second), "an equal reading proves no order, so it needs another round")
	secondRound := <-sender.sendTimes

	tested.complete(firstRound)
	require.Equal(t, []int{1, 0}, []int{first.resumeCount, second.resumeCount})
	require.False(t, tested.Park(earlyArrival, new(countingWaiter)), "its round has completed")
	tested.complete(secondRound)
	tested.complete(firstRound)
	require.Equal(t, []int{1, 1}, []int{first.resumeCount, second.resumeCount})
	require.Equal(t, secondRound, tested.GetCompletedTime())
	require.Empty(t, sender.sendTimes, "no round is sent without a waiter")
}

func TestUnansweredRoundsPassTheWaitersToTheirShards(t *testing.T) {
	tested, sender, _ := startBarrier(t)
	waiter := new(countingWaiter)
	require.True(t, tested.Park(sender.ReadTime(), waiter))
	tested.Tick(sender.ReadTime())
	require.Zero(t, waiter.resumeCount, "it has waited for less than a tick")
	tested.Tick(sender.ReadTime())
	require.Equal(t, 1, waiter.resumeCount)
	require.False(t, tested.Park(sender.ReadTime(), waiter))

	tested.complete(<-sender.sendTimes)
	require.True(t, tested.Park(sender.ReadTime(), waiter))
}

func TestStoppedBarrierKeepsNoWaiter(t *testing.T) {
	tested, sender, stop := startBarrier(t)
	waiter := new(countingWaiter)
	require.True(t, tested.Park(sender.ReadTime(), waiter))
	stop()
	require.Equal(t, 1, waiter.resumeCount)
	require.False(t, tested.Park(sender.ReadTime(), waiter))
}

// Without a tick, a waiter whose round is never sent would block the test.
func TestEveryConcurrentWaiterGetsItsRound(t *testing.T) {
	tested, sender, _ := startBarrier(t)
	go func() {
		for {
			select {
			case sendTime := <-sender.sendTimes:
				tested.complete(sendTime)
			case <-t.Context().Done():
				return
			}
		}
	}()
	var callers sync.WaitGroup
	var earlyCount atomic.Int64
	for range 8 {
		callers.Go(func() {
			resumed := make(chan struct{}, 1)
			for range 200 {
				arrival := sender.ReadTime()
				if tested.Park(arrival, WaiterFunc(func(Round) { resumed <- struct{}{} })) {
					<-resumed
				}
				if tested.GetCompletedTime() <= arrival {
					earlyCount.Add(1)
				}
			}
		})
	}
	callers.Wait()
	require.Zero(t, earlyCount.Load())
}

func TestRoundOfSomeShardsCompletesAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tested, sender, _ := startBarrier(t)
		tested.ObserveProgress(Progress{AllShardsTime: 1, AnyShardTime: 2})
		tested.ObserveProgress(Progress{AllShardsTime: 1, AnyShardTime: 3})
		for expected := range time.Duration(3) {
			synctest.Wait()
			require.Equal(t, expected+1, tested.GetCompletedTime())
			time.Sleep(maxShardDelay)
		}
		require.Empty(t, sender.sendTimes)
	})
}

type fixedVoter time.Duration

func (v fixedVoter) GetAnsweredTime() time.Duration { return time.Duration(v) }

func TestRoundCompletesWithTheMajoritiesThatKeepUp(t *testing.T) {
	const now, recent, old = 1e9, 1e9 - 1e6, 1e6
	for name, test := range map[string]struct {
		voterSets [][]fixedVoter
		expected  Progress
	}{
		"one of three is down":        {[][]fixedVoter{{0, now, now}}, Progress{now, now}},
		"two of three lag":            {[][]fixedVoter{{old, now, 0}}, Progress{old, old}},
		"three of six are no quorum":  {[][]fixedVoter{{now, now, now, old, 0, 0}}, Progress{old, old}},
		"a shard is one round behind": {[][]fixedVoter{{now, now, 0}, {now, recent, 0}}, Progress{recent, now}},
		"a shard without a quorum":    {[][]fixedVoter{{now, now, 0}, {now, old, 0}}, Progress{now, now}},
	} {
		require.Equal(t, test.expected, ComputeProgress(test.voterSets), name)
	}
}
