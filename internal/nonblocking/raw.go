//go:build linux && !race

package nonblocking

import (
	"github.com/tessaly/registry/internal/x"
	"syscall"
	"unsafe"
)

func read(fileDescriptor int, buffer []byte) (int, error) {
	return invokeRaw(syscall.SYS_READ, fileDescriptor, buffer)
}

func write(fileDescriptor int, data []byte) (int, error) {
	return invokeRaw(syscall.SYS_WRITE, fileDescriptor, data)
}

func invokeRaw(number uintptr, fileDescriptor int, buffer []byte) (int, error) {
	if x.On('r') {
		c, _, e := syscall.Syscall(number, uintptr(fileDescriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if e != 0 {
			return 0, e
		}
		return int(c), nil
	}
	//nolint:gosec // The kernel accesses at most len(buffer) bytes.
	count, _, errno := syscall.RawSyscall(number, uintptr(fileDescriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
