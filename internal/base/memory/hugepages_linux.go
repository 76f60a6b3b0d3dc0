package memory

import "golang.org/x/sys/unix"

// AdviseHugePages asks for huge pages on region, which starts at a page boundary. It ignores a kernel
// without transparent huge pages, where accesses are only slower.
func AdviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }

// releaseZeroPages unmaps the physical memory of region, which holds only zeros. After an error it stays mapped.
func releaseZeroPages(region []byte) { _ = unix.Madvise(region, unix.MADV_DONTNEED) }

// adviseRange sets whether the byteCount bytes at start may have huge pages. It changes no content, and ignores errors like AdviseHugePages.
func adviseRange(start uintptr, byteCount int, usesHugePages bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if usesHugePages {
		advice = unix.MADV_HUGEPAGE
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(byteCount), advice)
}
