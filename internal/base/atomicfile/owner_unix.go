//go:build unix

package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner and group of the file at path, if that is another user's. Otherwise a command that root
// runs would leave a file that the service's own user cannot read.
func copyOwner(file *os.File, path string) error {
	info, err := os.Stat(path)
	if err == nil {
		if owner := info.Sys().(*syscall.Stat_t); int(owner.Uid) != os.Geteuid() {
			err = file.Chown(int(owner.Uid), int(owner.Gid))
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
