package nonblocking

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// descriptor performs a socket's system calls. Each method may be called by one goroutine at a time.
type descriptor interface {
	read(buffer []byte) (int, error)
	// tryWrite writes as much as it can without blocking.
	tryWrite(data []byte) (int, error)
}

func newDescriptor(connection net.Conn) descriptor {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return genericDescriptor{connection}
	}
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return genericDescriptor{connection}
	}
	d := &rawDescriptor{connection: raw}
	d.reader.run = func(fileDescriptor uintptr) bool {
		d.reader.count, d.reader.err = Read(fileDescriptor, d.reader.buffer)
		return !errors.Is(d.reader.err, syscall.EAGAIN)
	}
	d.writer.run = func(fileDescriptor uintptr) bool {
		d.writer.count, d.writer.err = Write(fileDescriptor, d.writer.buffer)
		return true
	}
	return d
}

// genericDescriptor serves a connection without a file descriptor.
type genericDescriptor struct{ connection net.Conn }

func (d genericDescriptor) read(buffer []byte) (int, error) { return d.connection.Read(buffer) }

func (genericDescriptor) tryWrite([]byte) (int, error) { return 0, nil }

// rawDescriptor waits in the runtime's poller like package net, but makes its own system calls.
type rawDescriptor struct {
	connection     syscall.RawConn
	reader, writer rawCall
}

// rawCall holds the arguments and results of one direction's system call, so that none is allocated.
type rawCall struct {
	buffer []byte
	count  int
	err    error
	// run is the callback for syscall.RawConn.
	run func(fileDescriptor uintptr) (isDone bool)
}

func (d *rawDescriptor) read(buffer []byte) (int, error) {
	d.reader.buffer = buffer
	err := d.connection.Read(d.reader.run)
	d.reader.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case d.reader.err != nil:
		return 0, os.NewSyscallError("read", d.reader.err)
	case d.reader.count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return d.reader.count, nil
}

func (d *rawDescriptor) tryWrite(data []byte) (int, error) {
	d.writer.buffer = data
	err := d.connection.Write(d.writer.run)
	d.writer.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case d.writer.err != nil && !errors.Is(d.writer.err, syscall.EAGAIN):
		return 0, os.NewSyscallError("write", d.writer.err)
	}
	return d.writer.count, nil
}
