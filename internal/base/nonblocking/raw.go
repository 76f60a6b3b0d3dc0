//go:build linux && !race

package nonblocking

import (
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
	//nolint:gosec // The kernel accesses at most len(buffer) bytes.
	count, _, errno := syscall.RawSyscall(number, uintptr(fileDescriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
