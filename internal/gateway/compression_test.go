package gateway

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLargeRequestsShareTheCPUSlotsAndOthersDoNotWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{admission: newAdmission()}
		started := make(chan int, 4)
		g.admission.largeRequests.Acquire()
		for number := range 2 {
			go func() {
				sender := writeSender{gateway: g, class: g.admission.writes, size: 2 * minLargeRequestBytes}
				for range sender.iterateForCompression(2) {
					started <- number
				}
			}()
			synctest.Wait()
		}
		for _, sender := range []writeSender{
			{gateway: g, class: g.admission.writes, size: minLargeRequestBytes - 1}, {gateway: g, class: g.admission.revocations, size: minLargeRequestBytes},
		} {
			require.Equal(t, []int{0, 1}, slices.Collect(sender.iterateForCompression(2)))
		}
		require.Empty(t, started)
		g.admission.largeRequests.Release()
		require.Equal(t, []int{0, 1, 0, 1}, []int{<-started, <-started, <-started, <-started})
	})
}
