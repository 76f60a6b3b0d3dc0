package nonblocking

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// ErrNoInput is the result of reading an adopted socket that has no input. A TLS connection survives it.
var ErrNoInput net.Error = noInputError{}

type noInputError struct{}

func (noInputError) Error() string { return "the socket has no input" }

func (noInputError) Timeout() bool { return true }

func (noInputError) Temporary() bool { return true }

// adoptedDescriptor is a socket in a Loop. It is safe for concurrent use.
type adoptedDescriptor struct {
	// handle is the descriptor's handler, and remove takes it out of the loop.
	handle, remove func()

	// mutex keeps number from being closed during a system call. It is negative afterwards.
	mutex  sync.RWMutex
	number int
}

func (d *adoptedDescriptor) read(buffer []byte) (int, error) {
	count, err := d.invoke(Read, buffer)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, ErrNoInput
	case err == nil && count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return count, os.NewSyscallError("read", err)
}

// write fails unless the kernel accepts all of data.
func (d *adoptedDescriptor) write(data []byte) (int, error) {
	count, err := d.invoke(Write, data)
	if err == nil && count < len(data) {
		err = io.ErrShortWrite
	}
	return count, os.NewSyscallError("write", err)
}

func (d *adoptedDescriptor) invoke(call func(uintptr, []byte) (int, error), buffer []byte) (int, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.number < 0 {
		return 0, net.ErrClosed
	}
	return call(uintptr(d.number), buffer)
}

func (d *adoptedDescriptor) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	number := d.number
	if d.number = -1; number < 0 {
		return net.ErrClosed
	}
	d.remove()
	go d.handle() // Its read fails.
	return syscall.Close(number)
}
