package multiraft

import "golang.org/x/sys/unix"

// isInMemory reports whether the file is on a file system that no snapshot or backup of a disk includes.
func isInMemory(descriptor uintptr) bool {
	var status unix.Statfs_t
	if unix.Fstatfs(int(descriptor), &status) != nil {
		return false
	}
	kind := uint32(status.Type)
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC
}
