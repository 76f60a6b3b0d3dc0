package history

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCachedPages lets the kernel reuse the pages of a synced file at once. Few segments are ever read, and the
// page cache is better spent on the index. It is advice, so a failure is ignored.
func dropCachedPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
	}
}
