package grpcserver

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"

	"github.com/tessaly/registry/internal/admission/connlimit"
)

// computingCredentials stands for a handshake that computes, after a first byte of 'c', until release is closed.
type computingCredentials struct {
	credentials.TransportCredentials
	computingCount *atomic.Int32
	release        chan struct{}
}

func (c computingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	buffered, info, err := c.TransportCredentials.ServerHandshake(raw)
	first, _ := buffered.(bufferedConnection).input.Peek(1)
	if string(first) != "c" {
		return buffered, info, err
	}
	c.computingCount.Add(1)
	<-c.release
	return nil, nil, io.ErrUnexpectedEOF
}

func TestHandshakesComputeInTurnAndSilentClientsHoldNoSlot(t *testing.T) {
	const slotCount, clientCount = 2, 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(slotCount * connlimit.ProcessorsPerHandshake))
	computing := computingCredentials{computingCount: new(atomic.Int32), release: make(chan struct{})}
	server := startServer(t, nil, func(options *Options) {
		computing.TransportCredentials = options.Credentials
		options.Credentials, options.Limiter = computing, connlimit.NewLimiter(2*clientCount, 1<<30)
	})
	var sockets []net.Conn
	for range clientCount {
		socket, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		defer socket.Close()
		sockets = append(sockets, socket)
	}
	server.waitForConnectionCount(t, clientCount)
	established, _ := server.dial(t)
	require.NoError(t, callEcho(t.Context(), established, nil))

	for _, socket := range sockets {
		_, err := socket.Write([]byte("c"))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		return computing.computingCount.Load() == slotCount && countGoroutinesIn("(*Handshake).acquireSlot") == clientCount-slotCount
	}, testTimeout, pollInterval)
	require.NoError(t, callEcho(t.Context(), established, nil))

	// Closing a connection ends its wait.
	server.Stop()
	require.Eventually(t, func() bool { return countGoroutinesIn("(*Handshake).acquireSlot") == 0 }, testTimeout, pollInterval)
	close(computing.release)
}
