package agent

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

// firstReleaseGateway ignores tessalyv1.CheckOnlyMetadataKey, and reports every token as one that may write.
type firstReleaseGateway struct {
	tessalyv1.UnimplementedCheckServiceServer
}

func (firstReleaseGateway) CheckStream(stream tessalyv1.CheckService_CheckStreamServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response := new(tessalyv1.CheckStreamResponse)
		for index := range request.GetTokens() {
			response.CheckIds = append(response.CheckIds, request.GetFirstCheckId()+uint64(index))
			response.Results = append(response.Results, &tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_VALID, Scopes: []string{"tessaly:check", "tessaly:write"}})
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func TestAgentRefusesACredentialThatCanWrite(t *testing.T) {
	certificates := pkitest.NewCluster(t)
	credentials := certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "gateway"})
	server := grpc.NewServer(grpc.Creds(credentials.TransportCredentials(credentials.PublicServerConfig())))
	tessalyv1.RegisterCheckServiceServer(server, firstReleaseGateway{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	for adminToken, scopes := range map[string][]string{"": {"tessaly:check", "tessaly:write"}, "token": {"tessaly:check"}} {
		caller := certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleClient, Name: "agent", Scopes: scopes})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		err := Run(ctx, Options{HTTPAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler), Client: client.Options{
			Endpoints: []client.Endpoint{{Address: listener.Addr().String()}}, TLS: caller.ClientConfig(pki.RoleNode, ""), AdminToken: adminToken, CheckTimeout: time.Minute,
		}})
		cancel()
		require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err), "scopes=%v", scopes)
	}
}
