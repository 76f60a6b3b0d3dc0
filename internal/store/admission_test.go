package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestPrincipalThatFillsTheQueueNeitherExcludesNorDelaysOthers(t *testing.T) {
	var queue jobQueue
	bulk, other := new(principalUsage), new(principalUsage)
	buildJob := func(usage *principalUsage) *job {
		return &job{Task: Task{Priority: PriorityWrite}, submission: &submission{usage: usage}}
	}
	for range maxQueueLength {
		require.NoError(t, queue.push(buildJob(bulk)))
	}
	requireCode(t, codes.ResourceExhausted, queue.push(buildJob(bulk)))
	passing, oldest := buildJob(other), queue.jobs[PriorityWrite][0]
	require.NoError(t, queue.push(passing))

	bulk.addUnreleasedBytes(PriorityWrite, maxUnreleasedBytes)
	require.Same(t, passing, queue.pop(0, math.MaxInt))
	require.Nil(t, queue.pop(0, math.MaxInt))
	require.True(t, bulk.addUnreleasedBytes(PriorityWrite, -1))
	require.Same(t, oldest, queue.pop(0, math.MaxInt))
}
