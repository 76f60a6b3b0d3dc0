package grpcserver

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"
)

func hasReaderGoroutine() bool {
	stacks := make([]byte, 4<<20)
	return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "(*connection).readFrames")
}

// callUntilPolled returns once no connection of the process has a goroutine.
func callUntilPolled(t *testing.T, clients ...testpb.TestServiceClient) {
	require.Eventually(t, func() bool {
		for _, client := range clients {
			if callEcho(t.Context(), client, nil) != nil {
				return false
			}
		}
		return !hasReaderGoroutine()
	}, testTimeout, pollInterval)
}

func TestPolledConnectionServesEveryKindOfCall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	server := startServer(t, nil, func(options *Options) { options.MinPolledConnections = 2 })
	client, _ := server.dial(t)
	for range 100 {
		require.NoError(t, callEcho(t.Context(), client, nil))
	}
	require.True(t, hasReaderGoroutine())
	other, _ := server.dial(t)
	callUntilPolled(t, client, other)

	waiting := startWaitingCall(t.Context(), client)
	server.waitForWaitingCount(t, 1)
	require.NoError(t, callEcho(t.Context(), client, nil))
	require.NoError(t, callEcho(t.Context(), other, nil))
	server.service.release <- struct{}{}
	require.NoError(t, <-waiting)

	require.NoError(t, callEcho(t.Context(), client, buildRandomBytes(1<<20)))
	callUntilPolled(t, client, other)

	stream, err := client.FullDuplexCall(t.Context())
	require.NoError(t, err)
	for range 100 {
		require.NoError(t, stream.Send(&testpb.StreamingOutputCallRequest{}))
		_, err := stream.Recv()
		require.NoError(t, err)
		require.NoError(t, callEcho(t.Context(), other, nil))
	}
	require.NoError(t, stream.CloseSend())
	callUntilPolled(t, client, other)

	server.GracefulStop()
	require.Equal(t, codes.Unavailable, status.Code(callEcho(t.Context(), client, nil)))
}
