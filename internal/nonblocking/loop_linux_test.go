package nonblocking

import (
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const loopTestTimeout = time.Minute

func startLoop(t *testing.T) *Loop {
	loop := NewLoop()
	require.NotNil(t, loop)
	t.Cleanup(loop.Close)
	return loop
}

func waitForSignal(t *testing.T, signal <-chan struct{}) {
	t.Helper()
	select {
	case <-signal:
	case <-time.After(loopTestTimeout):
		require.FailNow(t, "no signal arrived")
	}
}

// adoptSocket returns both ends of a connection, and a channel that has a value after each call of the handler.
func adoptSocket(t *testing.T, loop *Loop) (*Socket, net.Conn, <-chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, handled := NewSocket(accepted), make(chan struct{}, 1)
	t.Cleanup(func() { _ = errors.Join(socket.Close(), peer.Close()) })
	socket.EnableBacklog()
	require.NoError(t, loop.Adopt(socket, func() {
		select {
		case handled <- struct{}{}:
		default:
		}
	}))
	return socket, peer, handled
}

func TestBlockedHandlersStopNoOther(t *testing.T) {
	const blockedCount = 20
	loop, unblocked, started := startLoop(t), make(chan struct{}), make(chan struct{}, blockedCount)
	defer close(unblocked)
	timer := loop.NewTimer(func() {
		started <- struct{}{}
		<-unblocked
	})
	defer timer.Close()
	for range blockedCount {
		timer.Reset(0)
		waitForSignal(t, started)
	}
}

func TestLoopMissesNoExpirationOfConcurrentTimers(t *testing.T) {
	loop := startLoop(t)
	var callers sync.WaitGroup
	for range 8 {
		expired := make(chan struct{}, 1)
		timer := loop.NewTimer(func() { expired <- struct{}{} })
		defer timer.Close()
		callers.Go(func() {
			for index := range 200 {
				timer.Reset(time.Duration(index%4) * 50 * time.Microsecond)
				select {
				case <-expired:
				case <-time.After(loopTestTimeout):
					t.Errorf("expiration index=%d was lost", index)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestAdoptedSocketReportsInputAndItsEnd(t *testing.T) {
	socket, peer, handled := adoptSocket(t, startLoop(t))
	buffer := make([]byte, 1)
	for _, expected := range []string{"a", "b"} {
		_, err := socket.Read(buffer)
		require.ErrorIs(t, err, ErrNoInput)
		_, err = peer.Write([]byte(expected))
		require.NoError(t, err)
		waitForSignal(t, handled)
		_, err = socket.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, expected, string(buffer))
	}
	_, err := socket.Write([]byte("c"))
	require.NoError(t, err)
	_, err = peer.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "c", string(buffer))

	require.NoError(t, peer.Close())
	waitForSignal(t, handled)
	_, err = socket.Read(buffer)
	require.ErrorIs(t, err, io.EOF)
}

func TestClosingAnAdoptedSocketReachesItsHandlerAndPeer(t *testing.T) {
	socket, peer, handled := adoptSocket(t, startLoop(t))
	require.NoError(t, socket.Close())
	waitForSignal(t, handled)
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
