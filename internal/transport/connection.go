package transport

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tessaly/registry/internal/base/dial"
	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/transport/poller"
)

const (
	// probeInterval is how long a peer may be silent before it is probed. gRPC's own keepalive cannot
	// do this: a client's interval is at least 10 s.
	probeInterval = 500 * time.Millisecond
	// maxSilentIntervals of silence close the socket. Counting intervals instead of elapsed time keeps
	// a process that resumes from a pause from closing all of its connections.
	maxSilentIntervals = 6
	// connectTimeout bounds one attempt, the TLS handshake included.
	connectTimeout = 2 * time.Second
)

var reconnectBackoff = backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 200 * time.Millisecond}

// Connection is one gRPC connection to a node listener. It connects on first use and reconnects by
// itself. While the peer is unreachable, calls fail with UNAVAILABLE unless they wait for readiness.
type Connection struct {
	*grpc.ClientConn
	// socket is that of ClientConn. Each direct stream has its own.
	socket            atomic.Pointer[nonblocking.Socket]
	name, authority   string
	resolveAddress    func() (string, error)
	directCredentials credentials.TransportCredentials
	// silenceTimeout applies to each direct stream.
	silenceTimeout time.Duration
	// multiplexer and members are those of the Pool, or nil.
	multiplexer *Multiplexer
	members     *topology.Cache
	// unaryCallCount is the number of unary calls in progress. hasStreams is set by the first gRPC stream.
	unaryCallCount atomic.Int64
	hasStreams     atomic.Bool
	// ctx ends on Close.
	ctx    context.Context
	cancel context.CancelFunc
}

// Dial returns a connection to the node with the given name; an empty name accepts any node of the
// cluster. resolveAddress is called for each connection attempt.
func Dial(identity *pki.Credentials, name string, resolveAddress func() (string, error)) (*Connection, error) {
	c := &Connection{name: name, authority: "node." + name, resolveAddress: resolveAddress, silenceTimeout: maxSilentIntervals * probeInterval}
	directConfig := c.newClientConfig(identity, listProtocols(getDirectProtocol)...)
	directConfig.DynamicRecordSizingDisabled = true
	c.directCredentials = identity.TransportCredentials(directConfig)
	var err error
	c.ClientConn, err = grpc.NewClient("passthrough:///"+c.authority,
		grpc.WithTransportCredentials(identity.TransportCredentials(c.newClientConfig(identity, listProtocols(getGRPCProtocol)...))),
		grpc.WithPerRPCCredentials(wireVersionSender{}),
		grpc.WithContextDialer(c.openSharedSocket),
		grpc.WithUnaryInterceptor(c.countUnaryCall),
		grpc.WithStreamInterceptor(c.recordStream),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: connectTimeout}),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(nodeStreamWindow),
		grpc.WithStaticConnWindowSize(connectionWindow),
		grpc.WithReadBufferSize(nodeBufferSize),
		grpc.WithWriteBufferSize(nodeBufferSize),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{}),
			grpc.MaxCallRecvMsgSize(MaxMessageSize), grpc.MaxCallSendMsgSize(MaxMessageSize)))
	if err != nil {
		return nil, fmt.Errorf("dial node %q: %w", name, err)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	go c.monitorSocket(c.ctx)
	return c, nil
}

// DialAddress is Dial with a fixed address.
func DialAddress(identity *pki.Credentials, name, address string) (*Connection, error) {
	return Dial(identity, name, func() (string, error) { return address, nil })
}

// Close ends the connection and its calls.
func (c *Connection) Close() error {
	c.cancel()
	return c.ClientConn.Close()
}

func (c *Connection) openSocket(ctx context.Context) (*nonblocking.Socket, error) {
	address, err := c.resolveAddress()
	if err != nil {
		return nil, err
	}
	raw, err := dial.Connect(ctx, address)
	if err != nil {
		return nil, err
	}
	shortenRetransmissionTimeout(raw)
	return nonblocking.NewSocket(poller.NewConnection(raw)), nil
}

func (c *Connection) openSharedSocket(ctx context.Context, _ string) (net.Conn, error) {
	socket, err := c.openSocket(ctx)
	if err != nil {
		return nil, err
	}
	c.socket.Store(socket)
	return socket, nil
}

func (c *Connection) countUnaryCall(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	c.unaryCallCount.Add(1)
	defer c.unaryCallCount.Add(-1)
	return invoke(ctx, method, request, response, connection, options...)
}

func (c *Connection) recordStream(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	c.hasStreams.Store(true)
	return open(ctx, description, connection, method, options...)
}

// monitorSocket detects a peer that stops answering without closing the socket, as in a partition.
// Closing the socket fails the calls in progress, and the next call reconnects. Silence counts only while a
// call may be waiting, because a node has a mostly idle connection to every store of the cluster.
func (c *Connection) monitorSocket(ctx context.Context) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		socket := c.socket.Load()
		if socket == nil || c.unaryCallCount.Load() == 0 && !c.hasStreams.Load() || c.GetState() != connectivity.Ready {
			continue
		}
		switch silentIntervals := socket.CountSilentInterval(); {
		case silentIntervals >= maxSilentIntervals:
			_ = socket.Close()
		case silentIntervals > 0:
			c.sendProbe(ctx)
		}
	}
}

// sendProbe ignores the result: any bytes in reply show that the peer is reachable.
func (c *Connection) sendProbe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeInterval)
	defer cancel()
	_, _ = grpc_health_v1.NewHealthClient(c.ClientConn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
}

// wireVersionSender adds the wire version to every call.
type wireVersionSender struct{}

var wireVersionMetadata = map[string]string{wireVersionHeader: wireVersion}

func (wireVersionSender) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return wireVersionMetadata, nil
}

func (wireVersionSender) RequireTransportSecurity() bool { return true }
