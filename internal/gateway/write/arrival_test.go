package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// The gateway is frozen for an hour between two attempts of its own.
func TestRepeatedWriteKeepsItsArrivalTime(t *testing.T) {
	var writer *testWriter
	var forwardedTimes []int64
	laterCommitTime := time.Now().Add(time.Hour).UnixNano()
	writer = buildRefusingWriter(func(request *nodepb.WriteRequest) error {
		if forwardedTimes = append(forwardedTimes, request.GetArrivalTime()); len(forwardedTimes) > 1 {
			return status.Error(codes.DeadlineExceeded, "the write is too old")
		}
		writer.observeCommitTime(0, laterCommitTime, time.Now().UnixNano())
		return status.Error(codes.Unavailable, "the leader has changed")
	})

	attemptTime := time.Now().UnixNano()
	arrival := writer.stampWrite(attemptTime)
	arrivalTime := arrival.computeTime(0)
	require.GreaterOrEqual(t, arrivalTime, attemptTime-int64(registry.MaxWriteDelay))
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, deleteAccount(t, writer, arrival), "the first attempt may have committed")
	require.Equal(t, []int64{arrivalTime, arrivalTime}, forwardedTimes)
	require.Equal(t, arrivalTime, arrival.computeTime(0))

	// The gateway's clocks have not advanced, but it has seen a later commit time.
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_ATTEMPT_EXPIRED, deleteAccount(t, writer, writer.stampWrite(attemptTime)))
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, deleteAccount(t, writer, writer.stampWrite(0)))
	require.Equal(t, []int64{arrivalTime, arrivalTime, laterCommitTime}, forwardedTimes)
}

// Only shard 1 has committed while the clocks were an hour ahead. Shard 0 expires its request IDs by the correct time.
func TestArrivalTimeIgnoresTheCommitTimesOfOtherShards(t *testing.T) {
	var forwardedTimes []int64
	writer := buildRefusingWriter(func(request *nodepb.WriteRequest) error {
		forwardedTimes = append(forwardedTimes, request.GetArrivalTime())
		return status.Error(codes.DeadlineExceeded, "the write is too old")
	})
	now, steppedTime := time.Now().UnixNano(), time.Now().Add(time.Hour).UnixNano()
	writer.observeCommitTime(1, steppedTime, steppedTime)
	writer.observeCommitTime(0, now, now)

	for _, attemptTime := range []int64{now, 0} {
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, deleteAccount(t, writer, writer.stampWrite(attemptTime)))
	}
	require.Len(t, forwardedTimes, 2)
	for _, arrivalTime := range forwardedTimes {
		require.Error(t, registry.CheckWriteDelay(arrivalTime, now+int64(registry.RequestRetention)), "the leader accepts an attempt whose request ID has expired")
	}
	require.Equal(t, steppedTime, writer.stampWrite(0).computeTime(1))
}

func TestArrivalTimeForgetsCommitTimesThatARecoveryLost(t *testing.T) {
	var times shardCommitTimes
	times.recordTime(0, int64(2*time.Hour))
	times.lowerTime(0, 0)
	require.EqualValues(t, 2*time.Hour, times.current.Load().getTime(0))
	times.lowerTime(0, int64(time.Hour))
	require.EqualValues(t, time.Hour, times.current.Load().getTime(0))
}
