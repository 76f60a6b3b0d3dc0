package overload

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
