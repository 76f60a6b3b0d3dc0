package tests

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport"
)

const (
	shedConnectionsMetric = "tessaly_public_shed_connections_total"
	anonymousBytesMetric  = "tessaly_public_anonymous_bytes"
)

// openAuthenticatedConnections opens one connection to a1 for each way to present a credential. The result requires
// that each of them still answers.
func (c *testCluster) openAuthenticatedConnections(admin client.WriteResult) (requireOpen func()) {
	var uses []func()
	bearer, form := "Bearer "+admin.Token, encodeTokenForm(admin.Token)
	for caller, body := range map[*protocolCaller]string{
		new(c.openProtocolCaller("a1", c.getOperatorFiles())): form,
		new(c.openTokenCaller("a1", bearer)):                  form,
		new(c.openTokenCaller("a1", "")):                      form + "&" + url.Values{"client_secret": {admin.Token}}.Encode(),
	} {
		introspect := func() {
			result := caller.sendUntilAnswered(http.MethodPost, "/oauth2/introspect", body, "Content-Type", "application/x-www-form-urlencoded")
			require.Equal(c.t, http.StatusOK, result.statusCode, result.body)
		}
		introspect()
		caller.c = c.withTest(c.t)
		caller.c.ctx = httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{ConnectStart: func(_, address string) {
			c.t.Errorf("the authenticated connection to address=%s was closed", address)
		}})
		uses = append(uses, introspect)
	}
	for connection, ctx := range map[*grpc.ClientConn]context.Context{
		c.dialGateway("a1"):                    c.ctx,
		c.openTokenCaller("a1", "").connection: metadata.AppendToOutgoingContext(c.ctx, "authorization", bearer),
	} {
		// A stream ends with its connection, and an unknown service is reported without ending it.
		watch, err := healthpb.NewHealthClient(connection).Watch(ctx, &healthpb.HealthCheckRequest{Service: "unknown"})
		require.NoError(c.t, err)
		_, err = watch.Recv()
		require.NoError(c.t, err)
		go func() { _, _ = watch.Recv() }()
		uses = append(uses, func() {
			_, err := healthpb.NewHealthClient(connection).Check(ctx, &healthpb.HealthCheckRequest{})
			require.NoError(c.t, err)
			require.NoError(c.t, watch.Context().Err(), "the authenticated gRPC connection was closed")
		})
	}
	return func() {
		for _, use := range uses {
			use()
		}
	}
}

func TestAnonymousConnectionsDisplaceNoAuthenticatedCaller(t *testing.T) {
	const maxConnections = 100
	c := startCluster(t, devcluster.Options{ConfigOverrides: map[string]any{"max_connections": maxConnections}})
	admin := c.createAccountWithToken("admin/checker", "tessaly:check")
	requireOpen := c.openAuthenticatedConnections(admin)

	for _, address := range []string{c.getNode("a1").GRPCAddress, c.getNode("a1").HTTPAddress} {
		shedCount := c.readMetric("a1", shedConnectionsMetric)
		for range 3 * maxConnections {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
		// A new connection is anonymous until its first call, so the listener must have accepted all of those before it.
		last, err := (&tls.Dialer{Config: c.loadTLSConfig(c.getOperatorFiles())}).DialContext(c.ctx, "tcp", address)
		require.NoError(t, err)
		require.NoError(t, last.Close())
		c.openAuthenticatedConnections(admin)()
		requireOpen()
		require.GreaterOrEqual(t, c.readMetric("a1", shedConnectionsMetric)-shedCount, 2.0*maxConnections)
		require.LessOrEqual(t, c.readMetric("a1", "tessaly_public_connections"), 1.0*maxConnections)
	}
}

// A health watch needs no credential and never ends.
func TestAnonymousCallsCannotAccumulate(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	requireOpen := c.openAuthenticatedConnections(c.createAccountWithToken("admin/checker", "tessaly:check"))
	for range 3 {
		service := healthpb.NewHealthClient(c.openTokenCaller("a1", "").connection)
		for range transport.MaxPublicStreams {
			_, _ = service.Watch(c.ctx, &healthpb.HealthCheckRequest{}) // It fails if the connection has just been closed.
		}
	}
	c.waitUntil(func() error {
		if c.readMetric("a1", shedConnectionsMetric) == 0 {
			return fmt.Errorf("anonymous_bytes=%.0f, expected a closed connection", c.readMetric("a1", anonymousBytesMetric))
		}
		return nil
	})
	requireOpen()
}

// startBlockedCalls makes anonymous HTTP/2 requests with a flow-control window of zero, and returns once each has its
// response's header. fields alternates names and values.
func (c *testCluster) startBlockedCalls(address string, callCount int, body []byte, fields ...string) net.Conn {
	config := c.loadTLSConfig(pki.Files{LiveCAFile: c.Manifest().CAFile}).Clone()
	config.NextProtos = []string{http2.NextProtoTLS}
	connection, err := (&tls.Dialer{Config: config}).DialContext(c.ctx, "tcp", address)
	require.NoError(c.t, err)
	context.AfterFunc(c.ctx, func() { _ = connection.Close() })
	var block bytes.Buffer
	encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(connection, connection)
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(c.t, errors.Join(err, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})))
	for index := range callCount {
		block.Reset()
		for field := range slices.Chunk(append([]string{":scheme", "https", ":authority", address}, fields...), 2) {
			require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		id := uint32(2*index + 1)
		require.NoError(c.t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: body == nil}))
		if body != nil {
			require.NoError(c.t, framer.WriteData(id, true, body))
		}
	}
	for headerCount := 0; headerCount < callCount; {
		frame, err := framer.ReadFrame()
		require.NoError(c.t, err)
		if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders {
			require.False(c.t, headers.StreamEnded())
			headerCount++
		}
	}
	return connection
}

// A call keeps its goroutine and its headers after its handler has returned, until the response is sent.
func TestAnonymousCallIsChargedUntilItsResponseIsSent(t *testing.T) {
	const callCount, callBytes = 100, 64 << 10
	c := startCluster(t, devcluster.Options{})
	for name, call := range map[string]struct {
		address string
		body    []byte
		fields  []string
	}{
		"gRPC": {c.getNode("a1").GRPCAddress, make([]byte, 5),
			[]string{":method", "POST", ":path", healthpb.Health_Check_FullMethodName, "content-type", "application/grpc"}},
		"HTTP": {c.getNode("a1").HTTPAddress, nil, []string{":method", "GET", ":path", "/livez"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := c.withTest(t)
			connection := c.startBlockedCalls(call.address, callCount, call.body, call.fields...)
			defer connection.Close()
			require.GreaterOrEqual(t, c.readMetric("a1", anonymousBytesMetric), 1.0*callCount*callBytes)
			require.NoError(t, connection.Close())
			c.waitUntil(func() error {
				if charge := c.readMetric("a1", anonymousBytesMetric); charge >= callCount*callBytes/10 {
					return fmt.Errorf("anonymous_bytes=%.0f after the connection has closed", charge)
				}
				return nil
			})
		})
	}
}

func TestHealthProbesDoNotAccumulateACharge(t *testing.T) {
	const probeCount, paddingBytes = 500, 8 << 10
	c := startCluster(t, devcluster.Options{})
	prober, padding := c.openTokenCaller("a1", ""), strings.Repeat("~", paddingBytes)
	for range probeCount {
		_, err := healthpb.NewHealthClient(prober.connection).Check(metadata.AppendToOutgoingContext(c.ctx, "padding", padding), &healthpb.HealthCheckRequest{})
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, prober.sendUntilAnswered(http.MethodGet, "/livez", "", "Padding", padding).statusCode)
	}
	require.Less(t, c.readMetric("a1", anonymousBytesMetric), probeCount*paddingBytes/2.0)
	require.Zero(t, c.readMetric("a1", shedConnectionsMetric))
}
