package memory

import "golang.org/x/sys/unix"

// AdviseHugePages asks for huge pages on region, which starts at a page boundary. It ignores a kernel
// without transparent huge pages, where accesses are only slower.
func AdviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }

// releaseZeroPages unmaps the physical memory of region, which holds only zeros. After an error it stays mapped.
func releaseZeroPages(region []byte) { _ = unix.Madvise(region, unix.MADV_DONTNEED) }
