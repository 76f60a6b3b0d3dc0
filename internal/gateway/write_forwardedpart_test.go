package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/overload"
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

func startSilentWrite(t *testing.T) (*Gateway, <-chan silentAttempt, <-chan tessalyv1.ErrorReason) {
	g, store, reasons := buildRefusingGateway(nil), silentStore{attempts: make(chan silentAttempt, 1)}, make(chan tessalyv1.ErrorReason)
	g.options.LocalStore = store
	t.Cleanup(g.writeWorkers.close)
	go func() { reasons <- deleteAccount(t, g, g.stampWrite(0)) }()
	synctest.Wait()
	return g, store.attempts, reasons
}

func TestUnansweredWriteEndsAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		g, attempts, reasons := startSilentWrite(t)
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, <-reasons)
		require.Equal(t, leaderTimeout, time.Since(startTime))
		(<-attempts).done([]*tessalyv1.WriteResult{{}}, nil)
		synctest.Wait()
		require.Zero(t, g.admission.forwardedBytes.Load(), "the late reply must release nothing again")
	})
}

func TestWriteToADeposedLeaderIsRepeatedAndItsLateReplyIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, attempts, reasons := startSilentWrite(t)
		first := <-attempts
		g.getShards()[0].observeLeadership(newSession(g, 1, "a"), &nodepb.Leadership{Leading: true, Term: 2})
		second := <-attempts
		require.True(t, first.request.GetFirstAttempt())
		require.False(t, second.request.GetFirstAttempt())
		require.Equal(t, first.request.GetRequestId(), second.request.GetRequestId())

		first.done([]*tessalyv1.WriteResult{{Error: &tessalyv1.Error{Reason: tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED}}}, nil)
		synctest.Wait()
		second.done([]*tessalyv1.WriteResult{{Error: &tessalyv1.Error{Reason: tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND}}}, nil)
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND, <-reasons)
		require.Zero(t, g.admission.forwardedBytes.Load())
	})
}

func TestWriteToAStalledShardGivesUpItsShareOfTheCPUs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, attempts, reasons := startSilentWrite(t)
		limiter, backlog := g.admission.cpu, g.getShards()[0].backlog
		require.True(t, limiter.TryAcquire(overload.PriorityNormal, int(limiter.GetLimit())-1))
		backlog.tick(0)
		require.False(t, limiter.TryAcquire(overload.PriorityNormal, 1), "the write has the last share")

		for elapsed := tickInterval; elapsed < 400*time.Millisecond; elapsed += tickInterval {
			backlog.tick(elapsed)
		}
		isAdmitted := limiter.TryAcquire(overload.PriorityNormal, 1)
		(<-attempts).done([]*tessalyv1.WriteResult{{}}, nil)
		<-reasons
		require.True(t, isAdmitted)
		require.False(t, limiter.TryAcquire(overload.PriorityNormal, 1), "the reply must release nothing again")
	})
}
