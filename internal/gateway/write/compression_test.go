package write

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
		writer := buildRefusingWriter(nil)
		started := make(chan int, 4)
		writer.admission.largeRequests.Acquire()
		for number := range 2 {
			go func() {
				sender := writeSender{Request: Request{writer: writer.Writer}, class: writer.admission.Writes, size: 2 * minLargeRequestBytes}
				for range sender.iterateForCompression(2) {
					started <- number
				}
			}()
			synctest.Wait()
		}
		for _, sender := range []writeSender{
			{Request: Request{writer: writer.Writer}, class: writer.admission.Writes, size: minLargeRequestBytes - 1}, {Request: Request{writer: writer.Writer}, class: writer.admission.Revocations, size: minLargeRequestBytes},
		} {
			require.Equal(t, []int{0, 1}, slices.Collect(sender.iterateForCompression(2)))
		}
		require.Empty(t, started)
		writer.admission.largeRequests.Release()
		require.Equal(t, []int{0, 1, 0, 1}, []int{<-started, <-started, <-started, <-started})
	})
}
