package transport_test

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/transport"
)

// dialAnonymously returns a connection to a health service whose guard recognizes no caller.
func dialAnonymously(t *testing.T) *grpc.ClientConn {
	nodeCredentials := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "gateway"})
	server := transport.Guard{Server: transport.NewPublicServer(nodeCredentials, nil), RecognizeCaller: func(context.Context) bool { return false }}
	healthpb.RegisterHealthServer(server, health.NewServer())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
		grpc.WithTransportCredentials(credentials.NewTLS(nodeCredentials.ClientConfig(pki.RoleNode, ""))))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestAnonymousUnaryRequestIsBounded(t *testing.T) {
	service := healthpb.NewHealthClient(dialAnonymously(t))
	for size, expected := range map[int]codes.Code{100 << 10: codes.NotFound, 1 << 20: codes.ResourceExhausted} {
		_, err := service.Check(t.Context(), &healthpb.HealthCheckRequest{Service: strings.Repeat("x", size)})
		require.Equal(t, expected, status.Code(err), "size=%d", size)
	}
}

// Watch reads one request and then never returns, so further requests would stay in memory.
func TestAnonymousStreamCannotAccumulateRequests(t *testing.T) {
	connection := dialAnonymously(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, healthpb.Health_Watch_FullMethodName)
	require.NoError(t, err)
	var response healthpb.HealthCheckResponse
	require.NoError(t, stream.SendMsg(&healthpb.HealthCheckRequest{}))
	require.NoError(t, stream.RecvMsg(&response))
	for range 100 {
		_ = stream.SendMsg(&healthpb.HealthCheckRequest{Service: strings.Repeat("x", 1000)}) // RecvMsg reports the failure.
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(stream.RecvMsg(&response)))
}
