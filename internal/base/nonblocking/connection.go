package nonblocking

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Connection is a net.Conn that waits in the runtime's poller like package net, but makes its own system calls.
type Connection struct {
	net.Conn
	// raw is nil for a connection without a file descriptor, which is then used as it is.
	raw            syscall.RawConn
	reader, writer rawCall
}

// rawCall holds the arguments and results of one direction's system call, so that none is allocated.
type rawCall struct {
	mutex  sync.Mutex
	buffer []byte
	count  int
	err    error
	// run is the callback for syscall.RawConn.
	run func(fileDescriptor uintptr) (isDone bool)
}

// NewConnection wraps connection.
func NewConnection(connection net.Conn) *Connection {
	c := &Connection{Conn: connection}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		c.raw, _ = socket.SyscallConn() // It fails only for a zero value.
	}
	c.reader.run = func(fileDescriptor uintptr) bool {
		c.reader.count, c.reader.err = Receive(fileDescriptor, c.reader.buffer)
		return !errors.Is(c.reader.err, syscall.EAGAIN)
	}
	c.writer.run = func(fileDescriptor uintptr) bool {
		c.writer.count, c.writer.err = Send(fileDescriptor, c.writer.buffer)
		return true
	}
	return c
}

func (c *Connection) Read(buffer []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Read(buffer)
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	c.reader.buffer = buffer
	err := c.raw.Read(c.reader.run)
	c.reader.buffer = nil
	switch {
	case err != nil:
		return 0, c.newReadError(cmp.Or(errors.Unwrap(err), err))
	case c.reader.err != nil:
		return 0, c.newReadError(os.NewSyscallError("read", c.reader.err))
	case c.reader.count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return c.reader.count, nil
}

// newReadError has the form of package net's errors, by which net/http recognizes a lost connection.
func (c *Connection) newReadError(cause error) error {
	return &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// Write leaves to package net what the kernel does not accept at once.
func (c *Connection) Write(data []byte) (int, error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	count, err := c.writeOnce(data)
	if err != nil || count == len(data) {
		return count, err
	}
	remainingCount, err := c.Conn.Write(data[count:])
	return count + remainingCount, err
}

// TryWrite writes as much as it can without waiting for the peer, which is nothing unless the connection is a socket.
func (c *Connection) TryWrite(data []byte) (int, error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	return c.writeOnce(data)
}

func (c *Connection) writeOnce(data []byte) (int, error) {
	if c.raw == nil {
		return 0, nil
	}
	c.writer.buffer = data
	err := c.raw.Write(c.writer.run)
	c.writer.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case c.writer.err != nil && !errors.Is(c.writer.err, syscall.EAGAIN):
		return 0, os.NewSyscallError("write", c.writer.err)
	}
	return c.writer.count, nil
}

// DuplicateDescriptor returns a new file descriptor for the socket, which the caller must close.
func (c *Connection) DuplicateDescriptor() (duplicate int, err error) {
	if c.raw == nil {
		return 0, errors.ErrUnsupported
	}
	controlErr := c.raw.Control(func(original uintptr) { duplicate, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

// Listener accepts connections of type *Connection.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConnection(accepted), nil
}
