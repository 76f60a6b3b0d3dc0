package poller

import (
	"io"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

type bufferedReader struct {
	io.Reader
	buffer []byte
	next   *[2 * cacheLineBytes]byte
}

type readerWrapper struct{ io.Reader }

func TestWorkingSetFollowsItsPathsAndStaysWithinTheObjects(t *testing.T) {
	inner := &bufferedReader{buffer: make([]byte, 1, 4096), next: new([2 * cacheLineBytes]byte)}
	wrapper := &readerWrapper{inner}
	var set WorkingSet
	require.True(t, set.Add(wrapper, "buffer", "next", "next"))
	require.Subset(t, listAddresses(set.lines...), listAddresses(
		(*byte)(unsafe.Pointer(wrapper)), (*byte)(unsafe.Pointer(inner)), &inner.buffer[0], &inner.next[0], &inner.next[cacheLineBytes]))
	require.Len(t, set.lines, 2+maxBufferBytes/cacheLineBytes+2+countLineCrossings(inner))
	set.load()

	require.False(t, set.Add(wrapper, "absent"))
	require.False(t, set.Add(wrapper, "buffer.absent"))
	var empty WorkingSet
	require.False(t, empty.Add((*readerWrapper)(nil), "buffer"))
	require.False(t, empty.Add(nil, "buffer"))
	require.Empty(t, empty.lines)
}

func listAddresses(lines ...*byte) (addresses []uintptr) {
	for _, line := range lines {
		addresses = append(addresses, uintptr(unsafe.Pointer(line)))
	}
	return addresses
}

func countLineCrossings(object *bufferedReader) int {
	return int((uintptr(unsafe.Pointer(object))%cacheLineBytes + unsafe.Sizeof(*object) - 1) / cacheLineBytes)
}
