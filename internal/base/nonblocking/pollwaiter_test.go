package nonblocking

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With one processor, a goroutine whose input has arrived runs only after a poll.
func TestPollWaiterLetsAGoroutineWithInputRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var waiter PollWaiter
	defer waiter.Close()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	received := make(chan struct{}, 1)
	go func() {
		for buffer := make([]byte, 1); ; received <- struct{}{} {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	const roundCount = 100
	responsiveCount := 0
	for range roundCount {
		waiter.Wait(0)
		_, err := writer.Write([]byte{1})
		require.NoError(t, err)
		// The second wait lets the reader run that the first has made runnable. A preemption may cost a further one.
		for range 10 {
			waiter.Wait(time.Minute)
		}
		responsiveCount += len(received)
		<-received
	}
	// Another thread can take the reader's event and then lose its CPU. With runtime.Gosched, hardly any round is prompt.
	require.Greater(t, responsiveCount, roundCount*3/4)
}
