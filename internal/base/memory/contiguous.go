package memory

import "unsafe"

// HugePageBytes is the size of a transparent huge page on the common systems.
const HugePageBytes = 2 << 20

// AllocateHugePages returns pageCount huge pages of zeros on the Go heap. Where the kernel provides them, each is
// contiguous in physical memory, so a direct write from it is one segment of a disk request instead of one per 4 KiB.
// See journal/restore-throughput.md.
func AllocateHugePages(pageCount int) []byte {
	size := pageCount * HugePageBytes
	allocation := make([]byte, size+HugePageBytes)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(allocation))) % HugePageBytes) //nolint:gosec // Only the address is read.
	region := allocation[start : start+size : start+size]
	AdviseHugePages(region)
	// The advice does not replace the small pages that the heap has used before.
	releaseZeroPages(region)
	return region
}
