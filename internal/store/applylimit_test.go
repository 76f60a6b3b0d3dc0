package store

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// startBatch sends the first attempt of a batch of creations, and delivers the call's error.
func (n *testNode) startBatch(prefix string) <-chan error {
	operations := make([]*tessalyv1.Operation, minBatchOperations)
	for index := range operations {
		operations[index] = buildCreateAccount(fmt.Sprint(prefix, index), nil)
	}
	request, result := buildRequest(n.cluster.t, operations...), make(chan error, 1)
	request.FirstAttempt = true
	n.store.StartWrite(newContext(n.cluster.t), request, func(_ []*tessalyv1.WriteResult, err error) { result <- err })
	return result
}

func TestBatchesWaitForTheApplierWhileOtherWritesPass(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	leader.write(buildCreateAccount("payments", nil))
	leader.store.SetApplyDelay(time.Hour)
	require.NoError(t, leader.store.getReplica(0).applier.enqueue(applyBacklogBytes, func() error { return nil }))
	require.NoError(t, <-leader.startBatch("first/"), "a shard may have one unapplied proposal of batches")

	refused := leader.startBatch("second/")
	leader.write(buildRevokeToken(leader.write(buildIssueToken("payments")).GetTokenId()))
	requireCode(t, codes.ResourceExhausted, <-refused)
	waitUntil(t, "the leader counts as blocked", leader.store.getReplica(0).IsBlocked)

	leader.store.SetApplyDelay(0)
	waitUntil(t, "the backlog is applied", func() bool { return leader.store.unappliedBytes.Load() == 0 })
	// This fails if the refused batch had an effect.
	leader.write(buildCreateAccount("second/0", nil))
	require.NoError(t, <-leader.startBatch("third/"))
}

func TestApplyLimitHoldsBatchesBeforeSingleWritesAndNeverARevocation(t *testing.T) {
	const proposedSequence = 10
	batches := [priorityCount]bool{PriorityRevocationBatch: true, PriorityBatch: true}
	for backlog, expected := range map[applyBacklog][priorityCount]bool{
		{storeBytes: batchBacklogBytesPerCore - 1, shardBytes: maxBatchInFlightBytes - 1}: {},
		{storeBytes: applyBacklogBytes}:                                     batches,
		{shardBytes: maxBatchInFlightBytes}:                                 batches,
		{storeBytes: writeBacklogBytes}:                                     {PriorityRevocationBatch: true, PriorityWrite: true, PriorityBatch: true},
		{storeBytes: writeBacklogBytes, appliedSequence: proposedSequence}:  {},
		{storeBytes: maxApplyQueueBytes, appliedSequence: proposedSequence}: batches,
	} {
		var limit applyLimit
		backlog.shardBytes = max(backlog.shardBytes, 1)
		for priority := range priorityCount {
			limit.proposedSequences[priority] = proposedSequence
		}
		require.False(t, limit.update(time.Hour, backlog))
		require.Equal(t, expected, limit.isHeld, "%+v", backlog)
		require.Equal(t, expected != [priorityCount]bool{}, limit.update(time.Hour+maxApplyPause, backlog), "%+v", backlog)
	}
}

func TestFloodThatFillsAShardIsNoStallWhileTheApplierAdvances(t *testing.T) {
	var limit applyLimit
	backlog, now := applyBacklog{shardBytes: maxInFlightBytes[PriorityWrite], isFull: true}, time.Hour
	for range 10 {
		backlog.appliedSequence++
		require.False(t, limit.update(now, backlog))
		now += maxApplyPause - 1
		require.False(t, limit.update(now, backlog))
	}
	require.True(t, limit.update(now+1, backlog))
}

func TestLaterPartOfABatchPrecedesNewerBatchesButNoSingleWrite(t *testing.T) {
	var queue jobQueue
	buildJob := func(priority Priority, startTime time.Duration) *job {
		return &job{Task: Task{Priority: priority}, submission: &submission{usage: new(principalUsage), startTime: startTime}}
	}
	newer, single, laterPart := buildJob(PriorityBatch, 2), buildJob(PriorityWrite, 3), buildJob(PriorityBatch, 1)
	require.NoError(t, queue.push(newer))
	require.NoError(t, queue.push(single))
	queue.pushAdmitted(laterPart)
	for _, expected := range []*job{single, laterPart, newer} {
		require.Same(t, expected, queue.pop(0, math.MaxInt))
	}
}
