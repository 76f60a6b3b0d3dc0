package benchmark

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startIdleThread returns the ID of a thread that ends with the test.
func startIdleThread(t *testing.T) int {
	threadIDs := make(chan int)
	go func() {
		runtime.LockOSThread()
		threadIDs <- getThreadID()
		<-t.Context().Done()
	}()
	return <-threadIDs
}

func TestCoreFollowsALoopToAnotherThread(t *testing.T) {
	cores := listAvailableCores()
	if len(cores) < 3 {
		t.Skipf("core_count=%d, expected 3 or more", len(cores))
	}
	pinner := &loopPinner{sharedCores: cores[2:3], threadIDs: make([]atomic.Int64, 2)}
	requireCore := func(threadID, expectedCore int) {
		var actual, expected unix.CPUSet
		expected.Set(expectedCore)
		require.NoError(t, unix.SchedGetaffinity(threadID, &actual))
		require.Equal(t, expected, actual)
	}
	first, second := startIdleThread(t), startIdleThread(t)
	pinner.pinThread(first, 0, cores[0])
	pinner.pinThread(second, 1, cores[1])
	requireCore(first, cores[0])
	requireCore(second, cores[1])

	pinner.pinThread(second, 0, cores[0])
	requireCore(first, cores[2])
	requireCore(second, cores[0])
	require.Zero(t, pinner.threadIDs[1].Load(), "the other loop pins its next thread, even if that is the same one")
}
