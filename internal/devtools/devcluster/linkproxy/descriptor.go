package linkproxy

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// descriptorOwner is a file or a connection that the Go poller watches.
type descriptorOwner interface {
	syscall.Conn
	io.Closer
}

// detachDescriptors closes first and second, and returns non-blocking duplicates of their descriptors.
// The Go poller does not watch the duplicates, so their events wake no runtime thread.
func detachDescriptors(first, second descriptorOwner) (firstDescriptor, secondDescriptor int, err error) {
	defer first.Close()
	defer second.Close()
	if firstDescriptor, err = duplicateDescriptor(first); err != nil {
		return 0, 0, err
	}
	if secondDescriptor, err = duplicateDescriptor(second); err != nil {
		closeDescriptors(firstDescriptor)
		return 0, 0, err
	}
	return firstDescriptor, secondDescriptor, nil
}

func duplicateDescriptor(owner descriptorOwner) (duplicate int, err error) {
	raw, err := owner.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) {
		if err = unix.SetNonblock(int(original), true); err == nil {
			duplicate, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err = errors.Join(controlErr, err); err != nil {
		return 0, fmt.Errorf("duplicate descriptor: %w", err)
	}
	return duplicate, nil
}

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor)
	}
}
