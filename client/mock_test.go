package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/transport/callstream/callstreamtest"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

// gatewayMode selects how a mockGateway treats checks.
type gatewayMode int32

const (
	modeAnswer gatewayMode = iota
	modeUnavailable
	modeSilent
	modeDrain // Ends each stream without answering.
	modeUnauthenticated
	modeShardDown // Answers only the token "valid". It names shard 1 as down for "valid-1", and otherwise shard 0.
)

// mockGateway calls a token valid if it starts with "valid", and returns the token as the account and
// its own zone as the audience, so that a test can tell whose answer it has and where it came from.
type mockGateway struct {
	tessalyv1.UnimplementedCheckServiceServer
	endpoint client.Endpoint
	server   *grpc.Server
	health   *health.Server

	mode         atomic.Int32
	checkCount   atomic.Int64
	batchCount   atomic.Int64
	streamCount  atomic.Int64
	lastSendTime atomic.Int64
	// answerDelay precedes the answer to each batch, and firstAnswerDelay the next one.
	answerDelay, firstAnswerDelay atomic.Int64
	// refusesStreams fails new check streams and leaves the open ones.
	refusesStreams      atomic.Bool
	rejectsCertificates atomic.Bool
}

// mockCluster holds gateways whose calls, except checks, all go to one handler.
type mockCluster struct {
	certificates *pkitest.Cluster
	gateways     []*mockGateway
	// connect is nil unless the gateways listen in memory.
	connect func(ctx context.Context, address string) (net.Conn, error)

	mutex    sync.Mutex
	handler  func(ctx context.Context, callIndex int, request proto.Message) (proto.Message, error)
	requests []proto.Message
}

func startMockCluster(t testing.TB, zones ...string) *mockCluster {
	return startMockGateways(t, zones, func() (net.Listener, string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		return listener, listener.Addr().String()
	})
}

// startMockGateways calls listen once per zone.
func startMockGateways(t testing.TB, zones []string, listen func() (listener net.Listener, address string)) *mockCluster {
	cluster := &mockCluster{certificates: pkitest.NewCluster(t)}
	credentials := cluster.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "gateway"})
	for _, zone := range zones {
		listener, address := listen()
		g := &mockGateway{endpoint: client.Endpoint{Address: address, Zone: zone}, health: health.NewServer()}
		serverConfig := credentials.PublicServerConfig()
		verifyConnection := serverConfig.VerifyConnection
		serverConfig.VerifyConnection = func(state tls.ConnectionState) error {
			if g.rejectsCertificates.Load() {
				return errors.New("unknown authority")
			}
			return verifyConnection(state)
		}
		g.server = grpc.NewServer(grpc.Creds(credentials.TransportCredentials(serverConfig)), grpc.ChainUnaryInterceptor(cluster.interceptCall))
		tessalyv1.RegisterCheckServiceServer(g.server, g)
		tessalyv1.RegisterRegistryServiceServer(g.server, callstreamtest.Registry{Intercept: cluster.interceptCall})
		tessalyv1.RegisterClusterServiceServer(g.server, tessalyv1.UnimplementedClusterServiceServer{})
		tessalyv1.RegisterRestoreServiceServer(g.server, tessalyv1.UnimplementedRestoreServiceServer{})
		healthpb.RegisterHealthServer(g.server, g.health)
		go func() { _ = g.server.Serve(listener) }()
		t.Cleanup(func() { g.server.Stop(); _ = listener.Close() })
		cluster.gateways = append(cluster.gateways, g)
	}
	return cluster
}

func (c *mockCluster) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	switch request.(type) {
	case *tessalyv1.CheckRequest, *healthpb.HealthCheckRequest:
		return next(ctx, request)
	}
	c.mutex.Lock()
	callIndex, handler := len(c.requests), c.handler
	c.requests = append(c.requests, request.(proto.Message))
	c.mutex.Unlock()
	return handler(ctx, callIndex, request.(proto.Message))
}

func (c *mockCluster) setHandler(handler func(ctx context.Context, callIndex int, request proto.Message) (proto.Message, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handler = handler
}

// setReplies answers successive calls with the given messages or errors, and repeats the last.
func (c *mockCluster) setReplies(replies ...any) {
	c.setHandler(func(_ context.Context, callIndex int, _ proto.Message) (proto.Message, error) {
		reply := replies[min(callIndex, len(replies)-1)]
		if err, isError := reply.(error); isError {
			return nil, err
		}
		return reply.(proto.Message), nil
	})
}

func (c *mockCluster) getRequests() []proto.Message {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requests
}

// openClient returns a client in zone "a" with generous timeouts.
func (c *mockCluster) openClient(t testing.TB, adjustments ...func(*client.Options)) *client.Client {
	credentials := c.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleOperator, Name: "tester"})
	options := client.Options{Zone: "a", TLS: credentials.ClientConfig(pki.RoleNode, ""), CheckTimeout: testTimeout, RequestTimeout: testTimeout}
	for _, g := range c.gateways {
		options.Endpoints = append(options.Endpoints, g.endpoint)
	}
	options.SetConnect(c.connect)
	for _, adjust := range adjustments {
		adjust(&options)
	}
	opened, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// disableHedging keeps a slow test machine from moving checks to another gateway.
func disableHedging(options *client.Options) { options.HedgeDelay = testTimeout }

func (g *mockGateway) setMode(mode gatewayMode) { g.mode.Store(int32(mode)) }

func (g *mockGateway) Check(context.Context, *tessalyv1.CheckRequest) (*tessalyv1.CheckResponse, error) {
	if gatewayMode(g.mode.Load()) != modeAnswer {
		return nil, apierror.New(client.ReasonUnavailable, "not fresh")
	}
	return &tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID}, nil
}

// CheckStream answers each batch in reverse order.
func (g *mockGateway) CheckStream(stream tessalyv1.CheckService_CheckStreamServer) error {
	g.streamCount.Add(1)
	if g.refusesStreams.Load() {
		return apierror.New(client.ReasonUnavailable, "too many streams")
	}
	scopes, audiences := []string{"read", "write"}, []string{g.endpoint.Zone}
	var results []tessalyv1.CheckResponse
	var response tessalyv1.CheckStreamResponse
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		mode := gatewayMode(g.mode.Load())
		g.lastSendTime.Store(request.SendTimeUnixNanos)
		g.checkCount.Add(int64(len(request.Tokens)))
		g.batchCount.Add(1)
		switch mode {
		case modeSilent:
			continue
		case modeDrain:
			return nil
		case modeUnauthenticated:
			return apierror.New(client.ReasonUnauthenticated, "the admin token is revoked")
		}
		if len(results) < len(request.Tokens) {
			results = make([]tessalyv1.CheckResponse, len(request.Tokens))
		}
		response.CheckIds, response.Results = response.CheckIds[:0], response.Results[:0]
		for index := len(request.Tokens) - 1; index >= 0; index-- {
			switch token := request.Tokens[index]; {
			case mode == modeUnavailable:
				results[index] = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE}
			case mode == modeShardDown && token == "valid-1":
				results[index] = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, DownShard: new(uint32(1))}
			case mode == modeShardDown && token != "valid", token == downToken:
				results[index] = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, DownShard: new(uint32(0))}
			case token == quarantinedToken:
				results[index] = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, Quarantined: new(true)}
			case strings.HasPrefix(token, "valid"):
				results[index] = tessalyv1.CheckResponse{
					Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Account: token, AccountUid: 7,
					Scopes: scopes, Audiences: audiences, ExpireTimeUnixSeconds: 2_000_000_000,
				}
			case token == "future":
				results[index] = tessalyv1.CheckResponse{Result: 99}
			default:
				results[index] = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID, InvalidReason: client.InvalidRevoked}
			}
			response.CheckIds = append(response.CheckIds, request.FirstCheckId+uint64(index))
			response.Results = append(response.Results, &results[index])
		}
		time.Sleep(time.Duration(g.answerDelay.Load() + g.firstAnswerDelay.Swap(0)))
		if err := stream.Send(&response); err != nil {
			return err
		}
	}
}
