package node

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/test/bufconn"
)

const socketBufferBytes = 4 << 10

// countingListener counts the bytes that its server has begun to write, less those that its client has read.
type countingListener struct {
	*bufconn.Listener
	unreadBytes atomic.Int64
}

type (
	countingWriter struct {
		net.Conn
		listener *countingListener
	}
	countingReader countingWriter
)

func (l *countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return countingWriter{connection, l}, err
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.listener.unreadBytes.Add(int64(len(data)))
	return w.Conn.Write(data)
}

func (r countingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Conn.Read(buffer)
	r.listener.unreadBytes.Add(-int64(byteCount))
	return byteCount, err
}

// dialHTTP2 starts a server behind small socket buffers, and sends the preface.
func dialHTTP2(t *testing.T, handler http.HandlerFunc) (_ net.Conn, _ *http2.Framer, unreadBytes *atomic.Int64) {
	server, listener := httptest.NewUnstartedServer(handler), &countingListener{Listener: bufconn.Listen(socketBufferBytes)}
	require.NoError(t, server.Listener.Close())
	server.Listener, server.EnableHTTP2, server.Config.ReadHeaderTimeout = listener, true, time.Minute
	require.NoError(t, applyHeaderTimeoutToHTTP2(server.Config))
	server.StartTLS()
	t.Cleanup(server.Close)
	socket, err := listener.DialContext(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	var connection net.Conn = tls.Client(countingReader{socket, listener}, &tls.Config{
		RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1", NextProtos: []string{"h2"},
	})
	require.NoError(t, connection.SetWriteDeadline(time.Now().Add(30*time.Second)))
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, nil)
	require.NoError(t, framer.WriteSettings())
	return connection, framer, &listener.unreadBytes
}

func TestHTTP2ServerStopsReadingWhileControlFramesAreUnread(t *testing.T) {
	// net/http queues up to 10,000 control frames.
	const pingCount = 5000
	connection, framer, unreadBytes := dialHTTP2(t, http.NotFound)
	for range 1000 {
		require.NoError(t, framer.WritePing(false, [8]byte{}))
	}
	isWriteBlocked := func() bool { return unreadBytes.Load() > socketBufferBytes }
	require.Eventually(t, isWriteBlocked, time.Minute, time.Millisecond)

	err := connection.SetWriteDeadline(time.Now().Add(time.Second))
	require.NoError(t, err)
	for index := 0; index < pingCount && err == nil; index++ {
		err = framer.WritePing(false, [8]byte{})
	}
	require.True(t, os.IsTimeout(err), "error=%v", err)
}

func TestHTTP2ClientCanUseItsWindowsBeforeItReads(t *testing.T) {
	const streamCount, framesPerStream = 250, 4
	// The three bytes are POST, https and / in HPACK.
	headerBlock, payload := []byte("\x83\x87\x84"), make([]byte, 1<<10)
	_, framer, _ := dialHTTP2(t, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = response.Write(make([]byte, 16<<10))
	})
	for index := range uint32(streamCount) {
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: headerBlock, EndHeaders: true}))
		for frameIndex := range framesPerStream {
			require.NoError(t, framer.WriteData(2*index+1, frameIndex == framesPerStream-1, payload))
		}
	}
}
