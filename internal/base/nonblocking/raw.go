//go:build linux && !race

package nonblocking

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func read(fileDescriptor int, buffer []byte) (int, error) {
	return invokeRaw(syscall.SYS_READ, fileDescriptor, buffer)
}

func write(fileDescriptor int, data []byte) (int, error) {
	return invokeRaw(syscall.SYS_WRITE, fileDescriptor, data)
}

func receive(fileDescriptor int, buffer []byte) (int, error) {
	return invokeRaw(unix.SYS_RECVFROM, fileDescriptor, buffer)
}

func send(fileDescriptor int, data []byte) (int, error) {
	return invokeRaw(unix.SYS_SENDTO, fileDescriptor, data)
}

// invokeRaw passes zero for the flags and the address of a socket's call.
func invokeRaw(number uintptr, fileDescriptor int, buffer []byte) (int, error) {
	//nolint:gosec // The kernel accesses at most len(buffer) bytes.
	count, _, errno := syscall.RawSyscall6(number, uintptr(fileDescriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
