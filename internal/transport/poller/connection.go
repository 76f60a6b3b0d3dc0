package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/base/prefetch"
	"github.com/tessaly/registry/internal/base/spin"
)

const (
	// minMessagesBetweenDetaches amortizes the system calls that move a connection between the two pollers.
	minMessagesBetweenDetaches = 8
	// maxBytesPerTurn ends a turn at the next message boundary. The connection then waits behind the others.
	maxBytesPerTurn = 16 << 10
)

// ErrNoInput is the result of a read that began a message on a detached connection without input. It is
// temporary in the sense of net.Error, so a tls.Conn remains usable.
var ErrNoInput error = noInputError{}

type noInputError struct{}

func (noInputError) Error() string   { return "the connection has no input" }
func (noInputError) Timeout() bool   { return false }
func (noInputError) Temporary() bool { return true }

// Connection is a net.Conn whose reader can return instead of waiting for the next message. The reader calls
// RunTasks and BeginMessage before each message, reads it through WrapReader's result, and calls Pause after ErrNoInput.
type Connection struct {
	// SetPoller sets these fields.
	poller *Poller
	resume func()
	// isUrgent is set by SetUrgent.
	isUrgent bool

	// Only the reader uses these fields.
	isAtBoundary bool
	// skippedMessageCount is the number of calls of SuggestDetach that are still to be ignored.
	skippedMessageCount int

	// hasTasks is true while tasks is not empty.
	hasTasks atomic.Bool

	// mutex guards the remaining fields. It is held during a system call on fileDescriptor, but never during a wait.
	mutex spin.Mutex
	// attached is nil while the connection is detached, and fileDescriptor is then valid.
	attached       *nonblocking.Connection
	fileDescriptor int
	// runner has resumed the reader last.
	runner *runner
	// byteCount is the input of the present turn.
	byteCount  int
	age        inputAge
	workingSet workingSet
	// mayHaveInput is false from the end of a turn's input until the next turn.
	mayHaveInput, hasEnded, isPaused bool
	// tasks is empty while the connection is attached.
	tasks taskList
	// A deadline or an unfinished write keeps the connection attached.
	hasReadDeadline, hasWriteDeadline bool
	writerCount                       int

	localAddress, remoteAddress net.Addr
	// getGroup is set by SetGroup. The poller's mutex guards group, which is its last result.
	getGroup func() string
	group    string
}

// NewConnection wraps socket, which must not be used otherwise.
func NewConnection(socket net.Conn) *Connection {
	return &Connection{attached: nonblocking.NewConnection(socket), localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr()}
}

// SetPoller must precede SuggestDetach. resume continues the reader after Pause. It runs on a goroutine that other
// connections need, so it must call ReleaseRunner before it waits for anything but this connection's Read or Write.
func (c *Connection) SetPoller(poller *Poller, resume func()) { c.poller, c.resume = poller, resume }

// SetUrgent lets the connection's input pass that of the others. It must precede SuggestDetach, and suits only a trusted peer
// whose messages are small.
func (c *Connection) SetUrgent() { c.isUrgent = true }

// SetGroup names the connections that share their turns while they have bulk input. It must precede SuggestDetach, and
// getGroup must not block.
func (c *Connection) SetGroup(getGroup func() string) { c.getGroup = getGroup }

// GetInputTime returns the result of ReadClock since which the input of the last read has waited for its turn, or an earlier
// one. It returns the present time if the connection is attached.
func (c *Connection) GetInputTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.attached != nil {
		return ReadClock()
	}
	return c.age.readyTime
}

// BeginMessage lets reads fail with ErrNoInput until WrapReader's result has returned a byte.
func (c *Connection) BeginMessage() { c.isAtBoundary = true }

// WrapReader returns the reader of messages. source reads from c, for example through TLS.
func (c *Connection) WrapReader(source io.Reader) io.Reader { return &messageReader{c, source} }

type messageReader struct {
	connection *Connection
	source     io.Reader
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if count > 0 {
		// TLS may read ahead after it has filled buffer.
		if r.connection.isAtBoundary = false; errors.Is(err, ErrNoInput) {
			err = nil
		}
	}
	return count, err
}

// Pause returns true if the reader must return, because resume will replace it. Otherwise it must read again.
func (c *Connection) Pause() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPaused = c.attached == nil && !c.mayHaveInput && c.tasks.isEmpty()
	return c.isPaused
}

// claimReader begins a turn, and returns true if claimant must call resume.
func (c *Connection) claimReader(claimant *runner, next turn, hasEnded bool) bool {
	prefetch.Load(prefetch.LocateObject(c))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.workingSet.load(next.hasInput)
	if next.hasInput {
		c.mayHaveInput, c.hasEnded, c.byteCount = true, c.hasEnded || hasEnded, 0
		c.age.beginTurn(next.readyTime)
	}
	if !c.isPaused {
		return false
	}
	c.isPaused, c.runner = false, claimant
	claimant.current.Store(c)
	return true
}

// ReleaseRunner passes the other connections to a new goroutine if they are waiting for this one's resume.
func (c *Connection) ReleaseRunner() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseRunner()
}

func (c *Connection) releaseRunner() {
	if c.runner != nil && c.runner.current.CompareAndSwap(c, nil) {
		c.poller.start(c.runner.run)
	}
	c.runner = nil
}

// SuggestDetach is called by the reader after each message that suits the poller. It detaches the connection at
// the first call, and again after several more. If that fails, for example for lack of a file descriptor, the connection stays attached.
// It returns true if this call has detached the connection.
func (c *Connection) SuggestDetach() (hasDetached bool) {
	if c.skippedMessageCount--; c.skippedMessageCount > 0 || c.poller == nil {
		return false
	}
	c.skippedMessageCount = minMessagesBetweenDetaches
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.attached == nil || c.writerCount > 0 || c.hasReadDeadline || c.hasWriteDeadline {
		return false
	}
	// Closing its file descriptor is the only way to take a socket out of the runtime's poller.
	duplicate, err := c.attached.DuplicateDescriptor()
	if err != nil {
		return false
	}
	if !c.poller.addConnection(duplicate, c) {
		_ = unix.Close(duplicate)
		return false
	}
	_ = c.attached.Close()
	c.attached, c.fileDescriptor, c.mayHaveInput, c.age = nil, duplicate, true, inputAge{readyTime: ReadClock()}
	return true
}

// Attach gives the reader a goroutine of its own, until SuggestDetach succeeds again. The result is valid until then.
func (c *Connection) Attach() *nonblocking.Connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.attachLocked()
}

// attachLocked returns the connection that can wait.
func (c *Connection) attachLocked() *nonblocking.Connection {
	if c.attached == nil {
		c.poller.removeConnection(c.fileDescriptor)
		// Unlike net.FileConn, this needs no second file descriptor, and so cannot fail.
		c.attached = nonblocking.NewConnection(fileConnection{os.NewFile(uintptr(c.fileDescriptor), "socket"), c})
		for !c.tasks.isEmpty() {
			c.startTask(c.tasks.take())
		}
		if c.releaseRunner(); c.isPaused {
			c.isPaused = false
			c.poller.start(c.resume)
		}
	}
	return c.attached
}

// fileConnection is a socket's file as a net.Conn.
type fileConnection struct {
	*os.File
	owner *Connection
}

func (f fileConnection) LocalAddr() net.Addr  { return f.owner.localAddress }
func (f fileConnection) RemoteAddr() net.Addr { return f.owner.remoteAddress }

func (c *Connection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	if c.attached == nil {
		if count, err := c.readDetached(buffer); c.isAtBoundary || !errors.Is(err, ErrNoInput) {
			c.mutex.Unlock()
			return count, err
		}
	}
	attached := c.attachLocked()
	c.mutex.Unlock()
	return attached.Read(buffer)
}

// readDetached makes no system call if the last one has emptied the socket.
func (c *Connection) readDetached(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	} else if c.byteCount >= maxBytesPerTurn && c.isAtBoundary {
		c.endBulkTurn()
	}
	if !c.mayHaveInput {
		return 0, ErrNoInput
	}
	count, err := nonblocking.Receive(uintptr(c.fileDescriptor), buffer)
	c.mayHaveInput, c.byteCount = count == len(buffer) || count > 0 && c.hasEnded, c.byteCount+count
	c.age.countRead(count, !c.mayHaveInput)
	switch {
	case count > 0:
		return count, nil
	case err == nil:
		c.mayHaveInput = true
		return 0, io.EOF
	case errors.Is(err, unix.EAGAIN):
		return 0, ErrNoInput
	default:
		c.mayHaveInput = true
		return 0, os.NewSyscallError("read", err)
	}
}

// endBulkTurn requires the mutex.
func (c *Connection) endBulkTurn() {
	now, group := ReadClock(), ""
	if c.mayHaveInput {
		c.age.interruptTurn(now, func() int { return countUnreadBytes(c.fileDescriptor) })
	}
	if c.getGroup != nil {
		group = c.getGroup()
	}
	c.poller.endBulkTurn(c, group, now)
	c.mayHaveInput, c.byteCount = false, 0
}

// Write must not be called concurrently with itself.
func (c *Connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := 0
	if c.attached == nil {
		var err error
		if count, err = c.writeDetached(data); err != nil || count == len(data) {
			return count, err
		}
	}
	attached := c.attachLocked()
	c.writerCount++
	c.mutex.Unlock()
	remainingCount, err := attached.Write(data[count:])
	c.mutex.Lock()
	c.writerCount--
	return count + remainingCount, err
}

// TryWrite writes as much as it can without waiting for the peer.
func (c *Connection) TryWrite(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.attached != nil {
		return c.attached.TryWrite(data)
	}
	return c.writeDetached(data)
}

func (c *Connection) writeDetached(data []byte) (int, error) {
	count, err := nonblocking.Send(uintptr(c.fileDescriptor), data)
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		return 0, os.NewSyscallError("write", err)
	}
	return count, nil
}

// Close resumes a paused reader, whose read then fails.
func (c *Connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.attachLocked().Close()
}

// SetDeadline implements net.Conn.
func (c *Connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasReadDeadline = !deadline.IsZero()
	return c.attachLocked().SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (c *Connection) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasWriteDeadline = !deadline.IsZero()
	return c.attachLocked().SetWriteDeadline(deadline)
}

// LocalAddr implements net.Conn.
func (c *Connection) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Connection) RemoteAddr() net.Addr { return c.remoteAddress }
