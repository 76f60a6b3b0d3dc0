package linkproxy

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testTimeout = time.Minute
	// silenceDuration is how long a test observes that nothing arrives.
	silenceDuration = 200 * time.Millisecond
)

var (
	forward = Direction{Source: "a", Destination: "b"}
	reverse = Direction{Source: "b", Destination: "a"}
)

func listenLoopback(t testing.TB) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startProxy(t *testing.T) (proxy *Proxy, address string, destination *net.TCPListener) {
	proxy, destination = New(), listenLoopback(t)
	t.Cleanup(proxy.Close)
	address, err := proxy.Listen(forward, destination.Addr().String())
	require.NoError(t, err)
	return proxy, address, destination
}

func dialAddress(t testing.TB, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func acceptConnection(t testing.TB, listener *net.TCPListener) net.Conn {
	require.NoError(t, listener.SetDeadline(time.Now().Add(testTimeout)))
	connection, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func sendText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireText(t *testing.T, connection net.Conn, expected string) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func requireSilence(t *testing.T, connection net.Conn) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(silenceDuration)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
}

func TestDelayIsALowerBound(t *testing.T) {
	proxy, address, listener := startProxy(t)
	source, destination := dialAddress(t, address), acceptConnection(t, listener)
	const delay = 30 * time.Millisecond
	proxy.SetCondition(reverse, Condition{Delay: delay})
	start := time.Now()
	sendText(t, destination, "reply")
	requireText(t, source, "reply")
	require.GreaterOrEqual(t, time.Since(start), delay)
}

func TestOneWayCutWithholdsDataAndClose(t *testing.T) {
	proxy, address, listener := startProxy(t)
	source, destination := dialAddress(t, address), acceptConnection(t, listener)
	proxy.SetCondition(forward, Condition{Blocked: true})
	sendText(t, source, "request")
	sendText(t, destination, "reply")
	requireText(t, source, "reply")
	require.NoError(t, source.Close())
	requireSilence(t, destination)

	proxy.SetCondition(forward, Condition{})
	received, err := io.ReadAll(destination)
	require.NoError(t, err)
	require.Equal(t, "request", string(received))
}

func TestCutPostponesNewConnections(t *testing.T) {
	proxy, address, listener := startProxy(t)
	proxy.SetCondition(reverse, Condition{Blocked: true})
	source := dialAddress(t, address)
	sendText(t, source, "request")
	require.NoError(t, listener.SetDeadline(time.Now().Add(silenceDuration)))
	_, err := listener.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	proxy.SetCondition(reverse, Condition{})
	requireText(t, acceptConnection(t, listener), "request")
}

func TestCutBlocksTheSenderAndLosesNoByte(t *testing.T) {
	proxy, address, listener := startProxy(t)
	source, destination := dialAddress(t, address), acceptConnection(t, listener)
	expected := make([]byte, 6*maxQueuedBytes)
	_, _ = rand.Read(expected)
	proxy.SetCondition(forward, Condition{Delay: time.Millisecond, Blocked: true})
	require.NoError(t, source.SetWriteDeadline(time.Now().Add(time.Second)))
	sentCount, err := source.Write(expected)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the proxy buffered without a bound")

	proxy.SetCondition(forward, Condition{Delay: time.Millisecond})
	require.NoError(t, source.SetWriteDeadline(time.Now().Add(testTimeout)))
	go func() {
		_, _ = source.Write(expected[sentCount:]) // A failure shortens what is received.
		_ = source.Close()
	}()
	actual, err := io.ReadAll(destination)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "received %d bytes that differ from the %d sent", len(actual), len(expected))
}

func TestClosedDestinationEndsTheConnection(t *testing.T) {
	_, address, listener := startProxy(t)
	source := dialAddress(t, address)
	require.NoError(t, acceptConnection(t, listener).Close())
	require.NoError(t, source.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := source.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// Closely spaced messages share reads, and each read has one receive timestamp.
func TestNoMessageOfAStreamArrivesEarly(t *testing.T) {
	proxy, address, listener := startProxy(t)
	source, destination := dialAddress(t, address), acceptConnection(t, listener)
	const delay, messageBytes = 5 * time.Millisecond, 100
	proxy.SetCondition(forward, Condition{Delay: delay})
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		sendPaced(ctx, []io.Writer{source}, messageBytes, 50_000)
		_ = source.Close()
	}()
	latencies := receiveLatencies(destination, messageBytes)
	require.NotEmpty(t, latencies)
	require.GreaterOrEqual(t, slices.Min(latencies), delay)
}

func TestHalfClosedConnectionCarriesTheReply(t *testing.T) {
	_, address, listener := startProxy(t)
	source, destination := dialAddress(t, address), acceptConnection(t, listener)
	sendText(t, source, "request")
	require.NoError(t, source.(*net.TCPConn).CloseWrite())
	requireText(t, destination, "request")
	_, err := destination.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	sendText(t, destination, "reply")
	requireText(t, source, "reply")
}

func TestFullDestinationDoesNotBlockOtherConnections(t *testing.T) {
	_, address, listener := startProxy(t)
	bulkSource, bulkDestination := dialAddress(t, address), acceptConnection(t, listener)
	require.NoError(t, bulkSource.SetWriteDeadline(time.Now().Add(time.Second)))
	sentCount, err := bulkSource.Write(make([]byte, 6*maxQueuedBytes))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	source, destination := dialAddress(t, address), acceptConnection(t, listener)
	sendText(t, source, "request")
	requireText(t, destination, "request")

	require.NoError(t, bulkSource.Close())
	receivedCount, err := io.Copy(io.Discard, bulkDestination)
	require.NoError(t, err)
	require.EqualValues(t, sentCount, receivedCount)
}
