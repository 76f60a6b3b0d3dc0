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

func TestHTTP2ServerStopsReadingWhileControlFramesAreUnread(t *testing.T) {
	// net/http queues up to 10,000 control frames.
	const pingCount, socketBufferBytes = 5000, 4 << 10
	server, listener := httptest.NewUnstartedServer(http.NotFoundHandler()), bufconn.Listen(socketBufferBytes)
	require.NoError(t, server.Listener.Close())
	server.Listener, server.EnableHTTP2 = listener, true
	require.NoError(t, applyHeaderTimeoutToHTTP2(server.Config))
	server.StartTLS()
	defer server.Close()
	socket, err := listener.DialContext(t.Context())
	require.NoError(t, err)
	defer socket.Close()
	var connection net.Conn = tls.Client(socket, &tls.Config{
		RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1", NextProtos: []string{"h2"},
	})
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, nil)
	require.NoError(t, framer.WriteSettings())

	require.NoError(t, connection.SetWriteDeadline(time.Now().Add(time.Second)))
	for index := 0; index < pingCount && err == nil; index++ {
		err = framer.WritePing(false, [8]byte{})
	}
	require.True(t, os.IsTimeout(err), "error=%v", err)
}
