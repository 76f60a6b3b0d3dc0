package poller

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPreemptingThreadChangesOnlyTheTimeSliceAndIsRestored(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readAttributes := func() unix.SchedAttr {
		attributes, err := unix.SchedGetAttr(0, 0)
		require.NoError(t, err)
		return *attributes
	}
	original := readAttributes()
	expected := original
	// A kernel that reports no time slice does not support one, and neither does the idle policy.
	if original.Runtime > 0 && original.Policy != unix.SCHED_IDLE {
		expected.Runtime = uint64(shortTimeSlice)
	}

	var thread preemptingThread
	thread.enable()
	enabled := readAttributes()
	thread.restore()
	require.Equal(t, expected, enabled)
	require.Equal(t, original, readAttributes())
}
