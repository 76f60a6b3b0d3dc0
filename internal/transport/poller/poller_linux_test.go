package poller

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	testTimeout  = time.Minute
	pollInterval = time.Millisecond
	// waitingMessage makes the server wait for echoServer.release before it responds.
	waitingMessage = "wait"
	// stallingMessage does so too, but keeps the runner.
	stallingMessage = "stall"
)

// echoServer returns each message over TLS. A message follows its length in four bytes.
type echoServer struct {
	poller   *Poller
	listener net.Listener
	config   *tls.Config
	release  chan struct{}
}

// echoPair is both ends of one connection.
type echoPair struct {
	client *tls.Conn
	socket *splittingSocket
	server *Connection
	// result receives the error that ended the server's reader.
	result chan error
}

// splittingSocket calls split, if it is set, between the two halves of each write.
type splittingSocket struct {
	*net.TCPConn
	split func()
}

func (s *splittingSocket) Write(data []byte) (int, error) {
	if s.split == nil {
		return s.TCPConn.Write(data)
	}
	count, err := s.TCPConn.Write(data[:len(data)/2])
	s.split()
	remainingCount, remainingErr := s.TCPConn.Write(data[count:])
	return count + remainingCount, errors.Join(err, remainingErr)
}

// startServer requires at the end of the test that every runner has ended.
func startServer(t *testing.T) *echoServer {
	certificateSource := httptest.NewTLSServer(http.NotFoundHandler())
	certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	// A sync.WaitGroup would be misused: the stall timer can start a runner after the previous one has ended.
	var goroutineCount atomic.Int32
	poller, err := New(func(task func()) {
		goroutineCount.Add(1)
		go func() {
			defer goroutineCount.Add(-1)
			task()
		}()
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		poller.Close()
		require.Eventually(t, func() bool {
			poller.mutex.Lock()
			defer poller.mutex.Unlock()
			return poller.runnerCount == 0 && goroutineCount.Load() == 0
		}, testTimeout, pollInterval)
		require.NoError(t, listener.Close())
	})
	return &echoServer{poller: poller, listener: listener, config: certificateSource.TLS, release: make(chan struct{})}
}

// connect returns a pair whose server is paused.
func (s *echoServer) connect(t *testing.T) *echoPair {
	dialed, err := net.Dial("tcp", s.listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, dialed.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err := s.listener.Accept()
	require.NoError(t, err)
	pair := &echoPair{socket: &splittingSocket{TCPConn: dialed.(*net.TCPConn)}, server: NewConnection(accepted), result: make(chan error, 1)}
	pair.client = tls.Client(pair.socket, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The test owns the server.
	t.Cleanup(func() { _, _ = dialed.Close(), pair.server.Close() })
	secure := tls.Server(pair.server, s.config)
	input := pair.server.WrapReader(secure)
	read := func() {
		if err := s.serveMessages(pair.server, input, secure); err != nil {
			pair.result <- err
		}
	}
	pair.server.SetPoller(s.poller, read)
	go read()
	pair.exchangeUntilPaused(t)
	return pair
}

func (s *echoServer) serveMessages(connection *Connection, input io.Reader, output io.Writer) error {
	for {
		connection.BeginMessage()
		message, err := readMessage(input)
		if errors.Is(err, ErrNoInput) {
			if connection.Pause() {
				return nil
			}
			continue
		} else if err != nil {
			return err
		}
		if string(message) == waitingMessage {
			connection.ReleaseRunner()
		}
		if string(message) == waitingMessage || string(message) == stallingMessage {
			<-s.release
		}
		if _, err := output.Write(encodeMessage(message)); err != nil {
			return err
		}
		connection.SuggestDetach()
	}
}

func encodeMessage(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)
}

func readMessage(input io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(input, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	message := make([]byte, length)
	_, err := io.ReadFull(input, message)
	return message, err
}

func (p *echoPair) send(t *testing.T, data []byte) {
	_, err := p.client.Write(data)
	require.NoError(t, err)
}

func (p *echoPair) receive(expected []byte) error {
	message, err := readMessage(p.client)
	if err == nil && !bytes.Equal(message, expected) {
		return fmt.Errorf("the response differs from a message of %d bytes", len(expected))
	}
	return err
}

func (p *echoPair) exchange(size int) error {
	message := make([]byte, size)
	_, _ = rand.Read(message)
	if _, err := p.client.Write(encodeMessage(message)); err != nil {
		return err
	}
	return p.receive(message)
}

func (p *echoPair) getState() (isAttached, isPaused bool) {
	p.server.mutex.Lock()
	defer p.server.mutex.Unlock()
	return p.server.attached != nil, p.server.isPaused
}

func (p *echoPair) exchangeUntilPaused(t *testing.T) {
	for range minMessagesBetweenDetaches {
		require.NoError(t, p.exchange(10))
	}
	require.Eventually(t, func() bool { _, isPaused := p.getState(); return isPaused }, testTimeout, pollInterval)
}

func (p *echoPair) waitUntilAttached(t *testing.T) {
	require.Eventually(t, func() bool { isAttached, _ := p.getState(); return isAttached }, testTimeout, pollInterval)
}

// Large and split messages move the connections between the pollers, and their number starts further runners.
func TestConcurrentConnectionsWithEverySize(t *testing.T) {
	server := startServer(t)
	var clients errgroup.Group
	for range 40 {
		pair := server.connect(t)
		clients.Go(func() (err error) {
			for index := 0; index < 200 && err == nil; index++ {
				size := mathrand.N(600)
				if pair.socket.split = nil; index%20 == 0 {
					size = 1 << mathrand.N(18)
				} else if index%7 == 0 {
					pair.socket.split = runtime.Gosched
				}
				err = pair.exchange(size)
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
}

// With one processor, the runner waits in the runtime's poller, and must yield to the clients.
func TestEveryNumberOfProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for processorCount := 1; processorCount <= minKernelWaitProcessors; processorCount++ {
		runtime.GOMAXPROCS(processorCount)
		pair := startServer(t).connect(t)
		for range 500 {
			require.NoError(t, pair.exchange(10))
		}
		isAttached, _ := pair.getState()
		require.False(t, isAttached)
	}
}

func TestBacklogIsReadInSeveralTurns(t *testing.T) {
	server := startServer(t)
	pair := server.connect(t)
	pair.send(t, encodeMessage([]byte(waitingMessage)))
	require.Eventually(t, func() bool { _, isPaused := pair.getState(); return !isPaused }, testTimeout, pollInterval)
	message, startTime := make([]byte, 500), ReadClock()
	for range 3 * maxBytesPerTurn / len(message) {
		pair.send(t, encodeMessage(message))
	}
	require.Eventually(t, func() bool { return pair.server.GetInputTime() > startTime }, testTimeout, pollInterval)
	close(server.release)
	require.NoError(t, pair.receive([]byte(waitingMessage)))
	for range 3 * maxBytesPerTurn / len(message) {
		require.NoError(t, pair.receive(message))
	}
	pair.server.mutex.Lock()
	defer pair.server.mutex.Unlock()
	require.Less(t, pair.server.byteCount, 2*maxBytesPerTurn)
}

func TestPartialInputDelaysNoOtherConnection(t *testing.T) {
	server := startServer(t)
	partial, other := server.connect(t), server.connect(t)
	message := []byte("message")
	for length := 1; length < len(encodeMessage(message)); length++ {
		partial.send(t, encodeMessage(message)[:length])
		partial.waitUntilAttached(t)
		require.NoError(t, other.exchange(10))
		partial.send(t, encodeMessage(message)[length:])
		require.NoError(t, partial.receive(message))
		partial.exchangeUntilPaused(t)
	}
	// Half of a TLS record stays in the paused connection's buffer.
	partial.socket.split = func() { require.NoError(t, other.exchange(10)) }
	require.NoError(t, partial.exchange(10))
	isAttached, _ := partial.getState()
	require.False(t, isAttached)
}

func TestBlockedReaderBlocksNoOtherConnection(t *testing.T) {
	server := startServer(t)
	waiting, other := server.connect(t), server.connect(t)
	for _, message := range []string{waitingMessage, stallingMessage} {
		waiting.send(t, encodeMessage([]byte(message)))
		require.Eventually(t, func() bool { _, isPaused := waiting.getState(); return !isPaused }, testTimeout, pollInterval)
		for range 100 {
			require.NoError(t, other.exchange(10))
		}
		server.release <- struct{}{}
		require.NoError(t, waiting.receive([]byte(message)))
		waiting.exchangeUntilPaused(t)
	}
}

func TestBlockedWriteAttachesAndLosesNothing(t *testing.T) {
	server := startServer(t)
	unread, other := server.connect(t), server.connect(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.Read(expected)
	var writer errgroup.Group
	writer.Go(func() error { _, err := unread.server.Write(expected); return err })
	unread.waitUntilAttached(t)
	require.NoError(t, other.exchange(10))
	received := make([]byte, len(expected))
	_, err := io.ReadFull(unread.socket, received)
	require.NoError(t, errors.Join(err, writer.Wait()))
	require.True(t, bytes.Equal(expected, received))
}

func TestEveryEndReachesThePausedReader(t *testing.T) {
	server := startServer(t)
	for name, test := range map[string]struct {
		end      func(*echoPair) error
		expected string
	}{
		"end of file": {func(p *echoPair) error { return p.socket.CloseWrite() }, io.EOF.Error()},
		"reset":       {func(p *echoPair) error { return errors.Join(p.socket.SetLinger(0), p.socket.Close()) }, "connection reset"},
		"close":       {func(p *echoPair) error { return p.server.Close() }, "closed"},
		"deadline":    {func(p *echoPair) error { return p.server.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded.Error()},
	} {
		pair := server.connect(t)
		require.NoError(t, test.end(pair), name)
		require.ErrorContains(t, <-pair.result, test.expected, name)
	}
}

// No event follows the short read that returns the last message.
func TestEndOfFileBehindAMessage(t *testing.T) {
	server := startServer(t)
	pair := server.connect(t)
	pair.send(t, encodeMessage([]byte(waitingMessage)))
	require.Eventually(t, func() bool { _, isPaused := pair.getState(); return !isPaused }, testTimeout, pollInterval)
	pair.send(t, encodeMessage([]byte("last")))
	require.NoError(t, pair.socket.CloseWrite())
	require.Eventually(t, func() bool {
		pair.server.mutex.Lock()
		defer pair.server.mutex.Unlock()
		return pair.server.hasEnded
	}, testTimeout, pollInterval)
	close(server.release)
	require.NoError(t, errors.Join(pair.receive([]byte(waitingMessage)), pair.receive([]byte("last"))))
	require.ErrorIs(t, <-pair.result, io.EOF)
}

func TestConnectionOutlivesThePoller(t *testing.T) {
	server := startServer(t)
	pair := server.connect(t)
	server.poller.Close()
	for range 2 * minMessagesBetweenDetaches {
		require.NoError(t, pair.exchange(10))
	}
	isAttached, _ := pair.getState()
	require.True(t, isAttached)
}
