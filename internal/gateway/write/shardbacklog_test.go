package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/gateway/admit"
	"github.com/tessaly/registry/internal/gateway/routing"
)

// fillBacklog enters share until the shard refuses it, and returns how often it was accepted.
func fillBacklog(t *testing.T, writer *Writer, target *shard, share backlogShare) (acceptedCount int) {
	t.Helper()
	for ; ; acceptedCount++ {
		if err := writer.admission.enterBacklog(target, share); err != nil {
			require.Equal(t, &target.number, apierror.FindOverloadedShard(err))
			return acceptedCount
		}
	}
}

func TestStalledShardsLeaveMemoryForTheOthers(t *testing.T) {
	writer, share := new(Writer), backlogShare{byteCount: admit.RequestOverhead, isSingle: true}
	stalled, healthy := newShard(0), newShard(1)
	stalledCount := fillBacklog(t, writer, stalled, share)
	require.Equal(t, int(budget.ComputeConnectionLimit(admit.WriteBudgetBytes))/admit.RequestOverhead/2, stalledCount)
	require.NoError(t, writer.admission.enterBacklog(stalled, backlogShare{}), "a revocation")
	require.Equal(t, stalledCount/2, fillBacklog(t, writer, healthy, share))

	for range stalledCount {
		writer.admission.leaveBacklog(stalled, share, false, routing.LeaderTimeout)
	}
	require.Equal(t, stalledCount/2, fillBacklog(t, writer, healthy, share), "the timed-out writes have returned their memory")
}

func TestStandingQueueOfAShardIsLimitedToItsThroughput(t *testing.T) {
	const burstInterval, answerCount = 250 * time.Millisecond, 100
	writer, slow, single := new(Writer), newShard(0), backlogShare{byteCount: 1, isSingle: true}
	for range 4 * answerCount {
		require.NoError(t, writer.admission.enterBacklog(slow, single))
	}
	var now time.Duration
	runInterval := func(latency time.Duration) {
		slow.backlog.tick(now + burstInterval/2)
		for range answerCount {
			writer.admission.leaveBacklog(slow, single, true, latency)
		}
		now += burstInterval
		slow.backlog.tick(now)
	}
	for range 3 {
		runInterval(time.Second)
	}
	require.Equal(t, answerCount, fillBacklog(t, writer, slow, single), "two bursts may wait, and one does")
	require.NoError(t, writer.admission.enterBacklog(slow, backlogShare{byteCount: 1}), "a part of a batch")
	require.NoError(t, writer.admission.enterBacklog(newShard(1), single))

	runInterval(time.Millisecond)
	for range 10 * answerCount {
		require.NoError(t, writer.admission.enterBacklog(slow, single))
	}
}

// simulateWrites offers two single writes per millisecond for 30 s. computeAnswerTime gives the time at which an accepted
// write is answered, in order. maxLatency covers the last 10 s.
func simulateWrites(computeAnswerTime func(now time.Duration) time.Duration) (refusedCount int, maxLatency time.Duration) {
	const duration, settleTime = 30 * time.Second, 20 * time.Second
	type write struct{ sendTime, answerTime time.Duration }
	writer, target, single := new(Writer), newShard(0), backlogShare{byteCount: 1, isSingle: true}
	var waiting []write
	for now := time.Duration(0); now < duration; now += time.Millisecond / 2 {
		if now == settleTime {
			maxLatency = 0
		}
		for ; len(waiting) > 0 && waiting[0].answerTime <= now; waiting = waiting[1:] {
			maxLatency = max(maxLatency, now-waiting[0].sendTime)
			writer.admission.leaveBacklog(target, single, true, now-waiting[0].sendTime)
		}
		target.backlog.tick(now)
		if writer.admission.enterBacklog(target, single) == nil {
			waiting = append(waiting, write{now, computeAnswerTime(now)})
		} else {
			refusedCount++
		}
	}
	return refusedCount, maxLatency
}

func TestLongLatencyWithoutAQueueRefusesNoWrite(t *testing.T) {
	for _, latency := range []time.Duration{450 * time.Millisecond, 600 * time.Millisecond, 950 * time.Millisecond} {
		// A disk that commits in groups makes a write wait for the running group, and then for its own.
		for _, groupInterval := range []time.Duration{time.Microsecond, latency} {
			for _, onsetTime := range []time.Duration{0, 2 * latency} {
				refusedCount, _ := simulateWrites(func(now time.Duration) time.Duration {
					if now < onsetTime {
						return now + time.Millisecond
					}
					return (now + groupInterval + latency).Truncate(groupInterval)
				})
				assert.Zero(t, refusedCount, "latency=%s group_interval=%s onset_time=%s", latency, groupInterval, onsetTime)
			}
		}
	}
}

func TestQueueOfASaturatedShardStaysShort(t *testing.T) {
	for _, serviceTime := range []time.Duration{520 * time.Microsecond, time.Millisecond, 2 * time.Millisecond} {
		for _, stallTime := range []time.Duration{0, 700 * time.Millisecond, 2 * time.Second} {
			idleTime := stallTime
			_, maxLatency := simulateWrites(func(now time.Duration) time.Duration {
				idleTime = max(idleTime, now) + serviceTime
				return idleTime
			})
			assert.LessOrEqual(t, maxLatency, 510*time.Millisecond, "service_time=%s stall_time=%s", serviceTime, stallTime)
		}
	}
}
