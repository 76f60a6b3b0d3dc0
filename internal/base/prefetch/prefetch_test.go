package prefetch

import (
	"io"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// heapReference keeps an object off the stack, where its address could change.
var heapReference any

func TestRangeCoversTheLinesOfItsBytes(t *testing.T) {
	memory := make([]byte, 4*maxRangeBytes)
	memory = memory[cacheLineBytes-uintptr(unsafe.Pointer(&memory[0]))%cacheLineBytes:]
	heapReference = memory
	first := Range(uintptr(unsafe.Pointer(&memory[0])))
	require.Equal(t, first+1, LocateElements(memory[:cacheLineBytes]))
	require.Equal(t, first+2, LocateElements(memory[cacheLineBytes-1:][:2]))
	require.Equal(t, first+maxBufferBytes/cacheLineBytes, LocateElements(memory))
	require.Equal(t, first+maxRangeBytes/cacheLineBytes+1, LocateObject((*[2 * maxRangeBytes]byte)(memory[1:])))
	require.Zero(t, LocateElements(memory[:0]))
	require.Zero(t, LocateObject[int](nil))
	require.Zero(t, LocateString(""))
}

func TestLocateFieldFollowsPointersAndInterfaces(t *testing.T) {
	type reader struct {
		io.Reader
		buffer []byte
		next   *reader
	}
	inner := &reader{buffer: make([]byte, 1, 100)}
	root := &reader{Reader: inner, next: nil}
	heapReference = root
	require.Equal(t, LocateObject(inner), LocateField(heapReference, "Reader"))
	require.Equal(t, LocateElements(inner.buffer[:100]), LocateField(root, "Reader.buffer"))
	for _, path := range []string{"absent", "absent.buffer", "buffer", "next", "next.buffer", "Reader.Reader.buffer", "Reader.buffer.absent"} {
		require.Zero(t, LocateField(root, path), "path=%s", path)
	}
}

func TestLoadAcceptsAnyAddress(t *testing.T) {
	require.NotPanics(t, func() { Load(0, cacheLineBytes-1, ^Range(0), LocateObject(t)) })
}
