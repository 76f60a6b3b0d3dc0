package write

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

// serialStore commits one request per commitInterval, in order. A revocation passes them.
type serialStore struct {
	routing.LocalStore
	commitInterval time.Duration
	requestCount   atomic.Int64

	mutex    sync.Mutex
	idleTime time.Time
}

func (*serialStore) ID() uint64 { return 1 }

func (s *serialStore) StartWrite(_ context.Context, request *nodepb.WriteRequest, done func([]*tessalyv1.WriteResult, error)) {
	results := make([]*tessalyv1.WriteResult, len(request.GetOperations()))
	for index := range results {
		results[index] = new(tessalyv1.WriteResult)
	}
	var delay time.Duration
	if !registry.IsRevocation(request.GetOperations()[0]) {
		s.requestCount.Add(1)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delay = max(time.Until(s.idleTime), 0) + s.commitInterval
		s.idleTime = time.Now().Add(delay)
	}
	time.AfterFunc(delay, func() { done(results, nil) })
}

func buildBatch(length int, build func() *tessalyv1.Operation) *tessalyv1.BatchWriteRequest {
	batch := new(tessalyv1.BatchWriteRequest)
	for range length {
		batch.Operations = append(batch.Operations, build())
	}
	return batch
}

// A shard commits 10 batches per second, in order, and is offered 20.
func TestOverloadOfBatchesIsRefusedBeforeTheirTimeout(t *testing.T) {
	// batchLength is about one shard's part, among 12, of the largest batch.
	const commitInterval, duration, batchLength = 100 * time.Millisecond, 12 * time.Second, 850
	// The Go client of 61c3ceb4 repeats an attempt after 2 s.
	const maxLatency = 2100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		writer, store := buildRefusingWriter(nil), &serialStore{commitInterval: commitInterval}
		writer.setLeader(store)
		defer writer.Close()
		writeBatch := func(batch *tessalyv1.BatchWriteRequest) (latency time.Duration, err error) {
			startTime := time.Now()
			results, err := writer.buildRequest(&nodepb.Principal{Operator: true}, writer.stampWrite(0)).WriteBatch(t.Context(), batch)
			if err == nil {
				assert.Nil(t, results[0].GetError())
			}
			return time.Since(startTime), err
		}
		var calls sync.WaitGroup
		var committedCount atomic.Int64
		for range 2 * duration / commitInterval {
			calls.Go(func() {
				latency, err := writeBatch(buildBatch(batchLength, func() *tessalyv1.Operation {
					return &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: &tessalyv1.DeleteAccountRequest{Name: "payments"}}}
				}))
				if assert.Less(t, latency, maxLatency); err == nil {
					committedCount.Add(1)
				} else {
					assert.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, apierror.ReasonOf(err))
				}
			})
			time.Sleep(commitInterval / 2)
		}
		latency, err := writeBatch(buildBatch(batchLength, func() *tessalyv1.Operation {
			return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: "payments"}}}
		}))
		assert.NoError(t, err)
		assert.Zero(t, latency, "a batch of revocations waits for no other batch")
		calls.Wait()
		assert.GreaterOrEqual(t, committedCount.Load(), int64(duration/commitInterval), "the shard is never idle")
		assert.Equal(t, committedCount.Load(), store.requestCount.Load(), "no refused batch reaches the shard")
	})
}

func TestStalledShardMakesNoBatchOfRevocationsWait(t *testing.T) {
	const batchCount, batchLength = 8, 5000
	synctest.Test(t, func(t *testing.T) {
		writer, store := buildRefusingWriter(nil), silentStore{attempts: make(chan silentAttempt, batchCount)}
		writer.setLeader(store)
		defer writer.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range batchCount {
			go func() {
				_, err := writer.buildRequest(&nodepb.Principal{Operator: true}, writer.stampWrite(0)).WriteBatch(ctx, buildBatch(batchLength, func() *tessalyv1.Operation {
					return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: "payments"}}}
				}))
				assert.NoError(t, err)
			}()
		}
		for range maxBatchWait / TickInterval {
			time.Sleep(TickInterval)
			writer.Tick()
		}
		assert.Len(t, store.attempts, batchCount)
		cancel()
		synctest.Wait()
	})
}
