// Package grpcserver is a gRPC server for many connections that each carry few calls. It serves the code
// that protoc-gen-go-grpc generates, with one goroutine per connection instead of grpc-go's three:
//
//   - A call that needs no wait runs on the goroutine that read it, and its response leaves in one write. So does
//     each message of a stream that uses StartReceiving.
//   - A call that waits can do so without a goroutine, and continue on that reader: see Call.
//   - Any other call runs on a worker, which writes its own frames unless a write is in progress.
//   - A connection that carries such inline calls has no reader goroutine: package poller reads it.
//   - An idle connection holds no output buffer, and a connection's HPACK state holds no pointer per entry.
//
// It has no interceptors, statistics handlers or compression, and a handler's context supports neither
// grpc.Method nor grpc.SetHeader. journal/many-connections.md compares it with grpc-go's server.
package grpcserver

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/base/workers"
	"github.com/tessaly/registry/internal/transport/poller"
)

// acceptRetryDelay follows a failure to accept, such as a lack of file descriptors.
const acceptRetryDelay = 50 * time.Millisecond

// Options configures a Server. Every field but InlineMethods and Limiter is required.
type Options struct {
	Credentials credentials.TransportCredentials
	// InlineMethods lists the full names of the unary methods that run on the connection's reader. Such a
	// method must call ReleaseReader before it waits.
	InlineMethods []string

	// Limiter admits the connections and their handshakes, and is told of their input and calls. A handler's context has the connection's ticket.
	Limiter *connlimit.Limiter
	// MaxStreams bounds the calls of one connection. A cancelled call counts until its handler returns.
	MaxStreams int
	// MaxHeaderBytes bounds a request's headers, as SETTINGS_MAX_HEADER_LIST_SIZE counts them.
	MaxHeaderBytes int
	// MaxRequestBytes bounds one request message.
	MaxRequestBytes int
	// StreamWindow bounds what a call buffers, except for a larger message that its handler waits for.
	// ConnectionWindow bounds only the bytes in transit. Both must be at least 64 KiB.
	StreamWindow, ConnectionWindow int

	// HandshakeTimeout bounds the time from accepting a connection to the client's first SETTINGS.
	HandshakeTimeout time.Duration
	// KeepaliveTimeout is the wait for the response to a PING, which follows a silence three times as long.
	KeepaliveTimeout time.Duration
}

// method has either handleUnary or handleStream.
type method struct {
	service      any
	handleUnary  grpc.MethodHandler
	handleStream grpc.StreamHandler
	isInline     bool
}

// Server implements grpc.ServiceRegistrar and reflection.GRPCServer.
type Server struct {
	options  Options
	methods  map[string]*method
	services map[string]grpc.ServiceInfo
	// stopped is closed when the server stops accepting.
	stopped    chan struct{}
	workers    *workers.Pool
	inputPacer *overload.InputPacer
	// poller is set by Serve, and may be nil.
	poller *poller.Poller

	mutex       sync.Mutex
	listener    net.Listener
	isStopping  bool
	connections map[*connection]struct{}
	// active counts the connections that are open or have a running handler.
	active sync.WaitGroup
}

// New returns a server without services.
func New(options Options) *Server {
	stopped := make(chan struct{})
	return &Server{
		options: options, methods: map[string]*method{}, services: map[string]grpc.ServiceInfo{},
		stopped: stopped, inputPacer: overload.NewInputPacer(), workers: workers.NewPool(stopped),
		connections: map[*connection]struct{}{},
	}
}

// RegisterService adds a service. It must not be called after Serve.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	info, prefix := grpc.ServiceInfo{Metadata: description.Metadata}, "/"+description.ServiceName+"/"
	for _, unary := range description.Methods {
		name := prefix + unary.MethodName
		s.methods[name] = &method{service: service, handleUnary: unary.Handler, isInline: slices.Contains(s.options.InlineMethods, name)}
		info.Methods = append(info.Methods, grpc.MethodInfo{Name: unary.MethodName})
	}
	for _, streaming := range description.Streams {
		name := prefix + streaming.StreamName
		s.methods[name] = &method{service: service, handleStream: streaming.Handler}
		info.Methods = append(info.Methods,
			grpc.MethodInfo{Name: streaming.StreamName, IsClientStream: streaming.ClientStreams, IsServerStream: streaming.ServerStreams})
	}
	s.services[description.ServiceName] = info
}

// GetServiceInfo returns the services by name. The caller must not modify the result.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.services }

// Serve accepts connections until the server stops, and then returns grpc.ErrServerStopped. It may be
// called once, and closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listener = listener
	isStopping := s.isStopping
	s.mutex.Unlock()
	if isStopping {
		return grpc.ErrServerStopped
	}
	var err error
	if s.poller, err = poller.GetShared(); err != nil {
		return err
	}
	go s.runKeepalive()
	for {
		accepted, err := listener.Accept()
		if err == nil {
			s.addConnection(accepted)
			continue
		}
		select {
		case <-s.stopped:
			return grpc.ErrServerStopped
		default:
		}
		if errors.Is(err, net.ErrClosed) {
			return fmt.Errorf("accept on address=%s: %w", listener.Addr(), err)
		}
		time.Sleep(acceptRetryDelay)
	}
}

func (s *Server) addConnection(accepted net.Conn) {
	added := newConnection(s, accepted)
	// The reader notices the closed socket, and ends the calls.
	ticket, isAdmitted := s.options.Limiter.Admit(func() { _ = added.socket.Close() })
	added.socket.ticket = ticket
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping || !isAdmitted {
		ticket.Release()
		_ = added.socket.Close()
		return
	}
	s.connections[added] = struct{}{}
	s.active.Add(1)
	go added.serve()
}

// removeConnection may be called more than once, and under the connection's mutex.
func (s *Server) removeConnection(removed *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.connections[removed]; found {
		delete(s.connections, removed)
		removed.socket.ticket.Release()
		s.active.Done()
	}
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connections := make([]*connection, 0, len(s.connections))
	for open := range s.connections {
		connections = append(connections, open)
	}
	return connections
}

// runKeepalive serves all connections with one timer.
func (s *Server) runKeepalive() {
	ticker := time.NewTicker(s.options.KeepaliveTimeout)
	defer ticker.Stop()
	for {
		select {
		case <-s.stopped:
			return
		case <-ticker.C:
		}
		for _, open := range s.listConnections() {
			open.checkLiveness()
		}
	}
}

// GracefulStop accepts no more connections, asks the clients to start no more calls, and returns once every
// connection has closed and every handler has returned. It has no timeout: call Stop to end the wait.
func (s *Server) GracefulStop() {
	s.stopAccepting()
	for _, open := range s.listConnections() {
		open.startDraining()
	}
	s.active.Wait()
}

// DrainConnections asks the clients of the open connections to reconnect, and closes the connections that an earlier call has
// asked and that have only streams left, which may never end by themselves. The server keeps accepting. It has no effect on a stopping server.
func (s *Server) DrainConnections() {
	select {
	case <-s.stopped:
		return
	default:
	}
	for _, open := range s.listConnections() {
		open.mutex.Lock()
		state, hasUnaryCall := open.state, open.hasCall(nil)
		open.mutex.Unlock()
		if state == stateOpen {
			open.startDraining()
		} else if state != stateHandshaking && !hasUnaryCall {
			open.close()
		}
	}
}

// HasCalls reports whether a unary call, or a call of the streaming method with that full name, is in progress.
func (s *Server) HasCalls(streamingMethod string) bool {
	return slices.ContainsFunc(s.listConnections(), func(open *connection) bool {
		open.mutex.Lock()
		defer open.mutex.Unlock()
		return open.hasCall(s.methods[streamingMethod])
	})
}

// hasCall requires the mutex. streamingMethod may be nil.
func (c *connection) hasCall(streamingMethod *method) bool {
	for call := range c.streams.iterate {
		if !call.isClosed && (call.method.handleUnary != nil || call.method == streamingMethod) {
			return true
		}
	}
	return false
}

// Stop closes the listener and every connection, which cancels the calls. It does not wait for their handlers.
func (s *Server) Stop() {
	s.stopAccepting()
	for _, open := range s.listConnections() {
		open.close()
	}
}

func (s *Server) stopAccepting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping {
		return
	}
	s.isStopping = true
	close(s.stopped)
	if s.listener != nil {
		_ = s.listener.Close() // Serve reports a listener that has failed.
	}
}
