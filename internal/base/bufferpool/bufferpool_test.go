package bufferpool

import (
	"bytes"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBufferOutlastsCollections(t *testing.T) {
	first := Get(300 << 10)
	require.Len(t, *first, 300<<10)
	Put(first)
	runtime.GC()
	runtime.GC()
	second := Get(512 << 10)
	require.Same(t, first, second)
	require.Len(t, *second, 512<<10)
}

func TestBufferOfAnotherCapacityIsNotReused(t *testing.T) {
	for _, size := range []int{0, MinBytes / 2, MinBytes + 1, 2 * maxBytes} {
		foreign := new(make([]byte, size))
		Put(foreign)
		buffer := Get(size)
		require.NotSame(t, foreign, buffer)
		require.Len(t, *buffer, size)
	}
}

func TestClassKeepsABoundedNumberOfBuffers(t *testing.T) {
	for range 5 {
		Put(new(make([]byte, 1<<20)))
	}
	require.Len(t, classes[20-minShift].kept, maxKeptBytes>>20)
}

func TestConcurrentUsersShareNoBuffer(t *testing.T) {
	var users sync.WaitGroup
	for index := range 2 * maxKeptCount {
		users.Go(func() {
			expected := bytes.Repeat([]byte{byte(index)}, MinBytes)
			for range 20 {
				buffer := Get(MinBytes)
				copy(*buffer, expected)
				runtime.Gosched()
				assert.Equal(t, expected, *buffer)
				Put(buffer)
			}
		})
	}
	users.Wait()
}
