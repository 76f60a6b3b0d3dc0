// Package httpserver lets the poller serve an http.Server's small and frequent HTTP/1.1 requests, with the same handler.
//
// net/http accepts every connection. After several inline requests in a row, this package takes the connection over, and
// serves it without a goroutine, a deadline or a second read per request. At the first other input it returns the
// connection with that input unread, so net/http alone handles unusual requests and reports errors in the protocol.
// journal/http-on-the-poller.md has the measurements.
package httpserver

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/transport/poller"
)

// takeoverRequestCount inline requests in a row amortize the system calls that move a connection to the poller and back.
const takeoverRequestCount = 4

// Server is an http.Server whose Shutdown and Close also cover the connections that the poller serves.
type Server struct {
	*http.Server
	handler  http.Handler
	isInline func(*http.Request) bool
	poller   *poller.Poller
	returned returnListener
	// isClosing is set under mutex.
	isClosing atomic.Bool

	mutex sync.Mutex
	// connections holds those that have been taken over, and active counts them.
	connections map[*connection]struct{}
	active      sync.WaitGroup
}

// New wraps base, whose fields must not change afterwards. It must serve a Listener. The handler of a request for which isInline is
// true may get a *Response, and must then follow its rules.
func New(base *http.Server, isInline func(*http.Request) bool) (*Server, error) {
	shared, err := poller.GetShared()
	if err != nil {
		return nil, err
	}
	s := &Server{
		Server: base, handler: base.Handler, isInline: isInline, poller: shared, connections: map[*connection]struct{}{},
		returned: returnListener{connections: make(chan net.Conn), closed: make(chan struct{})},
	}
	buildContext := base.ConnContext
	base.Handler = http.HandlerFunc(s.serveOrTakeOver)
	base.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		if returned, isReturned := accepted.(interface{ getContext() context.Context }); isReturned {
			return returned.getContext()
		}
		if buildContext != nil {
			ctx = buildContext(ctx, accepted)
		}
		return newConnection(ctx, s, accepted).ctx
	}
	return s, nil
}

func (s *Server) serveOrTakeOver(response http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor == 1 {
		c := request.Context().Value(connectionKey{}).(*connection)
		if !s.isServable(request) {
			c.inlineCount = 0
		} else if c.inlineCount++; c.inlineCount >= takeoverRequestCount && c.socket != nil && s.addConnection(c) {
			c.takeOver(response, request)
			return
		}
	}
	s.handler.ServeHTTP(response, request)
}

// isServable reports whether the poller may serve request, whose body it does not read.
func (s *Server) isServable(request *http.Request) bool {
	return isPlainRequest(request) && s.isInline(request)
}

func (s *Server) addConnection(c *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosing.Load() || s.poller == nil {
		return false
	}
	s.returned.start.Do(func() {
		go s.Serve(&s.returned) //nolint:errcheck // It ends only with the server.
	})
	s.connections[c] = struct{}{}
	s.active.Add(1)
	return true
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	s.active.Done()
}

// CountPollerConnections returns the number of connections that have been taken over.
func (s *Server) CountPollerConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// stopConnections calls stop for the socket of each connection, and takes no further one over.
func (s *Server) stopConnections(stop func(*poller.Connection) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosing.Store(true)
	for c := range s.connections {
		_ = stop(c.socket) // It fails only if the socket is closed.
	}
}

// Shutdown is http.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) error {
	// This ends the wait for a request, and does not affect a response.
	s.stopConnections(func(socket *poller.Connection) error { return socket.SetReadDeadline(time.Now()) })
	err := s.Server.Shutdown(ctx)
	ended := make(chan struct{})
	go func() {
		s.active.Wait()
		close(ended)
	}()
	select {
	case <-ended:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close is http.Server.Close.
func (s *Server) Close() error {
	s.stopConnections((*poller.Connection).Close)
	return s.Server.Close()
}

// Listener accepts connections that the poller can serve. A wrapper around one of them must have a NetConn method, like tls.Conn.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return poller.NewConnection(accepted), nil
}

// findSocket returns nil unless stream wraps a connection of a Listener.
func findSocket(stream net.Conn) *poller.Connection {
	if wrapper, isWrapper := stream.(interface{ NetConn() net.Conn }); isWrapper {
		return findSocket(wrapper.NetConn())
	}
	socket, _ := stream.(*poller.Connection)
	return socket
}

// returnListener passes connections back to net/http.
type returnListener struct {
	connections chan net.Conn
	closed      chan struct{}
	// start makes the server accept from the listener.
	start sync.Once
}

func (l *returnListener) Accept() (net.Conn, error) {
	select {
	case returned := <-l.connections:
		return returned, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close is called once, by http.Server.Serve.
func (l *returnListener) Close() error {
	close(l.closed)
	return nil
}

func (l *returnListener) Addr() net.Addr { return &net.UnixAddr{Name: "poller"} }

// add closes returned if the server has stopped.
func (l *returnListener) add(returned net.Conn) {
	select {
	case l.connections <- returned:
	case <-l.closed:
		_ = returned.Close()
	}
}
