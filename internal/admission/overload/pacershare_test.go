package overload

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// A connection has one message at a time in the pacer, whatever its size.
func TestConnectionWithSingleChecksGetsItsShareOfAnOverloadedGateway(t *testing.T) {
	const streamCount, batchWork, singleWork = 200, 240 * time.Microsecond, 42 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		pacer := NewPacer()
		var goroutines sync.WaitGroup
		goroutines.Go(func() { pacer.runRounds(ctx, func() { time.Sleep(10 * time.Millisecond) }) })
		synctest.Wait()
		var streamTotal, singleTotal, otherTotal atomic.Int64
		startConnection := func(flow Flow, work time.Duration, total *atomic.Int64) {
			goroutines.Go(func() {
				for pacer.Wait(flow, work); ctx.Err() == nil; pacer.Wait(flow, work) {
					total.Add(int64(work))
				}
			})
		}
		for range streamCount {
			startConnection(Flow{Kind: KindLargeBatch}, batchWork, &streamTotal)
		}
		startConnection(Flow{Kind: KindSingleRequest}, singleWork, &singleTotal)
		startConnection(Flow{Principal: "other", Kind: KindLargeBatch}, batchWork, &otherTotal)
		goroutines.Wait()
		require.Positive(t, streamTotal.Load())
		require.InEpsilon(t, streamTotal.Load(), singleTotal.Load(), 0.1)
		require.InEpsilon(t, streamTotal.Load(), otherTotal.Load(), 0.1)
	})
}

// Each check needs a whole round, and twice as many arrive as there are rounds within their timeout.
func TestExcessOfSingleChecksLeavesThePacerBeforeItsTimeout(t *testing.T) {
	const roundInterval = 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		pacer, startTime := NewPacer(), time.Now()
		var rounds, checks sync.WaitGroup
		rounds.Go(func() { pacer.runRounds(ctx, func() { time.Sleep(roundInterval) }) })
		synctest.Wait()
		for range 2 * freshness.QueryTimeout / roundInterval {
			checks.Go(func() { pacer.Wait(Flow{Kind: KindSingleRequest}, roundWork*time.Duration(runtime.GOMAXPROCS(0))) })
		}
		checks.Wait()
		maxDelay := time.Since(startTime)
		cancel()
		rounds.Wait()
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.LessOrEqual(t, maxDelay, freshness.QueryTimeout) })
	})
}
