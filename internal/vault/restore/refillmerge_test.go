package restore

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

type mergeCounter struct {
	nodepb.RecoveryImportServiceClient
	completionCount atomic.Int32
}

func (c *mergeCounter) MergeRevocations(_ context.Context, request *nodepb.MergeRevocationsRequest, _ ...grpc.CallOption) (*logentry.RecoveryRow, error) {
	if request.GetComplete() {
		c.completionCount.Add(1)
	}
	return &logentry.RecoveryRow{Epoch: request.GetEpoch()}, nil
}

func TestRefillOfEpochsCausesOneMergeAtItsEnd(t *testing.T) {
	requireMergeDeferredUntil(t, func(shard *history.Shard, _ *historytest.Clock) {
		require.NoError(t, shard.CompleteSkippedEpochs(t.Context()))
	})
}

func TestStalledRefillDelaysNoMerge(t *testing.T) {
	requireMergeDeferredUntil(t, func(_ *history.Shard, clock *historytest.Clock) { clock.Advance(refillStallTimeout) })
}

// requireMergeDeferredUntil requires that refilled entries cause a merge after trigger, and none before it.
func requireMergeDeferredUntil(t *testing.T, trigger func(*history.Shard, *historytest.Clock)) {
	t.Parallel()
	clock := new(historytest.Clock)
	log, shard := historytest.NewLog(0), historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
	for range 10 {
		log.Add(new(logentry.Entry))
	}
	require.NoError(t, shard.AddNewestEpochImage(t.Context(), historytest.NewCheckedImage(log.GetHead(), func(func([]*logentry.Row, error) bool) {})))
	var pollCount atomic.Int32
	counter, client := new(mergeCounter), newMockJobLeader(shard, time.Time{}, nil)
	m := &Manager{mergeSlots: semaphore.NewWeighted(1), options: Options{CopyNames: []string{"a"}, Clock: clock, Logger: slog.New(slog.DiscardHandler), FindLeader: func(uint32) (Leader, bool) {
		pollCount.Add(1)
		return Leader{Client: client, Recovery: counter, Epoch: 7}, true
	}}}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { m.followShardRecoveries(t.Context(), shard) })
	waitForCount := func(count *atomic.Int32, expected int32) {
		require.Eventually(t, func() bool { return count.Load() >= expected }, refillMergeInterval/2, time.Millisecond)
	}

	waitForCount(&counter.completionCount, 1)
	require.NoError(t, shard.Backfill(t.Context(), 0, func(yield func([][]byte, error) bool) { yield(log.Entries[:3], nil) }))
	waitForCount(&pollCount, pollCount.Load()+10)
	require.EqualValues(t, 1, counter.completionCount.Load())
	trigger(shard, clock)
	waitForCount(&counter.completionCount, 2)
}
