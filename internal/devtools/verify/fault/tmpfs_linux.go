package fault

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func mountTmpfs(directory string, size uint64) error {
	return unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d,mode=0700", size))
}

func resizeTmpfs(directory string, size uint64) error {
	return unix.Mount("tmpfs", directory, "tmpfs", unix.MS_REMOUNT, fmt.Sprintf("size=%d", size))
}

func unmount(directory string) error { return unix.Unmount(directory, 0) }

func getUsedBytes(directory string) (uint64, error) {
	var statistics unix.Statfs_t
	err := unix.Statfs(directory, &statistics)
	return (statistics.Blocks - statistics.Bfree) * uint64(statistics.Bsize), err
}
