package client_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

const batchTimeout = 10 * time.Second

func setBatchTimeout(options *client.Options) { options.RequestTimeout = batchTimeout }

// buildLargeBatch returns a batch that costs like 2,500 operations.
func buildLargeBatch() []client.Operation {
	return slices.Repeat([]client.Operation{client.CreateAccount{Name: "payments", Document: make([]byte, 250<<10)}}, 10)
}

func TestExcessBatchesFailUnsentInsteadOfTimingOut(t *testing.T) {
	const callerCount, commitInterval = 60, 500 * time.Millisecond
	runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
		turn := make(chan struct{}, 1)
		cluster.setHandler(func(_ context.Context, _ int, request proto.Message) (proto.Message, error) {
			operations := request.(*tessalyv1.BatchWriteRequest).GetOperations()
			if operations[0].GetRevokeAccount() == nil {
				turn <- struct{}{}
				time.Sleep(commitInterval)
				<-turn
			}
			return &tessalyv1.BatchWriteResponse{Results: slices.Repeat([]*tessalyv1.WriteResult{committed}, len(operations))}, nil
		})
		writer, operations := cluster.openClient(t, setBatchTimeout), buildLargeBatch()
		var callers sync.WaitGroup
		var committedCount atomic.Int64
		for index := range callerCount {
			if index == 2 {
				// Before the first result, only the cluster's refusals bound the queue, and this one has none.
				time.Sleep(commitInterval + time.Millisecond)
			}
			callers.Go(func() {
				if _, err := writer.WriteBatch(t.Context(), operations); err == nil {
					committedCount.Add(1)
				} else {
					assert.Equal(t, client.ReasonOverloaded, client.ReasonOf(err))
					assert.Equal(t, client.OutcomeRejected, client.OutcomeOf(err))
				}
			})
		}
		time.Sleep(commitInterval / 2)
		startTime := time.Now()
		_, err := writer.WriteBatch(t.Context(), slices.Repeat([]client.Operation{client.RevokeAccount{Name: "payments"}}, 100))
		assert.NoError(t, err)
		assert.Zero(t, time.Since(startTime), "a batch of revocations waits for no other batch")
		callers.Wait()
		require.GreaterOrEqual(t, committedCount.Load(), int64(batchTimeout/2/commitInterval))
		require.Len(t, cluster.getRequests(), int(committedCount.Load())+1, "no batch is sent twice, or in vain")
	})
}

func TestClientHoldsNoBatchOfRevocationsBack(t *testing.T) {
	const batchCount, batchLength = 4, 5000
	runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
		cluster.setHandler(func(ctx context.Context, _ int, _ proto.Message) (proto.Message, error) {
			<-ctx.Done()
			return nil, errUnavailable
		})
		writer := cluster.openClient(t, setBatchTimeout)
		var callers sync.WaitGroup
		for range batchCount {
			callers.Go(func() {
				_, err := writer.WriteBatch(t.Context(), slices.Repeat([]client.Operation{client.RevokeAccount{Name: "payments"}}, batchLength))
				assert.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err))
			})
		}
		time.Sleep(time.Millisecond)
		assert.Len(t, cluster.getRequests(), batchCount)
		callers.Wait()
	})
}

func TestBatchWithAnUnknownAttemptIsRepeatedUntilItsTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
		startTime, operations := time.Now(), buildLargeBatch()
		cluster.setHandler(func(_ context.Context, callIndex int, _ proto.Message) (proto.Message, error) {
			if callIndex == 0 {
				return nil, errUnavailable
			} else if time.Since(startTime) < batchTimeout*6/10 {
				return nil, errOverloaded
			}
			return &tessalyv1.BatchWriteResponse{Results: slices.Repeat([]*tessalyv1.WriteResult{committed}, len(operations))}, nil
		})
		_, err := cluster.openClient(t, setBatchTimeout).WriteBatch(t.Context(), operations)
		require.NoError(t, err)
	})
}

func TestRefusedBatchIsRepeatedSeldomAndStaysRejected(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
		cluster.setHandler(func(context.Context, int, proto.Message) (proto.Message, error) {
			time.Sleep(750 * time.Millisecond)
			return nil, errOverloaded
		})
		_, err := cluster.openClient(t, setBatchTimeout).WriteBatch(t.Context(), buildLargeBatch())
		require.Equal(t, client.ReasonOverloaded, client.ReasonOf(err))
		require.Equal(t, client.OutcomeRejected, client.OutcomeOf(err))
		require.InDelta(t, 4, len(cluster.getRequests()), 1)
	})
}

// Like a gateway, the mock gives a step three quarters of the attempt's time.
func TestAttemptTimeoutGrowsForABatchThatAGatewayEndsEarly(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *mockCluster) {
		const stepDuration = 4 * time.Second
		operations := buildLargeBatch()
		cluster.setHandler(func(ctx context.Context, _ int, _ proto.Message) (proto.Message, error) {
			deadline, _ := ctx.Deadline()
			stepTimeout := time.Until(deadline) * 3 / 4
			if time.Sleep(min(stepTimeout, stepDuration)); stepTimeout < stepDuration {
				return nil, errUnavailable
			}
			return &tessalyv1.BatchWriteResponse{Results: slices.Repeat([]*tessalyv1.WriteResult{committed}, len(operations))}, nil
		})
		_, err := cluster.openClient(t, func(options *client.Options) { options.RequestTimeout = time.Minute }).WriteBatch(t.Context(), operations)
		require.NoError(t, err)
	})
}
