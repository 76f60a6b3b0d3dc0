package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/transport/codec"
)

const (
	// Fixed flow-control windows turn off gRPC's bandwidth probing, which adds a ping to most responses.
	streamWindowSize     = 4 << 20
	connectionWindowSize = 16 << 20
	maxResponseSize      = 32 << 20

	connectTimeout    = 5 * time.Second
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
	// rejectionDelay bounds the TLS handshakes of a caller whose credential is refused.
	rejectionDelay    = 20 * time.Millisecond
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
)

// health is what checks have shown about a gateway. Lower is better.
type health int32

const (
	healthy      health = iota
	discouraged         // It answers, but asks its callers to use another.
	degraded            // It was silent or slow, or answered unavailable.
	disconnected        // Its stream broke or could not be opened.
)

// gateway holds the connections to one endpoint.
type gateway struct {
	client   *Client
	endpoint Endpoint
	isLocal  bool
	// bit identifies the gateway in a set of tried gateways. Beyond 64 gateways bits repeat, which
	// only makes a retry skip a gateway that it could have used.
	bit uint64

	// lifetime ends when the client closes or the gateway leaves the cluster.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// requestConnection carries writes and reads, so that checks never queue behind a document.
	requestConnection *grpc.ClientConn
	// revocationConnection keeps revocations out of the other writes' queue when the gateway is overloaded.
	revocationConnection *grpc.ClientConn
	// writeStreams has one element for each of those two connections.
	writeStreams map[*grpc.ClientConn]*writeStream
	throttle     writeThrottle
	// healthConnection carries nothing else, so a health check cannot queue behind a document.
	healthConnection *grpc.ClientConn
	checkStreams     streamPool

	health      atomic.Int32
	probeSignal chan struct{}
	// checkLatency runs from the sending of a batch, and requestLatency from the start of an attempt.
	checkLatency, requestLatency latencyEstimate
	hedgeDelay                   atomic.Int64
	// hasChecks is set once the gateway has answered a caller's check, and hasNewChecks if it has since standbyProbeTime.
	// isStandby and standbyProbeTime belong to the scanner's goroutine.
	hasChecks, hasNewChecks atomic.Bool
	isStandby               bool
	standbyProbeTime        time.Duration
	// avoidRequestsUntil is the elapsed time until which writes and reads prefer other gateways.
	avoidRequestsUntil atomic.Int64
	// lastReplyTime is the elapsed time at which an attempt that was sent last ended before its timeout.
	lastReplyTime atomic.Int64
	// lastPreferenceTime is the elapsed time at which the last health check started.
	lastPreferenceTime atomic.Int64
	healthChecks       singleflight.Group
}

// startGateway creates a gateway and starts its goroutines. The caller holds routingMutex.
func (c *Client) startGateway(endpoint Endpoint, index int) (*gateway, error) {
	connections := make([]*grpc.ClientConn, 0, 3)
	closeConnections := func() {
		for _, connection := range connections {
			_ = connection.Close() // It fails only if it is already closed.
		}
	}
	for range cap(connections) {
		connection, err := grpc.NewClient("passthrough:///"+endpoint.Address, c.buildDialOptions()...)
		if err != nil {
			closeConnections()
			return nil, fmt.Errorf("endpoint address=%q: %w", endpoint.Address, err)
		}
		connections = append(connections, connection)
	}
	g := &gateway{
		client:               c,
		endpoint:             endpoint,
		isLocal:              c.options.Zone == "" || c.options.Zone == endpoint.Zone,
		bit:                  1 << (index % 64),
		requestConnection:    connections[0],
		revocationConnection: connections[1],
		healthConnection:     connections[2],
		writeStreams:         make(map[*grpc.ClientConn]*writeStream),
		probeSignal:          make(chan struct{}, 1),
	}
	g.hedgeDelay.Store(int64(c.options.HedgeDelay))
	g.lifetime, g.endLifetime = context.WithCancel(c.lifetime)
	g.writeStreams[g.requestConnection] = c.newWriteStream(g.requestConnection, maxSendWait)
	g.writeStreams[g.revocationConnection] = c.newWriteStream(g.revocationConnection, 0)
	g.checkStreams.createStreams(g)
	for _, stream := range g.checkStreams.streams {
		c.goroutines.Go(stream.run)
	}
	c.goroutines.Go(func() {
		defer closeConnections()
		g.runProber()
		for _, stream := range g.writeStreams {
			stream.Close()
		}
	})
	return g, nil
}

func (c *Client) buildDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(credentials.NewTLS(c.options.TLS)),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{}), grpc.MaxCallRecvMsgSize(maxResponseSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minReconnectDelay, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithContextDialer(c.options.connect),
		grpc.WithPerRPCCredentials(callMetadata{c}),
	}
}

func (g *gateway) loadHealth() health { return health(g.health.Load()) }

// markUnhealthy routes new checks away from the gateway until probes show that it has recovered.
func (g *gateway) markUnhealthy(level health) {
	if g.loadHealth() >= level || !g.client.hasFailover() {
		return
	}
	g.client.setHealth(g, level)
	wakeup.Signal(g.probeSignal)
}

// waitForSignal returns true on a signal, and false once ctx has ended.
func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}
