package tests

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// startForwarder is a TCP load balancer that never ends a connection. It sends each new one to the first address in the
// []string of target that accepts it.
func startForwarder(t *testing.T, target *atomic.Value) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // Either side may close first.
		_ = destination.Close()
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if !slices.ContainsFunc(target.Load().([]string), func(address string) bool {
				dialed, err := net.Dial("tcp", address)
				if err == nil {
					go forward(dialed, accepted)
					go forward(accepted, dialed)
				}
				return err == nil
			}) {
				_ = accepted.Close()
			}
		}
	}()
	return listener.Addr().String()
}

func TestGatewayThatIsNotReadyEndsItsConnections(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	secret := c.createAccountWithToken(ledgerAccount).Token
	var httpTarget, grpcTarget atomic.Value
	routeTo := func(name string) {
		httpTarget.Store([]string{c.getNode(name).HTTPAddress})
		grpcTarget.Store([]string{c.getNode(name).GRPCAddress})
	}
	routeTo("a1")
	registryClient := c.openClient(func(options *client.Options) {
		options.Endpoints = []client.Endpoint{{Address: startForwarder(t, &grpcTarget)}}
	})
	checks := map[string]func() error{"check stream": func() error {
		_, err := registryClient.Check(c.ctx, secret)
		return err
	}}
	for name, isHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		caller := c.openProtocolCaller("a1", c.getOperatorFiles())
		caller.baseURL, caller.httpClient.Transport.(*http.Transport).ForceAttemptHTTP2 = "https://"+startForwarder(t, &httpTarget), isHTTP2
		checks[name] = func() error {
			if result := caller.send(http.MethodGet, "/v1/auth", "", "Authorization", "Bearer "+secret); result.statusCode != http.StatusOK {
				return fmt.Errorf("protocol=%s: status=%d, expected 200", name, result.statusCode)
			}
			return nil
		}
	}
	for _, check := range checks {
		c.waitUntil(check)
	}

	require.NoError(t, c.Isolate("a1"))
	c.waitForHTTPStatus("a1", "/readyz", http.StatusServiceUnavailable)
	routeTo("b1")
	for _, check := range checks {
		c.waitUntil(check)
	}
}

// quietPeriod is the time without a request after which a stopping gateway closes its idle connections.
const quietPeriod = 700 * time.Millisecond

// busyConnections is an http.RoundTripper that uses each of its transports in turn, so that no connection stays idle.
// No server can keep its close from crossing a request. So a request is repeated if its connection may have been idle for
// quietPeriod, which takes a starved test process.
type busyConnections chan *busyConnection

type busyConnection struct {
	*http.Transport
	lastSendTime time.Time
}

// watchedConnection counts an HTTP/1.1 connection that the server closes without notice within quietPeriod of a request, even if
// that crosses no other. After a response with "Connection: close", the client reads no further.
type watchedConnection struct {
	net.Conn
	earlyCloseCount *atomic.Int64
	sendTime        atomic.Pointer[time.Time]
	// answeredSendTime is the sendTime of the last request with a response.
	answeredSendTime *time.Time
}

func (w *watchedConnection) Write(data []byte) (int, error) {
	w.sendTime.Store(new(time.Now()))
	return w.Conn.Write(data)
}

func (w *watchedConnection) Read(data []byte) (int, error) {
	count, err := w.Conn.Read(data)
	if count > 0 {
		w.answeredSendTime = w.sendTime.Load()
	} else if !errors.Is(err, net.ErrClosed) && w.answeredSendTime != nil && time.Since(*w.answeredSendTime) < quietPeriod {
		w.earlyCloseCount.Add(1)
	}
	return count, err
}

func newBusyConnections(template *http.Transport, earlyCloseCount *atomic.Int64) busyConnections {
	// Half of them are between two requests at any time.
	connections := make(busyConnections, 2*proxySenderCount)
	for range cap(connections) {
		transport := template.Clone()
		transport.MaxConnsPerHost = 1
		if transport.ForceAttemptHTTP2 {
			transport.TLSClientConfig.NextProtos = []string{"h2"}
		}
		// The kernel resets a connection that is in the accept queue when the port closes. It has carried no request.
		transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialer := tls.Dialer{Config: transport.TLSClientConfig}
			connection, err := dialer.DialContext(ctx, network, address)
			if err != nil {
				connection, err = dialer.DialContext(ctx, network, address)
			}
			if err != nil || transport.ForceAttemptHTTP2 {
				return connection, err
			}
			return &watchedConnection{Conn: connection, earlyCloseCount: earlyCloseCount}, nil
		}
		connections <- &busyConnection{Transport: transport, lastSendTime: time.Now()}
	}
	return connections
}

func (b busyConnections) RoundTrip(request *http.Request) (*http.Response, error) {
	connection := <-b
	defer func() { b <- connection }()
	previousSendTime := connection.lastSendTime
	connection.lastSendTime = time.Now()
	response, err := connection.RoundTrip(request)
	if err != nil && time.Since(previousSendTime) >= quietPeriod {
		return connection.RoundTrip(request)
	}
	return response, err
}

// The forwarder has no health check, and the client repeats no POST on a connection that it keeps busy.
func TestGracefulStopFailsNoHTTPRequest(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	secret := c.createAccountWithToken(ledgerAccount).Token
	var target atomic.Value
	target.Store([]string{c.getNode("a1").HTTPAddress, c.getNode("b1").HTTPAddress})
	var loads []*proxyLoad
	var earlyCloseCount atomic.Int64
	for _, isHTTP2 := range []bool{false, true} {
		caller := c.openProtocolCaller("a1", c.getOperatorFiles())
		transport := caller.httpClient.Transport.(*http.Transport)
		caller.baseURL, transport.ForceAttemptHTTP2 = "https://"+startForwarder(t, &target), isHTTP2
		caller.httpClient.Transport = newBusyConnections(transport, &earlyCloseCount)
		loads = append(loads, startProxyLoad(caller, "/v1/auth", secret))
	}
	var failureCounts []int64
	for _, load := range loads {
		load.waitForSuccesses(c)
		failureCounts = append(failureCounts, load.failureCount.Load())
	}
	require.NoError(t, c.StopNodes("a1"))
	for index, load := range loads {
		load.waitForSuccesses(c)
		require.Equal(t, failureCounts[index], load.failureCount.Load(), "last failure: %v", load.lastFailure.Load())
	}
	require.Zero(t, earlyCloseCount.Load(), "connections were closed without notice")
}

const proxySenderCount = 8

// proxyLoad sends checks through a proxy on several connections.
type proxyLoad struct {
	successCount, failureCount atomic.Int64
	lastFailure                atomic.Value
	// stop returns after the last request.
	stop func()
}

func startProxyLoad(user protocolCaller, path, secret string) *proxyLoad {
	load := new(proxyLoad)
	var isStopped atomic.Bool
	var senders sync.WaitGroup
	for range proxySenderCount {
		senders.Go(func() {
			for !isStopped.Load() && user.c.ctx.Err() == nil {
				if result, err := user.trySend(http.MethodPost, path, "", "Authorization", "Bearer "+secret); err == nil && result.statusCode == http.StatusOK {
					load.successCount.Add(1)
				} else {
					load.failureCount.Add(1)
					load.lastFailure.Store(fmt.Sprintf("status=%d, body=%q, error=%v", result.statusCode, result.body, err))
				}
			}
		})
	}
	load.stop = func() {
		isStopped.Store(true)
		senders.Wait()
	}
	user.c.t.Cleanup(load.stop)
	return load
}

// waitForSuccesses returns after 200 consecutive ones.
func (l *proxyLoad) waitForSuccesses(c *testCluster) {
	c.t.Helper()
	successCount, failureCount := l.successCount.Load(), l.failureCount.Load()
	c.waitUntil(func() error {
		if actual := l.failureCount.Load(); actual != failureCount {
			successCount, failureCount = l.successCount.Load(), actual
		}
		if l.successCount.Load() < successCount+200 {
			return fmt.Errorf("too few successes; last failure: %v", l.lastFailure.Load())
		}
		return nil
	})
}
