package cli

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// mockEventService answers after delay.
type mockEventService struct {
	vaultv1.UnimplementedEventServiceServer
	delay    time.Duration
	accounts map[string]string
}

func (m *mockEventService) FindPrincipalAccounts(context.Context, *vaultv1.FindPrincipalAccountsRequest) (*vaultv1.PrincipalAccounts, error) {
	time.Sleep(m.delay)
	return &vaultv1.PrincipalAccounts{Accounts: m.accounts}, nil
}

func startMockEventCopy(t *testing.T, name string, service *mockEventService) *vaultCopy {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	vaultv1.RegisterEventServiceServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return &vaultCopy{name: name, connections: []*grpc.ClientConn{connection}}
}

func TestPrincipalAccountsComeFromTheCopyThatHasThem(t *testing.T) {
	principal := registry.TokenPrincipalPrefix + token.ID{1}.String()
	vault := &vaultClient{copies: []*vaultCopy{
		startMockEventCopy(t, "behind", new(mockEventService)),
		startMockEventCopy(t, "current", &mockEventService{delay: 50 * time.Millisecond, accounts: map[string]string{principal: "admin/ci"}}),
	}}
	accounts := newPrincipalAccounts(vault, time.Minute)
	accounts.otherCopiesTimeout = time.Minute
	accounts.load(t.Context(), []string{principal})
	require.Equal(t, "admin/ci", accounts.get(principal))
}
