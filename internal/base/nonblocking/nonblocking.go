// Package nonblocking reads and writes file descriptors in non-blocking mode without notifying the Go
// scheduler. Packages net and os announce each system call, which wakes the runtime's monitor thread and
// lets it hand the processor to another thread. Both cost more than a call that cannot block.
package nonblocking

import (
	"errors"
	"syscall"
)

// Read is read(2) on a non-blocking file descriptor. The count is zero after an error.
func Read(fileDescriptor uintptr, buffer []byte) (int, error) {
	return repeatInterrupted(read, fileDescriptor, buffer)
}

// Write is write(2) on a non-blocking file descriptor. The count is zero after an error.
func Write(fileDescriptor uintptr, data []byte) (int, error) {
	return repeatInterrupted(write, fileDescriptor, data)
}

// Receive is Read for a socket. It skips the kernel's layer for files.
func Receive(fileDescriptor uintptr, buffer []byte) (int, error) {
	return repeatInterrupted(receive, fileDescriptor, buffer)
}

// Send is Write for a socket. It skips the kernel's layer for files.
func Send(fileDescriptor uintptr, data []byte) (int, error) {
	return repeatInterrupted(send, fileDescriptor, data)
}

func repeatInterrupted(call func(int, []byte) (int, error), fileDescriptor uintptr, buffer []byte) (int, error) {
	for {
		if count, err := call(int(fileDescriptor), buffer); !errors.Is(err, syscall.EINTR) {
			return max(count, 0), err
		}
	}
}
