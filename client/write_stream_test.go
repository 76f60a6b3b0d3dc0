package client_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/pki"
)

// slowRegistry pauses after each of the first pauseCount MiB that it reads from a stream.
type slowRegistry struct {
	tessalyv1.UnimplementedRegistryServiceServer
}

func (slowRegistry) WriteStream(stream tessalyv1.RegistryService_WriteStreamServer) error {
	const pauseCount, pauseDuration = 3, time.Second
	for byteCount, pauseIndex := 0, 0; ; {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if byteCount += message.SizeVT(); byteCount >= pauseIndex<<20 && pauseIndex < pauseCount {
			time.Sleep(pauseDuration)
			pauseIndex++
		}
		response := new(tessalyv1.WriteStreamResponse)
		for _, call := range message.GetCalls() {
			response.Replies = append(response.Replies, &tessalyv1.WriteReply{CallId: call.GetCallId(), Result: committed})
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func TestRevocationsWaitForAGatewayThatReadsSlowly(t *testing.T) {
	const revocationCount = 25_000
	cluster := startMockCluster(t)
	credentials := cluster.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "gateway"})
	server := grpc.NewServer(grpc.Creds(credentials.TransportCredentials(credentials.PublicServerConfig())), grpc.StaticStreamWindowSize(64<<10))
	tessalyv1.RegisterRegistryServiceServer(server, slowRegistry{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	revoker := cluster.openClient(t, func(options *client.Options) {
		options.Endpoints, options.RequestTimeout = []client.Endpoint{{Address: listener.Addr().String()}}, 5*time.Minute
	})

	_, tokenID := client.GenerateToken("a", time.Now().Add(time.Hour))
	var revocations errgroup.Group
	for index := range revocationCount {
		revocations.Go(func() error {
			_, err := revoker.Write(t.Context(), client.RevokeToken{TokenID: tokenID}, client.WithRequestID(fmt.Sprintf("%0128d", index)))
			return err
		})
	}
	require.NoError(t, revocations.Wait())
}
