package node

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestHeaderTimeoutAppliesToHTTP2(t *testing.T) {
	const headerTimeout = 2 * time.Second
	// The three bytes after a frame's header are GET, https and / in HPACK.
	const preface = http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	const firstFragment, lastFragment = "\x00\x00\x02\x01\x01\x00\x00\x00\x01\x82\x87", "\x00\x00\x01\x09\x04\x00\x00\x00\x01\x84"
	const secondRequest = "\x00\x00\x03\x01\x05\x00\x00\x00\x03\x82\x87\x84"
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2, server.Config.ReadHeaderTimeout = true, headerTimeout
	require.NoError(t, applyHeaderTimeoutToHTTP2(server.Config))
	server.StartTLS()
	t.Cleanup(server.Close)
	for name, test := range map[string]struct {
		input         string
		expectedClose bool
	}{
		"no continuation": {firstFragment, true},
		"partial frame":   {firstFragment + lastFragment + secondRequest[:10], true},
		"idle":            {firstFragment + lastFragment + secondRequest, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			connection, err := tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{
				RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, NextProtos: []string{"h2"},
			})
			require.NoError(t, err)
			defer connection.Close()
			_, err = io.WriteString(connection, preface+test.input)
			require.NoError(t, err)
			wait := 2 * headerTimeout
			if test.expectedClose {
				wait = 30 * time.Second
			}
			require.NoError(t, connection.SetReadDeadline(time.Now().Add(wait)))
			_, err = io.Copy(io.Discard, connection)
			require.Equal(t, test.expectedClose, !os.IsTimeout(err), "error=%v", err)
		})
	}
}
