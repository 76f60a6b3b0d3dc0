package memory

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// measureAdvisedBytes returns how much of the reserved range the kernel lists with the advice for huge pages.
func measureAdvisedBytes(t *testing.T, pages *heapPages) (byteCount int) {
	content, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var start, end uintptr
	for line := range strings.Lines(string(content)) {
		var first, last uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &first, &last); err == nil {
			start, end = max(first, pages.start), min(last, pages.start+uintptr(pages.reservedBytes))
		} else if strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") && start < end {
			byteCount += int(end - start)
		}
	}
	return byteCount
}

func TestHugePagesFollowTheHeapWithinTheReservedRange(t *testing.T) {
	region, err := unix.Mmap(-1, 0, 128<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(region)) }()
	if err := unix.Madvise(region, unix.MADV_NOHUGEPAGE); err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	pages := &heapPages{start: uintptr(unsafe.Pointer(unsafe.SliceData(region))), reservedBytes: len(region)}
	for _, step := range []struct{ heapMiB, expectedMiB int }{{32, 36}, {64, 72}, {60, 72}, {16, 18}, {1000, 128}, {0, 0}} {
		pages.followSize(step.heapMiB << 20)
		require.Equal(t, step.expectedMiB<<20, measureAdvisedBytes(t, pages), "heap_mib=%d", step.heapMiB)
	}
}

func TestReservedRangeRespectsTheMemoryLimit(t *testing.T) {
	for limitBytes, expectedBytes := range map[int64]int{0: 256 << 20, 1 << 30: 256 << 20, 4 << 30: 512 << 20, 64 << 30: 768 << 20} {
		require.Equal(t, expectedBytes, computeReservedBytes(256<<20, limitBytes), "limit_bytes=%d", limitBytes)
	}
}
