package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/apierror"
)

// fillBacklog enters share until the shard refuses it, and returns how often it was accepted.
func fillBacklog(t *testing.T, g *Gateway, target *shard, share backlogShare) (acceptedCount int) {
	t.Helper()
	for ; ; acceptedCount++ {
		if err := g.enterBacklog(target, share); err != nil {
			require.Equal(t, &target.number, apierror.FindOverloadedShard(err))
			return acceptedCount
		}
	}
}

func TestStalledShardsLeaveMemoryForTheOthers(t *testing.T) {
	g, share := new(Gateway), backlogShare{byteCount: requestOverhead, isSingle: true}
	stalled, healthy := newShard(0), newShard(1)
	stalledCount := fillBacklog(t, g, stalled, share)
	require.Equal(t, writeBudgetBytes/requestOverhead/2, stalledCount)
	require.NoError(t, g.enterBacklog(stalled, backlogShare{}), "a revocation")
	require.Equal(t, stalledCount/2, fillBacklog(t, g, healthy, share))

	for range stalledCount {
		g.leaveBacklog(stalled, share, false, leaderTimeout)
	}
	require.Equal(t, stalledCount/2, fillBacklog(t, g, healthy, share), "the timed-out writes have returned their memory")
}

func TestStandingQueueOfAShardIsLimitedToItsThroughput(t *testing.T) {
	const burstInterval, answerCount = 250 * time.Millisecond, 100
	g, slow, single := new(Gateway), newShard(0), backlogShare{byteCount: 1, isSingle: true}
	for range 4 * answerCount {
		require.NoError(t, g.enterBacklog(slow, single))
	}
	var now time.Duration
	runInterval := func(latency time.Duration) {
		slow.backlog.tick(now + burstInterval/2)
		for range answerCount {
			g.leaveBacklog(slow, single, true, latency)
		}
		now += burstInterval
		slow.backlog.tick(now)
	}
	for range 3 {
		runInterval(time.Second)
	}
	require.Equal(t, answerCount, fillBacklog(t, g, slow, single), "two bursts may wait, and one does")
	require.NoError(t, g.enterBacklog(slow, backlogShare{byteCount: 1}), "a part of a batch")
	require.NoError(t, g.enterBacklog(newShard(1), single))

	runInterval(time.Millisecond)
	for range 10 * answerCount {
		require.NoError(t, g.enterBacklog(slow, single))
	}
}
