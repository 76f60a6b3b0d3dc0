package grpcserver

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBindingChangesOnlyTheTimeSliceAndIsUndone(t *testing.T) {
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
		expected.Runtime = uint64(readerTimeSlice)
	}

	var thread readerThread
	require.True(t, thread.tryBind(new(atomic.Int32)))
	bound := readAttributes()
	thread.unbind()
	require.Equal(t, expected, bound)
	require.Equal(t, original, readAttributes())
}
