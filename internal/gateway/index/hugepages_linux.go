package index

import "golang.org/x/sys/unix"

// adviseHugePages ignores a kernel without transparent huge pages, where the index is only slower.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
