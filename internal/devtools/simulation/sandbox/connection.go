package sandbox

import (
	"bytes"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

const (
	// socketBufferBytes of unread data block a writer.
	socketBufferBytes = 256 << 10
	noTimeout         = time.Duration(math.MaxInt64)
)

// segment is the data of one write, or the end of the stream. Times are those of GetElapsedTime.
type segment struct {
	arrivalTime time.Duration
	data        []byte
	err         error
}

// pipe is one direction of a connection. It has at most one reader and one writer at a time.
type pipe struct {
	link           *Link
	segments       []segment
	byteCount      int
	stallEndTime   time.Duration
	isReaderClosed bool
	// The channels have capacity 1, and report that the reader or the writer must test its condition again.
	readable, writable chan struct{}
}

func (p *pipe) send(data []byte, err error) {
	if !p.isReaderClosed {
		p.segments = append(p.segments, segment{GetElapsedTime() + p.link.drawDelay(), bytes.Clone(data), err})
		p.byteCount += len(data)
		if len(p.segments) == 1 {
			wakeup.Signal(p.readable)
		}
	}
}

func (p *pipe) stall(duration time.Duration) {
	p.stallEndTime = max(p.stallEndTime, GetElapsedTime()+duration)
	wakeup.Signal(p.readable)
}

// getDeliveryDelay returns the time until the first segment can be read.
func (p *pipe) getDeliveryDelay() time.Duration {
	if len(p.segments) == 0 || p.link.cutCount > 0 {
		return noTimeout
	}
	return max(p.segments[0].arrivalTime, p.stallEndTime) - GetElapsedTime()
}

// receive copies the data that has arrived.
func (p *pipe) receive(buffer []byte) (count int) {
	for count < len(buffer) && p.getDeliveryDelay() <= 0 && p.segments[0].err == nil {
		first := &p.segments[0]
		copied := copy(buffer[count:], first.data)
		if count, first.data = count+copied, first.data[copied:]; len(first.data) == 0 {
			p.segments = p.segments[1:]
		}
	}
	p.byteCount -= count
	wakeup.Signal(p.writable)
	return count
}

// connection is one end of a TCP connection.
type connection struct {
	address       netip.AddrPort
	input, output *pipe
	peer          *connection
	// isReset makes the end discard what it would send or receive.
	isReset bool
	// The deadlines are on the clock of the process that has set them.
	readDeadline, writeDeadline time.Time
	readTimer, writeTimer       *time.Timer
}

// sendReset makes the peer's reads fail once it has received the earlier data.
func (c *connection) sendReset() {
	if !c.isReset {
		c.isReset = true
		c.output.send(nil, &net.OpError{Op: "read", Net: "tcp", Err: syscall.ECONNRESET})
		wakeup.Signal(c.input.writable)
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	for {
		timeout, delay := getTimeout(c.readDeadline), c.input.getDeliveryDelay()
		switch {
		case c.input.isReaderClosed:
			return 0, net.ErrClosed
		case timeout <= 0:
			return 0, os.ErrDeadlineExceeded
		case delay <= 0 && c.input.segments[0].err != nil:
			return 0, c.input.segments[0].err
		case delay <= 0:
			return c.input.receive(buffer), nil
		}
		waitForSignal(c.input.readable, &c.readTimer, min(timeout, delay))
	}
}

func (c *connection) Write(data []byte) (int, error) {
	for {
		timeout := getTimeout(c.writeDeadline)
		switch {
		case c.input.isReaderClosed:
			return 0, net.ErrClosed
		case timeout <= 0:
			return 0, os.ErrDeadlineExceeded
		case c.isReset || c.peer.isReset || c.output.isReaderClosed || len(data) == 0:
			return len(data), nil
		case c.output.byteCount < socketBufferBytes:
			c.output.send(data, nil)
			return len(data), nil
		}
		waitForSignal(c.output.writable, &c.writeTimer, timeout)
	}
}

func getTimeout(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return noTimeout
	}
	return time.Until(deadline)
}

// waitForSignal reuses *timer, because a process retains every timer that it has created.
func waitForSignal(signal <-chan struct{}, timer **time.Timer, timeout time.Duration) {
	switch {
	case timeout == noTimeout:
		<-signal
		return
	case *timer == nil:
		*timer = time.NewTimer(timeout)
	default:
		(*timer).Reset(timeout)
	}
	select {
	case <-signal:
	case <-(*timer).C:
	}
}

func (c *connection) Close() error {
	if c.input.isReaderClosed {
		return net.ErrClosed
	}
	c.input.isReaderClosed, c.input.segments = true, nil
	c.output.send(nil, io.EOF)
	wakeup.Signal(c.input.readable)
	wakeup.Signal(c.input.writable)
	wakeup.Signal(c.output.writable)
	return nil
}

func (c *connection) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.address) }
func (c *connection) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.readDeadline = deadline
	wakeup.Signal(c.input.readable)
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline = deadline
	wakeup.Signal(c.output.writable)
	return nil
}
