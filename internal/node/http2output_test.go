package node

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/test/bufconn"
)

// dialHTTP2 starts a server behind small socket buffers, and sends the preface.
func dialHTTP2(t *testing.T, writeTimeout time.Duration, handler http.HandlerFunc) (net.Conn, *http2.Framer) {
	const socketBufferBytes = 4 << 10
	server, listener := httptest.NewUnstartedServer(handler), bufconn.Listen(socketBufferBytes)
	require.NoError(t, server.Listener.Close())
	server.Listener, server.EnableHTTP2, server.Config.WriteTimeout = listener, true, writeTimeout
	require.NoError(t, applyHeaderTimeoutToHTTP2(server.Config))
	server.StartTLS()
	t.Cleanup(server.Close)
	socket, err := listener.DialContext(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	var connection net.Conn = tls.Client(socket, &tls.Config{
		RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1", NextProtos: []string{"h2"},
	})
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, nil)
	require.NoError(t, framer.WriteSettings())
	return connection, framer
}

func TestHTTP2ServerStopsReadingWhileControlFramesAreUnread(t *testing.T) {
	// net/http queues up to 10,000 control frames.
	const pingCount = 5000
	connection, framer := dialHTTP2(t, 0, http.NotFound)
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
	connection, framer := dialHTTP2(t, 0, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = response.Write(make([]byte, 16<<10))
	})
	require.NoError(t, connection.SetWriteDeadline(time.Now().Add(30*time.Second)))
	for index := range uint32(streamCount) {
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: headerBlock, EndHeaders: true}))
		for frameIndex := range framesPerStream {
			require.NoError(t, framer.WriteData(2*index+1, frameIndex == framesPerStream-1, payload))
		}
	}
}
