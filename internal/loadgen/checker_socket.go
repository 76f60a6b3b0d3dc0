package loadgen

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketBufferBytes holds a frame's header. It is small because there may be 10,000 connections.
const socketBufferBytes = 256

// secureSocket is a TLS connection that an eventLoop can take over after the dial.
type secureSocket struct {
	*tls.Conn
	transport detachableSocket
	input     *bufio.Reader
}

func newSecureSocket(socket net.Conn, config *tls.Config) *secureSocket {
	s := &secureSocket{transport: detachableSocket{Conn: socket}}
	s.Conn = tls.Client(&s.transport, config)
	s.input = bufio.NewReaderSize(s.Conn, socketBufferBytes)
	return s
}

func (s *secureSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }

// detachableSocket is an ordinary connection until detach. From then on only one thread uses it.
type detachableSocket struct {
	net.Conn
	isDetached bool
	descriptor int
	// isReadable is set by an event, and cleared by a read that has emptied the socket.
	isReadable bool
	// waitForInput returns true after the next event, or false if the reader must give up.
	waitForInput func() bool
}

// detach takes the socket out of the runtime's poller, for which it must close the descriptor that the runtime knows.
func (s *detachableSocket) detach() error {
	socket, isSystemSocket := s.Conn.(syscall.Conn)
	if !isSystemSocket {
		return fmt.Errorf("detach socket=%T: it has no file descriptor", s.Conn)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var duplicateErr error
	if err := raw.Control(func(descriptor uintptr) {
		s.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	}); err != nil || duplicateErr != nil {
		return fmt.Errorf("duplicate a socket's descriptor: %w", errors.Join(err, duplicateErr))
	}
	s.isDetached = true
	return s.Conn.Close()
}

func (s *detachableSocket) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	for s.isReadable || s.waitForInput() {
		count, err := unix.Read(s.descriptor, buffer)
		switch s.isReadable = count == len(buffer); {
		case count > 0:
			return count, nil
		case err == nil:
			return 0, io.EOF
		case !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR):
			return 0, os.NewSyscallError("read", err)
		}
	}
	return 0, net.ErrClosed
}

// Write fails instead of waiting once the socket is detached: one request in flight cannot fill its buffer.
func (s *detachableSocket) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	count, err := unix.Write(s.descriptor, data)
	if err == nil && count < len(data) {
		err = io.ErrShortWrite
	}
	return max(count, 0), os.NewSyscallError("write", err)
}

// Close must be called only once after detach, which tls.Conn ensures.
func (s *detachableSocket) Close() error {
	if !s.isDetached {
		return s.Conn.Close()
	}
	return unix.Close(s.descriptor)
}
