package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/prefetch"
	"github.com/tessaly/registry/internal/transport/poller"
)

type connectionKey struct{}

// connection is the state of an accepted connection, whichever side serves it. One goroutine at a time, the reader, uses it.
type connection struct {
	server *Server
	ctx    context.Context
	// stream is socket, or TLS over it. socket is nil if the poller cannot serve the connection.
	stream net.Conn
	socket *poller.Connection
	// inlineCount is the number of the latest requests that the poller could have served.
	inlineCount int
	// unread has been read from stream. While the reader runs, it may refer to a workspace.
	unread []byte

	// The remaining fields are used from a takeover until the connection is returned.
	tlsState      *tls.ConnectionState
	remoteAddress string
	watchdog      watchdog
	// request is set from the arrival of a header, and response from the call of its handler, until the response has been sent.
	request  *http.Request
	response *Response
	// parser is the storage of request, or nil if net/http has parsed that.
	parser *requestParser
	// lineEndBytes is the number of line end characters that may still precede the next request.
	lineEndBytes int
}

// step is what the reader does next.
type step uint8

const (
	stepContinue step = iota
	// stepPause waits for input or for a task.
	stepPause
	stepReturn
	stepClose
)

func newConnection(ctx context.Context, server *Server, stream net.Conn) *connection {
	c := &connection{server: server, stream: stream, socket: findSocket(stream)}
	c.ctx = context.WithValue(ctx, connectionKey{}, c)
	if c.socket != nil {
		c.socket.SetPoller(server.poller, c.serve)
	}
	return c
}

// takeOver serves request, whose body has not been read, and those after it.
func (c *connection) takeOver(response http.ResponseWriter, request *http.Request) {
	_, buffered, err := http.NewResponseController(response).Hijack()
	if err != nil {
		c.server.removeConnection(c)
		panic(http.ErrAbortHandler)
	}
	received, _ := buffered.Peek(buffered.Reader.Buffered())
	c.unread = slices.Concat(received, c.unread)
	c.tlsState, c.remoteAddress, c.request = request.TLS, request.RemoteAddr, request.WithContext(c.ctx)
	c.watchdog.setTimeout(time.Now(), c.server.ReadTimeout)
	c.watchdog.start(c.socket, c.server.ReadTimeout, c.server.WriteTimeout, c.getIdleTimeout())
	c.serve()
}

func (c *connection) getIdleTimeout() time.Duration {
	return cmp.Or(c.server.IdleTimeout, c.server.ReadTimeout)
}

// serve is the reader. It returns when the poller will call it again, or when the poller no longer serves the connection.
func (c *connection) serve() {
	for next := c.runSteps(nil); ; {
		var task func()
		switch {
		case next == stepClose:
			c.release()
			_ = c.stream.Close() // The connection is of no further use.
			return
		case next == stepReturn:
			c.release()
			c.server.returned.add(c.wrapForReturn())
			return
		case c.socket.Pause():
			return
		case c.response != nil:
			if len(c.response.tasks) == 0 {
				// The socket is attached, or has input that must wait for the response.
				c.socket.ReleaseRunner()
			}
			task = <-c.response.tasks
		}
		next = c.runSteps(task)
	}
}

// runSteps runs task unless it is nil, and then does everything that needs no wait. As in net/http, a panic ends only the connection.
func (c *connection) runSteps(task func()) (next step) {
	memory := workspacePool.Get().(*workspace)
	defer func() {
		if failure := recover(); failure != nil {
			if next = stepClose; failure != http.ErrAbortHandler { //nolint:errorlint // net/http also compares the value itself.
				cmp.Or(c.server.ErrorLog, log.Default()).Printf("http: panic serving %s: %v\n%s", c.remoteAddress, failure, debug.Stack())
			}
		}
		c.unread = append([]byte(nil), c.unread...)
		workspacePool.Put(memory)
	}()
	c.socket.RunTasks()
	if task != nil {
		task()
	}
	for next == stepContinue {
		switch {
		case c.request == nil && len(c.unread) > 0:
			next = c.parseHeader()
		case c.request == nil || c.response == nil && len(c.unread) < int(c.request.ContentLength):
			next = c.readInput(memory)
		case c.response == nil:
			c.callHandler()
		case !c.response.isDeferred:
			next = c.sendResponse(memory)
		case len(c.response.tasks) > 0:
			(<-c.response.tasks)()
		default:
			next = stepPause
		}
	}
	return next
}

// readInput waits only if the socket is attached.
func (c *connection) readInput(memory *workspace) step {
	if len(c.unread) > 0 {
		c.unread = slices.Clone(c.unread)
	}
	c.socket.BeginMessage()
	byteCount, err := c.stream.Read(memory.input[:])
	switch {
	case byteCount > 0 && len(c.unread) == 0:
		c.unread = memory.input[:byteCount]
	case byteCount > 0:
		c.unread = append(c.unread, memory.input[:byteCount]...)
	case errors.Is(err, poller.ErrNoInput):
		return stepPause
	case errors.Is(err, os.ErrDeadlineExceeded) && c.request != nil:
		// Shutdown lets a request in progress finish.
		_ = c.socket.SetReadDeadline(time.Time{})
	default:
		return stepClose
	}
	return stepContinue
}

// parseHeader leaves an unusual or incomplete header to net/http, which applies ReadHeaderTimeout.
func (c *connection) parseHeader() step {
	if first := c.unread[0]; c.lineEndBytes > 0 && (first == '\r' || first == '\n') {
		c.unread, c.lineEndBytes = c.unread[1:], c.lineEndBytes-1
		return stepContinue
	}
	parser := parserPool.Get().(*requestParser)
	request, headerBytes := parser.parse(c.unread)
	if request == nil {
		return stepReturn
	}
	*request = *request.WithContext(c.ctx)
	if request.TLS, request.RemoteAddr = c.tlsState, c.remoteAddress; !c.server.isServable(request) {
		return stepReturn
	}
	if c.request, c.parser, c.unread = request, parser, c.unread[headerBytes:]; len(c.unread) < int(request.ContentLength) {
		c.watchdog.setTimeout(time.Now(), c.server.ReadTimeout)
	}
	return stepContinue
}

func (c *connection) callHandler() {
	request, response := c.request, responsePool.Get().(*Response)
	response.requestBody.Reset(c.unread[:request.ContentLength])
	response.socket, request.Body = c.socket, &response.requestBody
	c.response, c.unread, c.lineEndBytes = response, c.unread[request.ContentLength:], 0
	if request.Method == http.MethodPost {
		c.lineEndBytes = maxLineEndBytes
	}
	c.watchdog.setTimeout(time.Now(), c.server.WriteTimeout)
	c.server.handler.ServeHTTP(response, request)
	response.requestBody.Reset(nil)
}

// sendResponse waits only if the peer does not read, for which the socket attaches itself.
func (c *connection) sendResponse(memory *workspace) step {
	if c.server.isClosing.Load() {
		c.response.header.Set("Connection", "close")
	}
	isLast := c.response.header.Get("Connection") == "close"
	memory.output.Reset()
	c.response.encode(&memory.output, time.Now())
	c.response.release()
	if c.parser != nil {
		parserPool.Put(c.parser)
	}
	c.request, c.response, c.parser = nil, nil, nil
	if _, err := c.stream.Write(memory.output.Bytes()); err != nil || isLast || c.server.isClosing.Load() {
		return stepClose
	}
	c.watchdog.setTimeout(time.Now(), c.getIdleTimeout())
	if c.socket.SuggestDetach() {
		c.socket.SetWorkingSet(prefetch.LocateObject(c), c.stream)
	}
	return stepContinue
}

// release ends a takeover. The reader may wait afterwards.
func (c *connection) release() {
	c.watchdog.stop()
	c.server.removeConnection(c)
	c.inlineCount = 0
	// Setting a deadline attaches the socket.
	_ = c.socket.SetDeadline(time.Time{})
}

// wrapForReturn returns the connection for net/http, which finds the TLS state through a method.
func (c *connection) wrapForReturn() net.Conn {
	returned := returnedConnection{Conn: c.stream, owner: c}
	if c.tlsState != nil {
		return returnedTLSConnection{returned}
	}
	return returned
}

// returnedConnection starts with the unread input of owner.
type returnedConnection struct {
	net.Conn
	owner *connection
}

func (r returnedConnection) getContext() context.Context { return r.owner.ctx }

func (r returnedConnection) Read(buffer []byte) (int, error) {
	if len(r.owner.unread) == 0 {
		return r.Conn.Read(buffer)
	}
	byteCount := copy(buffer, r.owner.unread)
	r.owner.unread = r.owner.unread[byteCount:]
	return byteCount, nil
}

type returnedTLSConnection struct{ returnedConnection }

func (r returnedTLSConnection) ConnectionState() tls.ConnectionState { return *r.owner.tlsState }

// CloseWrite lets the peer read an error before net/http closes a connection that has unread input.
func (r returnedTLSConnection) CloseWrite() error { return r.Conn.(*tls.Conn).CloseWrite() }
