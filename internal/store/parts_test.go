package store

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/pacing"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestPartSizeFollowsTheRate(t *testing.T) {
	steps := slices.Repeat([]*nodepb.RestoreStep{{}}, 2*maxPartCost/stepCostBytes+1)
	for rate, expectedCost := range map[int64]int{1 << 20: minPartCost, 125 << 20: 256 << 10, 16 << 30: maxPartCost} {
		pacer := pacing.NewController(nil).AddPacer(rate, restoreSlowdown)
		parts := slices.Collect(splitForPacing(steps, pacer))
		require.Len(t, parts[0], expectedCost/stepCostBytes)
		require.Len(t, slices.Concat(parts...), len(steps))
		require.Len(t, parts[len(parts)-1], 1)
	}
}

// The cursor would otherwise move past the steps of the rejected part.
func TestNoPartFollowsARejectedOne(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	call, evaluatedCount := &restoreCall{store: leader.store}, 0
	rejection := &tessalyv1.Error{Reason: tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION}
	for _, result := range []*tessalyv1.Error{nil, rejection, nil} {
		addRestoreTask(call, Task{Priority: PriorityBackground, Pacer: leader.store.pacing.restore}, new(nodepb.ApplyRestoreStepsRequest),
			func(registry.Reader, registry.Environment, *nodepb.ApplyRestoreStepsRequest) (registry.RestoreOutcome, error) {
				evaluatedCount++
				return registry.RestoreOutcome{Response: &nodepb.RestoreJobsResponse{Error: result}}, nil
			})
	}
	response, err := call.submit(newContext(t), 0)
	require.NoError(t, err)
	require.Same(t, rejection, response.GetError())
	require.Equal(t, 2, evaluatedCount)
}

func TestWritesPassAPacedTask(t *testing.T) {
	leader := startCluster(t, nil).waitForLeader(0)
	pacer := pacing.NewController(leader.store.options.Clock.Monotonic).AddPacer(1, restoreSlowdown)
	var evaluatedCount atomic.Int32
	task := Task{Priority: PriorityBackground, Pacer: pacer, PacedBytes: 1 << 20, Evaluate: func(registry.Reader, registry.Environment) (registry.Outcome, error) {
		evaluatedCount.Add(1)
		return registry.Outcome{}, nil
	}}
	leader.store.submitParts(newContext(t), 0, []Task{task, task}, func(registry.Outcome, error) {})
	waitUntil(t, "the first part is evaluated", func() bool { return evaluatedCount.Load() > 0 })
	leader.write(buildCreateAccount("live", nil))
	require.EqualValues(t, 1, evaluatedCount.Load())
}

func TestBatchCommitsInSeveralParts(t *testing.T) {
	const accountCount = 4 * minPartCost / stepCostBytes
	leader := startCluster(t, nil).waitForLeader(0)
	var last *tessalyv1.WriteResult
	for index := range accountCount {
		last = leader.write(buildCreateAccount(fmt.Sprint("account-", index), nil))
	}
	job := leader.openRestoreJob(0, last.GetCommitTime())
	steps := registrytest.ComputeRestoreSteps(t, registrytest.Rows{}, leader.readRowsAt(job.GetFenceSequence()), registry.NameRange{})

	// The second call repeats steps that are all at or before the cursor.
	for range 2 {
		response, err := leader.connectRestoreApplyService().ApplyRestoreSteps(newContext(t), &nodepb.ApplyRestoreStepsRequest{JobId: testJobID, Steps: steps})
		require.NoError(t, err)
		require.Nil(t, response.GetError())
		require.EqualValues(t, accountCount, response.GetJobs()[0].GetReport().GetAccountsRemoved())
		require.Equal(t, steps[len(steps)-1].GetAccount(), response.GetJobs()[0].GetCursorAccount())
	}
	require.GreaterOrEqual(t, leader.write(buildCreateAccount("later", nil)).GetRevision(), job.GetFenceSequence()+4)
}
