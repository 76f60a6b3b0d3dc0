package memory

import (
	"bytes"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestHugePagesAreAlignedZerosThatOverlapNoOtherAllocation(t *testing.T) {
	var regions [][]byte
	for pageCount := 1; pageCount <= 3; pageCount++ {
		// The next allocation may reuse this memory.
		runtime.KeepAlive(bytes.Repeat([]byte{0xff}, 4*HugePageBytes))
		runtime.GC()
		region := AllocateHugePages(pageCount)
		require.Zero(t, uintptr(unsafe.Pointer(&region[0]))%HugePageBytes)
		require.Equal(t, pageCount*HugePageBytes, bytes.Count(region, []byte{0}))
		copy(region, bytes.Repeat([]byte{byte(pageCount)}, len(region)))
		regions = append(regions, region)
	}
	for index, region := range regions {
		require.Equal(t, (index+1)*HugePageBytes, bytes.Count(region, []byte{byte(index + 1)}))
	}
}
