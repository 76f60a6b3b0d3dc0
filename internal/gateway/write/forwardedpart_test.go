package write

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

// silentStore answers a write only when its test does.
type silentStore struct {
	refusingStore
	attempts chan silentAttempt
}

type silentAttempt struct {
	request *nodepb.WriteRequest
	done    func([]*tessalyv1.WriteResult, error)
}

func (s silentStore) StartWrite(_ context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error)) {
	s.attempts <- silentAttempt{request, done}
}

func startSilentWrite(t *testing.T) (*testWriter, <-chan silentAttempt, <-chan tessalyv1.ErrorReason) {
	writer, store, reasons := buildRefusingWriter(nil), silentStore{attempts: make(chan silentAttempt, 1)}, make(chan tessalyv1.ErrorReason)
	writer.setLeader(store)
	t.Cleanup(writer.workers.close)
	go func() { reasons <- deleteAccount(t, writer, writer.stampWrite(0)) }()
	synctest.Wait()
	return writer, store.attempts, reasons
}

func TestUnansweredWriteEndsAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		writer, attempts, reasons := startSilentWrite(t)
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, <-reasons)
		require.Equal(t, routing.LeaderTimeout, time.Since(startTime))
		(<-attempts).done([]*tessalyv1.WriteResult{{}}, nil)
		synctest.Wait()
		require.Zero(t, writer.admission.forwardedBytes.Load(), "the late reply must release nothing again")
	})
}

func TestWriteToADeposedLeaderIsRepeatedAndItsLateReplyIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, attempts, reasons := startSilentWrite(t)
		first := <-attempts
		writer.advanceTerm()
		second := <-attempts
		require.True(t, first.request.GetFirstAttempt())
		require.False(t, second.request.GetFirstAttempt())
		require.Equal(t, first.request.GetRequestId(), second.request.GetRequestId())

		first.done([]*tessalyv1.WriteResult{{Error: &tessalyv1.Error{Reason: tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED}}}, nil)
		synctest.Wait()
		second.done([]*tessalyv1.WriteResult{{Error: &tessalyv1.Error{Reason: tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND}}}, nil)
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND, <-reasons)
		require.Zero(t, writer.admission.forwardedBytes.Load())
	})
}

func TestWriteToAStalledShardGivesUpItsShareOfTheCPUs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, attempts, reasons := startSilentWrite(t)
		limiter, backlog := writer.admission.CPU, writer.getShards()[0].backlog
		require.True(t, limiter.TryAcquire(overload.PriorityNormal, int(limiter.GetLimit())-1))
		backlog.tick(0)
		require.False(t, limiter.TryAcquire(overload.PriorityNormal, 1), "the write has the last share")

		for elapsed := TickInterval; elapsed < 400*time.Millisecond; elapsed += TickInterval {
			backlog.tick(elapsed)
		}
		isAdmitted := limiter.TryAcquire(overload.PriorityNormal, 1)
		(<-attempts).done([]*tessalyv1.WriteResult{{}}, nil)
		<-reasons
		require.True(t, isAdmitted)
		require.False(t, limiter.TryAcquire(overload.PriorityNormal, 1), "the reply must release nothing again")
	})
}
