package connlimit

import (
	"context"
	"net"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// pipeListener accepts in-memory connections whose clients have begun to send two bytes.
type pipeListener struct{ net.Listener }

func (pipeListener) Accept() (net.Conn, error) {
	server, client := net.Pipe()
	go func() {
		_, _ = client.Write([]byte("ab"))
		_, _ = client.Read(make([]byte, 1))
		_, _ = client.Write([]byte("c"))
	}()
	return server, nil
}

func TestListenerLetsHandshakesComputeInTurnUntilTheirFirstWrite(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(ProcessorsPerHandshake))
	synctest.Test(t, func(t *testing.T) {
		listener := Listener{Listener: pipeListener{}, Limiter: NewLimiter(10, 1<<30)}
		startRead := func(connection net.Conn) <-chan error {
			result := make(chan error, 1)
			go func() {
				_, err := connection.Read(make([]byte, 2))
				result <- err
			}()
			synctest.Wait()
			return result
		}
		var connections [5]net.Conn
		var reads [len(connections)]<-chan error
		for index := range connections {
			var err error
			connections[index], err = listener.Accept()
			require.NoError(t, err)
			defer connections[index].Close()
			reads[index] = startRead(connections[index])
		}
		require.NoError(t, <-reads[0])
		require.Empty(t, reads[1], "the first handshake has the only slot")

		_, err := connections[0].Write([]byte("s"))
		require.NoError(t, err)
		require.NoError(t, <-reads[1])
		require.Len(t, startRead(connections[0]), 1, "the second flight does not wait behind newer handshakes")

		require.NoError(t, connections[2].Close())
		require.ErrorIs(t, <-reads[2], context.Canceled)
		require.Empty(t, reads[3])
		require.NoError(t, connections[1].Close())
		require.NoError(t, <-reads[3])
		require.ErrorIs(t, <-reads[4], context.DeadlineExceeded)
	})
}
