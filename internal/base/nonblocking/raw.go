//go:build linux && !race

package nonblocking

import (
	"github.com/tessaly/registry/internal/base/xp"
	"syscall"
	"unsafe"
)

func read(fileDescriptor int, buffer []byte) (int, error) {
	return invokeRaw(syscall.SYS_READ, fileDescriptor, buffer)
}

func write(fileDescriptor int, data []byte) (int, error) {
	return invokeRaw(syscall.SYS_WRITE, fileDescriptor, data)
}

func Receive(fd uintptr, b []byte) (int, error) {
	if !xp.On(5) {
		return Read(fd, b)
	}
	return repeatInterrupted(func(fd int, b []byte) (int, error) { return invokeRaw(syscall.SYS_RECVFROM, fd, b) }, fd, b)
}
func Send(fd uintptr, b []byte) (int, error) {
	if !xp.On(5) {
		return Write(fd, b)
	}
	return repeatInterrupted(func(fd int, b []byte) (int, error) { return invokeRaw(syscall.SYS_SENDTO, fd, b) }, fd, b)
}
func invokeRaw(number uintptr, fileDescriptor int, buffer []byte) (int, error) {
	//nolint:gosec // The kernel accesses at most len(buffer) bytes.
	count, _, errno := syscall.RawSyscall6(number, uintptr(fileDescriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
