package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/registry"
	"github.com/tessaly/registry/internal/registry/registrytest"
)

func TestPartSizeFollowsRateLatencyAndCallCount(t *testing.T) {
	steps := slices.Repeat([]*nodepb.RestoreStep{{}}, 2*maxRestorePartCost/restoreStepCostBytes)
	for _, test := range []struct {
		rate         float64
		callCount    int64
		expectedCost int
	}{
		{rate: 1 << 20, callCount: 1, expectedCost: minRestorePartCost},
		{rate: 32 << 20, callCount: 1, expectedCost: 768 << 10},
		{rate: 32 << 20, callCount: 4, expectedCost: 192 << 10},
		{rate: 16 << 30, callCount: 4, expectedCost: maxRestorePartCost},
	} {
		var sizer partSizer
		sizer.meanLatency.Store(int64(time.Second / 64))
		sizer.callCount.Store(test.callCount)
		part, cost := sizer.takePart(steps, test.rate)
		require.Equal(t, test.expectedCost, cost)
		require.Len(t, part, test.expectedCost/restoreStepCostBytes)
	}
}

func TestBatchCommitsInSeveralParts(t *testing.T) {
	const accountCount = 3 * minRestorePartCost / restoreStepCostBytes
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
