package cpushare

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestShareAdmitsAThirdOfTheProcessorsInOrder(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for processorCount, expectedCount := range map[int]int32{1: 1, 3: 1, 4: 2, 6: 2} {
		runtime.GOMAXPROCS(processorCount)
		synctest.Test(t, func(t *testing.T) {
			const callerCount = 5
			var share Share
			var lastAdmitted atomic.Int32
			for number := range int32(callerCount) {
				go func() {
					share.Acquire()
					lastAdmitted.Store(number + 1)
				}()
				synctest.Wait()
			}
			for expected := expectedCount; expected <= callerCount; expected++ {
				require.Equal(t, expected, lastAdmitted.Load())
				share.Release()
				synctest.Wait()
			}
		})
	}
}
