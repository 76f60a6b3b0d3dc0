package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/token"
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
	// rejectionDelay bounds the TLS handshakes of a caller whose credential is refused. It is below
	// DefaultHedgeDelay, so the checks that wait for it move to no other gateway.
	rejectionDelay    = 20 * time.Millisecond
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second

	probeTimeout     = time.Second
	minProbeInterval = 10 * time.Millisecond
	maxProbeInterval = 250 * time.Millisecond
	// requiredProbeCount is the number of consecutive prompt answers that make a gateway healthy again.
	requiredProbeCount = 3
)

// health is what checks have shown about a gateway. Lower is better.
type health int32

const (
	healthy      health = iota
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
	// probeConnection carries nothing else, so a probe cannot queue behind a document.
	probeConnection *grpc.ClientConn
	checkStreams    streamPool

	health      atomic.Int32
	probeSignal chan struct{}
	// avoidRequestsUntil is the elapsed time until which writes and reads prefer other gateways.
	avoidRequestsUntil atomic.Int64
	// lastReplyTime is the elapsed time at which an attempt that was sent last ended before its timeout.
	lastReplyTime  atomic.Int64
	livenessProbes singleflight.Group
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
		probeConnection:      connections[2],
		writeStreams:         make(map[*grpc.ClientConn]*writeStream),
		probeSignal:          make(chan struct{}, 1),
	}
	g.lifetime, g.endLifetime = context.WithCancel(c.lifetime)
	for _, connection := range connections[:2] {
		g.writeStreams[connection] = c.newWriteStream(connection)
	}
	g.checkStreams.createStreams(g)
	for _, stream := range g.checkStreams.streams {
		c.goroutines.Go(stream.run)
	}
	c.goroutines.Go(func() {
		defer closeConnections()
		for waitForSignal(g.lifetime, g.probeSignal) {
			g.probeUntilHealthy()
		}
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
		grpc.WithNoProxy(),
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
	sendSignal(g.probeSignal)
}

func (g *gateway) probeUntilHealthy() {
	interval := minProbeInterval
	for promptCount := 0; promptCount < requiredProbeCount; {
		if !sleep(g.lifetime, interval) {
			return
		}
		startTime := time.Now()
		isAnswered := g.sendProbe()
		if isAnswered && g.loadHealth() == disconnected {
			g.client.setHealth(g, degraded)
		}
		if isAnswered && time.Since(startTime) < g.client.options.HedgeDelay {
			promptCount, interval = promptCount+1, minProbeInterval
		} else {
			promptCount, interval = 0, min(2*interval, maxProbeInterval)
		}
	}
	g.client.setHealth(g, healthy)
}

// sendProbe checks a random token that was never issued, because a gateway can call it invalid only
// with the same proof of freshness that a real check needs. It reports whether the gateway answered.
func (g *gateway) sendProbe() bool {
	ctx, cancel := context.WithTimeout(g.lifetime, probeTimeout)
	defer cancel()
	secret, _ := token.Generate(token.Slot(rand.Uint32()), token.ExpiryAt(time.Now().Add(DefaultTTL)))
	request := &tessalyv1.CheckRequest{Token: secret, SendTimeUnixNanos: g.client.readSendTime()}
	_, err := tessalyv1.NewCheckServiceClient(g.probeConnection).Check(ctx, request)
	return err == nil || !convertError(err).isRetryable()
}

// sendSignal wakes the receiver of a channel with capacity one, without blocking.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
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

// sleep returns true after duration, and false once ctx has ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
