package gateway

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/codec"
)

// minCallBudgetBytes is the budget for calls in the smallest process.
const minCallBudgetBytes = 64 << 20

// stalledStream is a stream whose client reads nothing until resumed is closed.
type stalledStream struct {
	grpc.ServerStream
	resumed                 chan struct{}
	resultCount, validCount atomic.Int32
}

func (s *stalledStream) SendMsg(message any) error {
	<-s.resumed
	for _, result := range message.(*tessalyv1.CheckStreamResponse).GetResults() {
		if s.resultCount.Add(1); result.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID {
			s.validCount.Add(1)
		}
	}
	return nil
}

// openStalledStream returns a stream with the smallest budget.
func (f *checkFixture) openStalledStream() (*checkStream, *stalledStream, *connlimit.Limiter) {
	budget.SetAvailableBytes(0)
	f.t.Cleanup(func() { budget.SetAvailableBytes(math.MaxInt64) })
	limiter, output := connlimit.NewLimiter(10, 1<<20), &stalledStream{resumed: make(chan struct{})}
	ticket, _ := limiter.Admit(func() {})
	ticket.Recognize()
	return &checkStream{gateway: f.Gateway, stream: output, callContext: f.t.Context(), caller: f.admin, charge: &connlimit.Charge{Ticket: ticket}}, output, limiter
}

// buildBatch returns a received batch that holds its slots.
func (s *checkStream) buildBatch(arrival freshness.Instant, tokens []string) *checkBatch {
	batch := s.acquireBatch()
	encoded, _ := (&tessalyv1.CheckStreamRequest{Tokens: tokens}).MarshalVT()
	_ = codec.DecodeMessage(encoded, &batch.decoded)
	batch.arrival, batch.slotCount = arrival, int64(len(tokens))
	s.waitingSlots.usedCount.Add(batch.slotCount)
	return batch
}

func TestStalledStreamHoldsTheResultsOfOneBatch(t *testing.T) {
	const batchCount, batchSize = 20, 1024
	f := newCheckFixture(t, 1)
	tokens, arrival := slices.Repeat([]string{f.issueToken("payments/api", "read")}, batchSize), f.readClocks()
	f.completeRound(arrival.Monotonic + 1)
	stream, output, limiter := f.openStalledStream()
	var returnedCount atomic.Int32
	for range batchCount {
		go func() {
			assert.NoError(t, stream.authorizeBatch(stream.buildBatch(arrival, tokens)))
			returnedCount.Add(1)
		}()
	}
	assert.Eventually(t, func() bool { return returnedCount.Load() == batchCount-1 }, time.Minute, time.Millisecond)
	close(output.resumed)
	require.Eventually(t, func() bool {
		return output.validCount.Load() == batchCount*batchSize && stream.waitingSlots.usedCount.Load() == 0 && limiter.GetStatistics().CallBytes == 0
	}, time.Minute, time.Millisecond)
}

func TestResultsBeyondTheBudgetAreRefusals(t *testing.T) {
	f, scopes := newCheckFixture(t, 1), []string(nil)
	for index := range registry.MaxScopeCount {
		scopes = append(scopes, fmt.Sprintf("s%03d", index))
	}
	tokens, arrival := slices.Repeat([]string{f.issueToken("payments/api", scopes...)}, maxCheckBatchSize), f.readClocks()
	f.completeRound(arrival.Monotonic + 1)
	stream, output, _ := f.openStalledStream()
	for stream.charge.Add(1<<10) == nil {
	}
	close(output.resumed)
	stream.isSendPosted = true
	require.NoError(t, stream.authorizeBatch(stream.buildBatch(arrival, tokens)))
	stream.queueBatch(queuedBatch{batch: stream.buildBatch(arrival, tokens)})
	require.Zero(t, len(stream.queued), "queued batches beyond the budget")
	stream.sendDelayedResults()
	require.Zero(t, output.validCount.Load())
	require.EqualValues(t, 2*len(tokens), output.resultCount.Load())
	require.Zero(t, stream.waitingSlots.usedCount.Load())
}

func TestDelayedResultBeyondTheBudgetIsARefusal(t *testing.T) {
	const resultCount, resultBytes = 100, 1 << 20
	stream, output, limiter := newCheckFixture(t, 1).openStalledStream()
	stream.isSendPosted = true
	for checkID := range uint64(resultCount) {
		stream.addDelayedResult(checkID, &tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_VALID}, resultBytes)
	}
	keptCount := slices.Index(stream.delayed.GetResults(), unavailableResult)
	require.Positive(t, keptCount)
	require.Less(t, keptCount*resultBytes, minCallBudgetBytes)
	close(output.resumed)
	stream.sendDelayedResults()
	require.EqualValues(t, resultCount, output.resultCount.Load())
	require.Zero(t, limiter.GetStatistics().CallBytes)
}
