package grpcserver

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/peer"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/base/prefetch"
	"github.com/tessaly/registry/internal/transport/poller"
)

const (
	// The protocol's initial values, and the largest window and stream ID (RFC 9113).
	maxFrameBytes = 16 << 10
	initialWindow = 65535
	maxWindow     = math.MaxInt32
	maxStreamID   = math.MaxInt32

	// silentPeriodsBeforePing counts periods of Options.KeepaliveTimeout.
	silentPeriodsBeforePing = 3
	// lingerTimeout bounds the wait for the last frames of a connection to arrive. Closing a socket that has
	// unread input resets it, which may discard them.
	lingerTimeout = 500 * time.Millisecond
)

// The payloads of the server's PING frames.
var (
	keepalivePing = [8]byte{1}
	drainPing     = [8]byte{2}
)

type connectionState int

const (
	stateHandshaking connectionState = iota
	stateOpen
	// stateDrainAnnounced follows a first GOAWAY. It still accepts the calls that were in transit.
	stateDrainAnnounced
	// stateDraining follows the final GOAWAY.
	stateDraining
	stateClosed
)

// connection is one HTTP/2 connection. One goroutine at a time is its reader.
type connection struct {
	server *Server
	socket socket
	// secure is the connection above TLS. It is set with stateOpen.
	secure net.Conn
	// silentPeriods counts the keepalive periods since the last input.
	silentPeriods atomic.Int32

	// Only the reader uses these fields.
	frames  frameReader
	headers headerReader
	// unstarted holds the calls whose handlers start before the next read from the socket, unless their
	// requests are complete earlier.
	unstarted []*stream
	// firstUnstarted is the initial storage of unstarted.
	firstUnstarted [1]*stream
	// unacknowledgedBytes is the DATA that no WINDOW_UPDATE has returned to the connection's window.
	unacknowledgedBytes int
	inlineRunCount      uint64
	// lastReceiver is the stream that has received the last message, or empty after a unary call.
	lastReceiver prefetch.Range
	// wait is that of the last input from the socket.
	wait inputWait

	// mutex guards the remaining fields, and the streams' state.
	mutex sync.Mutex
	state connectionState
	// streams holds each call until its handler has returned.
	streams      streamSet
	lastStreamID uint32
	turn         turnCounter
	// sendWindow is the connection's window, and streamSendWindow that of a new stream.
	sendWindow, streamSendWindow int64
	output                       output
}

// socket lies below TLS, where a read means that all buffered input has been handled.
type socket struct {
	*poller.Connection
	// owner is nil during the handshake.
	owner     *connection
	ticket    *connlimit.Ticket
	handshake connlimit.Handshake
}

// Close may be called more than once.
func (s *socket) Close() error {
	s.handshake.Finish()
	return s.Connection.Close()
}

func (s *socket) Write(data []byte) (int, error) {
	s.handshake.Finish()
	return s.Connection.Write(data)
}

func (s *socket) Read(buffer []byte) (size int, err error) {
	defer func() { s.ticket.AddInput(size) }()
	if s.owner == nil {
		return s.handshake.Read(s.Connection, buffer)
	}
	s.owner.prepareToBlock()
	if size, err = s.Connection.Read(buffer); size > 0 {
		s.owner.wait = measureInputWait(s.Connection)
	}
	s.owner.silentPeriods.Store(0)
	return size, err
}

func newConnection(server *Server, accepted net.Conn) *connection {
	c := &connection{
		server: server, socket: socket{Connection: poller.NewConnection(accepted)},
		sendWindow: initialWindow, streamSendWindow: initialWindow,
	}
	c.output.shrunk.L, c.unstarted = &c.mutex, c.firstUnstarted[:0]
	c.socket.handshake.Begin(server.options.Limiter)
	c.socket.SetPoller(server.poller, c.readFrames)
	c.socket.SetGroup(func() string { return c.socket.ticket.GetPrincipal() })
	return c
}

func (c *connection) serve() {
	if err := c.performHandshake(); err != nil {
		c.closeWithError(err)
		return
	}
	// The handshake has grown this goroutine's stack far beyond what a reader needs.
	c.server.workers.Start(c.readFrames)
}

func (c *connection) performHandshake() error {
	options := &c.server.options
	if err := c.socket.SetDeadline(time.Now().Add(options.HandshakeTimeout)); err != nil {
		return err
	}
	secure, authInfo, err := options.Credentials.ServerHandshake(&c.socket)
	c.socket.handshake.Finish()
	if err != nil {
		return err
	}
	if !c.open(secure) {
		return errors.Join(net.ErrClosed, secure.Close())
	}
	ctx := connlimit.NewContext(context.Background(), c.socket.ticket)
	c.headers.initialize(peer.NewContext(ctx, &peer.Peer{Addr: c.socket.RemoteAddr(), LocalAddr: c.socket.LocalAddr(), AuthInfo: authInfo}))
	c.frames.source = secure
	c.socket.owner = c

	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(secure, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return errProtocol
	}
	frame, err := c.frames.readFrame()
	if err != nil {
		return err
	}
	settings, isSettings := frame.(*http2.SettingsFrame)
	if !isSettings || settings.IsAck() {
		return errProtocol
	}
	if err := c.socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return c.handleSettings(settings)
}

// open queues the server's preface. It returns false if the connection was closed during the handshake.
func (c *connection) open(secure net.Conn) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state == stateClosed {
		return false
	}
	c.state, c.secure, c.output.charge.Ticket = stateOpen, secure, c.socket.ticket
	options := &c.server.options
	c.output.addSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(options.MaxStreams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(options.MaxHeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(options.StreamWindow)})
	c.output.addWindowUpdate(0, options.ConnectionWindow-initialWindow)
	return true
}

// readFrames is the reader. It returns when the connection has closed, when an inline call has passed
// the role to another goroutine, or when the poller will call it again.
func (c *connection) readFrames() {
	c.prefetchRequestState()
	for c.socket.RunTasks() {
		ready, err := c.readFrame()
		switch {
		case errors.Is(err, poller.ErrNoInput):
			if c.socket.Pause() {
				return
			}
		case err != nil:
			c.startHandlers()
			c.closeWithError(err)
			return
		case ready != nil:
			if c.lastReceiver = 0; ready.isStarted {
				c.lastReceiver = prefetch.LocateObject(ready)
			}
			c.choosePoller(ready)
			if !ready.dispatch() {
				return
			}
		}
	}
}

// prefetchRequestState overlaps the cache misses of the next request with the system call that reads it.
func (c *connection) prefetchRequestState() {
	table, lines := &c.headers.decoder, c.headers.metadataLines
	if c.lastReceiver != 0 {
		prefetch.Load(prefetch.LocateObject(c.socket.ticket), c.lastReceiver)
		return
	}
	prefetch.Load(prefetch.LocateObject(c.socket.ticket), prefetch.LocateElements(table.entries), prefetch.LocateElements(table.data),
		prefetch.LocateString(lines), prefetch.LocateObject(c.headers.lastOrigin))
}

// choosePoller keeps the connections that carry inline calls in the poller, and those with a bulk stream out of it.
func (c *connection) choosePoller(ready *stream) {
	if ready.isBulk.Load() {
		c.socket.Attach()
	} else if (ready.isStarted || ready.method.isInline) && c.socket.SuggestDetach() {
		c.socket.SetWorkingSet(prefetch.LocateObject(c), c.secure)
	}
}

// readFrame returns what handleFrame does. An error other than poller.ErrNoInput must close the connection.
func (c *connection) readFrame() (ready *stream, err error) {
	if c.output.hasPassedLimit.CompareAndSwap(true, false) {
		c.frames.releaseFrame()
		c.prepareToBlock()
	}
	c.socket.BeginMessage()
	frame, err := c.frames.readFrame()
	if err == nil {
		ready, err = c.handleFrame(frame)
	}
	if err != nil && !errors.Is(err, poller.ErrNoInput) && c.handleStreamError(err) {
		return nil, nil
	}
	return ready, err
}

// prepareToBlock sends the responses to the input so far in one write. It waits while too much output is
// queued, so a client that does not read cannot make the queue grow.
func (c *connection) prepareToBlock() {
	c.startHandlers()
	c.mutex.Lock()
	if c.output.size() <= min(maxReaderWriteBytes, c.output.getReaderLimit()) {
		c.flushAndUnlock()
		return
	}
	defer c.mutex.Unlock()
	c.flushInBackground()
	for c.output.size() > c.output.getReaderLimit() && c.state != stateClosed {
		c.socket.ReleaseRunner()
		c.output.shrunk.Wait()
	}
}

func (c *connection) startHandlers() {
	for _, call := range c.unstarted {
		if !call.isStarted {
			call.start()
		}
	}
	clear(c.unstarted)
	c.unstarted = c.unstarted[:0]
}

func (c *connection) checkLiveness() {
	switch periodCount := c.silentPeriods.Add(1); {
	case periodCount == silentPeriodsBeforePing+1:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.state == stateOpen {
			c.output.addFrame(http2.FramePing, 0, 0, keepalivePing[:])
			c.flushInBackground()
		}
	case periodCount > silentPeriodsBeforePing+1:
		c.close()
	}
}

// startDraining begins a graceful shutdown (RFC 9113 section 6.8). The response to its PING follows every
// call that the client started before it saw the GOAWAY.
func (c *connection) startDraining() {
	c.mutex.Lock()
	state := c.state
	if state == stateOpen {
		c.state = stateDrainAnnounced
		c.output.addGoAway(maxStreamID, http2.ErrCodeNo)
		c.output.addFrame(http2.FramePing, 0, 0, drainPing[:])
		c.flushInBackground()
	}
	c.mutex.Unlock()
	if state == stateHandshaking {
		c.close()
	}
}

// finishIfUnused ends a draining or closed connection that has nothing left to do. The caller holds the mutex.
func (c *connection) finishIfUnused() {
	switch {
	case c.streams.count() > 0:
	case c.state == stateClosed:
		c.server.removeConnection(c)
	case c.state == stateDraining && c.output.size() == 0 && !c.output.isFlushing:
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) // It fails only if the socket is closed.
	}
}

// closeWithError tells the client of a protocol violation before it closes the connection.
func (c *connection) closeWithError(err error) {
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if code, isViolation := errors.AsType[http2.ConnectionError](err); isViolation {
		_ = c.socket.SetDeadline(time.Now().Add(lingerTimeout))
		c.mutex.Lock()
		c.output.addGoAway(c.lastStreamID, http2.ErrCode(code))
		c.flushAndUnlock()
		_, _ = io.Copy(io.Discard, c.socket.Connection)
	}
	c.close()
}

// close cancels every call. It never blocks, and may be called more than once.
func (c *connection) close() {
	_ = c.socket.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state == stateClosed {
		return
	}
	c.state = stateClosed
	if c.secure != nil {
		// This releases what the credentials hold. Its TLS alert fails at once.
		_ = c.secure.Close()
	}
	for call := range c.streams.iterate {
		call.close()
	}
	c.output.charge.Close()
	c.output.shrunk.Broadcast()
	c.finishIfUnused()
}
