package loadgen

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/internal/base/nonblocking"
)

// socketBufferBytes holds a frame's header. It is small because there may be 10,000 connections.
const socketBufferBytes = 256

// loopSocket is a connection that an eventLoop can take over after the dial.
type loopSocket struct {
	// Conn is transport, or TLS over it.
	net.Conn
	transport detachableSocket
	input     *bufio.Reader
}

// newLoopSocket uses TLS unless config is nil.
func newLoopSocket(ctx context.Context, socket net.Conn, config *tls.Config) (*loopSocket, error) {
	s := &loopSocket{transport: detachableSocket{Conn: socket}}
	if s.Conn = &s.transport; config != nil {
		secure := tls.Client(&s.transport, config)
		limit := findHandshakeLimit(ctx)
		s.transport.handshakeLimit = limit
		limit.acquireSlot()
		err := secure.HandshakeContext(ctx)
		limit.releaseSlot()
		if s.transport.handshakeLimit = nil; err != nil {
			return nil, errors.Join(fmt.Errorf("address=%s: %w", socket.RemoteAddr(), err), socket.Close())
		}
		s.Conn = secure
	}
	s.input = bufio.NewReaderSize(s.Conn, socketBufferBytes)
	return s, nil
}

func (s *loopSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }

// detachableSocket is an ordinary connection until detach. From then on only one thread uses it.
type detachableSocket struct {
	net.Conn
	// handshakeLimit is set during a handshake that holds one of its slots.
	handshakeLimit *handshakeLimit
	isDetached     bool
	descriptor     int
	// hasArrivalTimes makes each read set readLag to the time that its input has waited in the socket.
	hasArrivalTimes bool
	readLag         time.Duration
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
		s.handshakeLimit.releaseSlot()
		defer s.handshakeLimit.acquireSlot()
		return s.Conn.Read(buffer)
	}
	for s.isReadable || s.waitForInput() {
		count, err := s.readOnce(buffer)
		switch s.isReadable = count == len(buffer); {
		case count > 0:
			return count, nil
		case err == nil:
			return 0, io.EOF
		case !errors.Is(err, unix.EAGAIN):
			return 0, os.NewSyscallError("read", err)
		}
	}
	return 0, net.ErrClosed
}

func (s *detachableSocket) readOnce(buffer []byte) (count int, err error) {
	if !s.hasArrivalTimes {
		return nonblocking.Read(uintptr(s.descriptor), buffer)
	}
	count, s.readLag, err = readWithAge(s.descriptor, buffer)
	return count, err
}

// Write fails instead of waiting once the socket is detached: one request in flight cannot fill its buffer.
func (s *detachableSocket) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	count, err := nonblocking.Write(uintptr(s.descriptor), data)
	if err == nil && count < len(data) {
		err = io.ErrShortWrite
	}
	return count, os.NewSyscallError("write", err)
}

// Close must be called only once after detach.
func (s *detachableSocket) Close() error {
	if !s.isDetached {
		return s.Conn.Close()
	}
	return unix.Close(s.descriptor)
}
