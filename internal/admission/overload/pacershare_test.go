package overload

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		var streamTotal, singleTotal atomic.Int64
		startConnection := func(work time.Duration, total *atomic.Int64) {
			goroutines.Go(func() {
				for pacer.Wait(work); ctx.Err() == nil; pacer.Wait(work) {
					total.Add(int64(work))
				}
			})
		}
		for range streamCount {
			startConnection(batchWork, &streamTotal)
		}
		startConnection(singleWork, &singleTotal)
		goroutines.Wait()
		require.Positive(t, singleTotal.Load())
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Greater(t, singleTotal.Load(), streamTotal.Load()/streamCount/2) })
	})
}
