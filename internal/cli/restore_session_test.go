package cli

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

func TestFrozenVaultCopyIsCalledOnceIfAnotherIsReady(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	healthy, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer healthy.Close()
	session := restoreSession{vault: &vaultClient{copies: []*vaultCopy{
		{name: "frozen", connections: []*grpc.ClientConn{nil}}, {name: "healthy", connections: []*grpc.ClientConn{healthy}},
	}}}

	callCount := 0
	results := callVaultCopies(t.Context(), session.vault.selectCopy(0), func(context.Context, grpc.ClientConnInterface) (any, error) {
		callCount++
		assert.Eventually(t, func() bool { return healthy.GetState() == connectivity.Ready }, time.Minute, time.Millisecond)
		return nil, status.Error(codes.Unavailable, "authentication handshake failed: "+context.DeadlineExceeded.Error())
	})
	require.ErrorContains(t, results[0].err, "vault copy frozen")
	require.Equal(t, 1, callCount)
}
