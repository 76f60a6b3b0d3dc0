package store

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/pacing"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/storepb"
)

func TestRestoreYieldsToAnApplyBacklogAndStillProgresses(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	var last *tessalyv1.WriteResult
	for index := range 40 {
		last = leader.write(buildCreateAccount(fmt.Sprint("account-", index), nil))
	}
	job := leader.openRestoreJob(0, last.GetCommitTime())
	steps := registrytest.ComputeRestoreSteps(t, registrytest.Rows{}, leader.readRowsAt(job.GetFenceSequence()), registry.NameRange{})
	leader.write(buildCreateAccount("live", nil))
	issued := leader.write(buildIssueToken("live"))

	leader.store.SetApplyDelay(time.Hour)
	require.NoError(t, leader.store.getReplica(0).applier.enqueue(applyBacklogBytes, func() error { return nil }))
	vault := leader.connectRestoreApplyService()
	waitUntil(t, "the restore rate is far below its minimum", func() bool {
		response, err := vault.ApplyRestoreSteps(newContext(t), &nodepb.ApplyRestoreStepsRequest{JobId: testJobID, Steps: steps})
		require.NoError(t, err)
		require.Equal(t, steps[len(steps)-1].GetAccount(), response.GetJobs()[0].GetCursorAccount())
		return leader.store.pacing.restore.GetRate() < float64(leader.store.options.MinRestoreRate)/4
	})
	leader.write(buildRevokeToken(issued.GetTokenId()))

	leader.store.SetApplyDelay(0)
	waitUntil(t, "the overload has ended", func() bool {
		return !leader.store.host.IsOverloaded() && leader.store.pacing.restore.GetRate() >= float64(leader.store.options.MinRestoreRate)
	})
}

func TestCatchUpDelay(t *testing.T) {
	const batchCount, headTime = 10, time.Hour
	for _, test := range []struct {
		name string
		// Each batch costs one second at the pacer's rate, divided by rateFactor, and spans batchInterval of history.
		rateFactor         int64
		lag, batchInterval time.Duration
		expectedDelay      time.Duration
	}{
		{name: "recent entries", rateFactor: 1, lag: maxUnpacedLag, batchInterval: 100 * time.Millisecond},
		{name: "pacer's rate", rateFactor: 10, lag: 10 * time.Minute, batchInterval: 7 * time.Second, expectedDelay: 100 * time.Millisecond},
		{name: "minimum speed", rateFactor: 1, lag: 10 * time.Minute, batchInterval: minCatchUpSpeed * time.Millisecond, expectedDelay: time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				feed := newPacedFeed(headTime, test.rateFactor)
				var startTime time.Time
				// The first two batches are not measured, because they may use the pacer's burst.
				for index := range batchCount + 2 {
					if index == 2 {
						startTime = time.Now()
					}
					require.NoError(t, feed.paceCatchUp(t.Context(), encodeBatch(headTime-test.lag+time.Duration(index)*test.batchInterval)))
				}
				require.InDelta(t, batchCount*test.expectedDelay, time.Since(startTime), 0.05*float64(batchCount*test.expectedDelay))
			})
		})
	}
}

func TestCatchUpNeverLeavesAStreamSilentBeyondTheMaximumDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := newPacedFeed(time.Hour, 1)
		require.NoError(t, feed.cursor.replica.store.pacing.catchUp.Wait(t.Context(), 1000*feedEntryCostBytes, math.MaxInt64))
		require.NoError(t, feed.paceCatchUp(t.Context(), encodeBatch(time.Minute)))
		startTime := time.Now()
		require.NoError(t, feed.paceCatchUp(t.Context(), encodeBatch(30*time.Minute)))
		require.Equal(t, maxCatchUpDelay, time.Since(startTime))
	})
}

// newPacedFeed returns a feed without a stream, whose pacer allows about batchesPerSecond results of encodeBatch.
func newPacedFeed(headTime time.Duration, batchesPerSecond int64) *feedStream {
	origin := time.Now()
	controller := pacing.NewController(func() time.Duration { return time.Since(origin) })
	source := &replica{store: &Store{}}
	source.store.pacing.catchUp = controller.AddPacer(batchesPerSecond*feedEntryCostBytes, catchUpSlowdown)
	source.committed.Store(&storepb.AppliedState{Position: &logentry.Position{CommitTime: int64(headTime)}})
	return &feedStream{cursor: logCursor{replica: source}}
}

func encodeBatch(commitTime time.Duration) [][]byte {
	return [][]byte{logentry.Encode(&logentry.Entry{Sequence: 1, CommitTime: int64(commitTime)})}
}

func TestDefaultMinimumRestoreRateFollowsTheCores(t *testing.T) {
	for coreCount, expected := range map[int]int64{1: 16 << 20, 2: 16 << 20, 3: 24 << 20, 64: 32 << 20} {
		require.Equal(t, expected, scaleMinRate(defaultMinRestoreRate, coreCount), "core_count=%d", coreCount)
	}
}

func TestOnlyLargeBatchesOfOrdinaryWritesArePaced(t *testing.T) {
	pacers := backgroundPacing{batches: new(pacing.Pacer)}
	for name, test := range map[string]struct {
		priority                  Priority
		operationCount, byteCount int
		isPaced                   bool
	}{
		"large batch":    {PriorityWrite, 300, minPacedBatchBytes, true},
		"small batch":    {PriorityWrite, 300, minPacedBatchBytes - 1, false},
		"large document": {PriorityWrite, 1, registry.MaxDocumentSize, false},
		"revocations":    {PriorityRevocation, 300, minPacedBatchBytes, false},
	} {
		tasks := []Task{{Priority: test.priority, PacedBytes: test.byteCount}, {PacedBytes: test.operationCount * stepCostBytes}}
		pacers.paceLargeBatch(tasks, test.operationCount)
		require.Equal(t, test.isPaced, tasks[0].Pacer != nil, name)
		require.Nil(t, tasks[1].Pacer, name)
	}
}
