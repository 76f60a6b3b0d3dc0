package transport

import (
	"context"
	"io"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport/poller"
)

// lingerTimeout bounds the wait for the client to read a direct stream to its status and close it. Closing the socket
// earlier discards what the client has not read. A silent client fails the stream sooner.
const lingerTimeout = 30 * time.Second

var errNoDirectMetadata = status.Error(codes.Internal, "a direct stream carries no metadata")

// NodeServer is the server of the node listener. It serves every bidirectional method both over
// HTTP/2 and as a DirectStream.
type NodeServer struct {
	server      *grpc.Server
	credentials *pki.Credentials
	// directHandlers is keyed by full method name, and does not change after Serve.
	directHandlers map[string]func(grpc.ServerStream) error
	// multiplexer is set by Multiplexer.RegisterService.
	multiplexer *Multiplexer
	// members is set by RequireFormatLevel.
	members *topology.Cache
	// silenceTimeout applies to each direct stream.
	silenceTimeout time.Duration
	// ctx is the parent of every direct stream.
	ctx    context.Context
	cancel context.CancelFunc
}

// RegisterService implements grpc.ServiceRegistrar. It must precede Serve.
func (n *NodeServer) RegisterService(description *grpc.ServiceDesc, implementation any) {
	n.server.RegisterService(description, implementation)
	for _, method := range description.Streams {
		if method.ClientStreams && method.ServerStreams {
			n.directHandlers["/"+description.ServiceName+"/"+method.StreamName] = func(stream grpc.ServerStream) error {
				return method.Handler(implementation, stream)
			}
		}
	}
}

// Serve accepts connections until Stop, like grpc.Server.Serve.
func (n *NodeServer) Serve(listener net.Listener) error { return n.server.Serve(listener) }

// Stop closes the listeners and connections. It does not wait for handlers.
func (n *NodeServer) Stop() {
	n.cancel()
	n.server.Stop()
}

// dispatchingCredentials takes the connections that negotiate directProtocol away from gRPC.
type dispatchingCredentials struct {
	credentials.TransportCredentials
	server *NodeServer
}

func (d dispatchingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	shortenRetransmissionTimeout(raw)
	socket := nonblocking.NewSocket(poller.NewConnection(raw))
	connection, info, err := d.TransportCredentials.ServerHandshake(socket)
	if err != nil || !isDirectProtocol(getProtocol(info)) {
		return connection, info, err
	}
	_ = raw.SetDeadline(time.Time{}) // An error means that the socket is closed, which the first read reports.
	ctx := peer.NewContext(d.server.ctx, &peer.Peer{Addr: raw.RemoteAddr(), LocalAddr: raw.LocalAddr(), AuthInfo: info})
	stream := newDirectStream(ctx, socket, connection)
	go stream.monitorPeer(d.server.silenceTimeout)
	go d.server.serveDirectStream(stream)
	return nil, nil, credentials.ErrConnDispatched
}

func (d dispatchingCredentials) Clone() credentials.TransportCredentials {
	return dispatchingCredentials{d.TransportCredentials.Clone(), d.server}
}

func (n *NodeServer) serveDirectStream(stream *directStream) {
	defer stream.cancel(nil)
	call := &directServerStream{stream: stream}
	var endCall context.CancelFunc
	call.ctx, endCall = context.WithCancel(stream.ctx)
	err := n.runDirectHandler(call)
	endCall()
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err)
	}
	defer time.AfterFunc(lingerTimeout, func() { stream.cancel(nil) }).Stop()
	if stream.sendMessage(frameEnd, result.Proto()) == nil {
		stream.discardFrames()
	}
}

func (n *NodeServer) runDirectHandler(call *directServerStream) error {
	var payload []byte
	kind, err := call.stream.readFrame(&payload)
	if err != nil {
		return err
	}
	if kind != frameOpen {
		return status.Errorf(codes.Internal, "frame_kind=%d, expected %d", kind, frameOpen)
	}
	version, method, _ := strings.Cut(string(payload), " ")
	if err := n.authorizeCall(metadata.NewIncomingContext(call.ctx, metadata.Pairs(wireVersionHeader, version)), method); err != nil {
		return err
	}
	handler := n.directHandlers[method]
	if handler == nil {
		return status.Errorf(codes.Unimplemented, "method=%q is not a bidirectional method of this server", method)
	}
	caller, err := n.credentials.IdentifyCaller(call.ctx)
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	if n.members != nil {
		go n.watchCaller(call.stream, caller, method)
	}
	call.stream.enableSharing(n.multiplexer, caller)
	return handler(call)
}

// discardFrames reads until the stream ends, so that the peer's probes and its disconnection are seen.
func (s *directStream) discardFrames() {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	_, _ = io.Copy(io.Discard, s.connection)
	s.cancel(nil)
}

// directServerStream implements grpc.ServerStream.
type directServerStream struct {
	stream *directStream
	// ctx ends when the handler returns, which is before the stream ends.
	ctx context.Context
	// hasClientEnded belongs to RecvMsg.
	hasClientEnded bool
}

func (s *directServerStream) Context() context.Context { return s.ctx }

func (s *directServerStream) checkRunning() error {
	if s.stream.ctx.Err() != nil {
		return s.stream.getEndReason()
	}
	return status.FromContextError(s.ctx.Err()).Err()
}

func (s *directServerStream) SendMsg(message any) error {
	if err := s.checkRunning(); err != nil {
		return err
	}
	return s.stream.sendMessage(frameMessage, message)
}

// RecvMsg returns no message that arrives after the handler has returned.
func (s *directServerStream) RecvMsg(message any) error {
	if s.hasClientEnded {
		return io.EOF
	}
	err := s.stream.receiveMessage(message, func([]byte) error {
		s.hasClientEnded = true
		go s.stream.discardFrames()
		return io.EOF
	})
	if err != nil {
		return err
	}
	return s.checkRunning()
}

func (*directServerStream) SetHeader(metadata.MD) error { return errNoDirectMetadata }

func (*directServerStream) SendHeader(metadata.MD) error { return errNoDirectMetadata }

func (*directServerStream) SetTrailer(metadata.MD) {}
