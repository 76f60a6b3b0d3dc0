package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testTimeout   = time.Minute
	inlineRequest = "GET /inline HTTP/1.1\r\nHost: h\r\n\r\n"
	lastRequest   = "GET /last HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n"
)

type contextKey struct{}

// testServer echoes requests. The paths below /inline are inline.
type testServer struct {
	*Server
	address   string
	clientTLS *tls.Config
	// inlineCount counts the requests that the poller has served.
	inlineCount atomic.Int64
	// heldResponses receives a function that completes each request for /inline/hold.
	heldResponses chan func()
}

func (s *testServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	echo := fmt.Sprintf("%s %s %s host=%s header=%q body=%q err=%v tls=%t context=%v", request.Method, request.RequestURI, request.Proto,
		request.Host, request.Header, body, err, request.TLS != nil, request.Context().Value(contextKey{}))
	switch request.URL.Path {
	case "/inline/panic":
		panic("the handler has failed")
	case "/inline/close":
		response.Header().Set("Connection", "close")
	case "/inline/header":
		response.Header().Set("Echo", "a\r\nB: c")
		response.Header().Set("Transfer-Encoding", "chunked")
		response.WriteHeader(http.StatusForbidden)
	case "/inline/large":
		echo = strings.Repeat("x", 1<<20)
	}
	inline, isInline := response.(*Response)
	if !isInline {
		_, _ = io.WriteString(response, echo)
		return
	}
	s.inlineCount.Add(1)
	inline.Defer()
	complete := func() {
		inline.Post(func() {
			_, _ = io.WriteString(response, echo)
			inline.Finish()
		})
	}
	if request.URL.Path == "/inline/hold" {
		s.heldResponses <- complete
	} else {
		go complete()
	}
}

type testOptions struct {
	usesTLS, hasNoInlineRequests           bool
	readTimeout, writeTimeout, idleTimeout time.Duration
}

func startServer(t testing.TB, options testOptions) *testServer {
	s := &testServer{heldResponses: make(chan func(), 1)}
	base := &http.Server{
		Handler: s, MaxHeaderBytes: 16 << 10, ErrorLog: log.New(io.Discard, "", 0),
		ReadTimeout: options.readTimeout, WriteTimeout: options.writeTimeout, IdleTimeout: options.idleTimeout,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, contextKey{}, "value")
		},
	}
	var err error
	s.Server, err = New(base, func(request *http.Request) bool {
		return !options.hasNoInlineRequests && strings.HasPrefix(request.URL.Path, "/inline")
	})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s.address, listener = listener.Addr().String(), Listener{listener}
	if options.usesTLS {
		template := httptest.NewTLSServer(nil)
		template.Close()
		listener, s.clientTLS = tls.NewListener(listener, template.TLS), template.Client().Transport.(*http.Transport).TLSClientConfig
	}
	go s.Serve(listener) //nolint:errcheck // It ends with Close.
	t.Cleanup(func() {
		require.NoError(t, s.Close())
		s.waitForConnectionCount(t, 0)
	})
	return s
}

func (s *testServer) waitForConnectionCount(t testing.TB, expected int) {
	require.Eventually(t, func() bool { return s.CountPollerConnections() == expected }, testTimeout, time.Millisecond)
}

type testClient struct {
	net.Conn
	socket *net.TCPConn
	reader *bufio.Reader
}

// dial returns a connection that the poller serves, if the server has inline requests.
func (s *testServer) dial(t testing.TB) *testClient {
	socket, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	c := &testClient{Conn: socket, socket: socket.(*net.TCPConn)}
	if s.clientTLS != nil {
		c.Conn = tls.Client(socket, &tls.Config{RootCAs: s.clientTLS.RootCAs, ServerName: "example.com"})
	}
	c.reader = bufio.NewReader(c.Conn)
	t.Cleanup(func() { _ = c.Close() })
	require.NoError(t, c.SetDeadline(time.Now().Add(testTimeout)))
	for range takeoverRequestCount {
		c.send(t, inlineRequest)
		require.Contains(t, c.readResponse(t), "/inline")
	}
	return c
}

func (c *testClient) send(t testing.TB, input string) {
	_, err := io.WriteString(c, input)
	require.NoError(t, err)
}

// readResponse returns the response without its date and framing, or an empty string at the end of the connection.
func (c *testClient) readResponse(t testing.TB) string {
	_, err := c.reader.Peek(1)
	if timeout, isNetworkError := err.(net.Error); err != nil { //nolint:errorlint // Reads do not wrap the error.
		require.False(t, isNetworkError && timeout.Timeout(), "error=%v", err)
		return ""
	}
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The result shows a truncated body.
	hasDate := response.Header.Get("Date") != ""
	response.Header.Del("Date")
	response.Header.Del("Content-Length")
	return fmt.Sprintf("%s %s close=%t date=%t %q %s", response.Proto, response.Status, response.Close, hasDate, response.Header, body)
}

// exchange sends the parts, ends the input, and returns all responses.
func (s *testServer) exchange(t testing.TB, parts ...string) (responses []string) {
	c := s.dial(t)
	defer c.Close()
	go func() {
		for _, part := range parts {
			_, _ = io.WriteString(c, part) // The server may close the connection first.
		}
		// A TLS alert would stay unread, and a close with unread input discards the server's unsent output.
		_ = c.socket.CloseWrite()
	}()
	for response := c.readResponse(t); response != ""; response = c.readResponse(t) {
		responses = append(responses, response)
	}
	return responses
}

func buildPost(header, body string) string {
	return "POST /inline HTTP/1.1\r\nHost: h\r\n" + header + "\r\n\r\n" + body
}

var comparedInputs = map[string]string{
	"inline":                inlineRequest,
	"pipelined":             strings.Repeat(inlineRequest+buildPost("Content-Length: 3", "abc"), 200),
	"alternating":           strings.Repeat(strings.Repeat(inlineRequest, takeoverRequestCount+1)+"GET /other HTTP/1.1\r\nHost: h\r\n\r\n", 20),
	"headers":               "PUT /inline/a%2Fb?c=d HTTP/1.1\r\nhost: h:1\r\nx-a:  1 \r\nX-A:\t2\r\nEmpty:\r\nPragma: no-cache\r\nUpgrade: h2c\r\n\r\n",
	"folded header":         "GET /inline HTTP/1.1\r\nHost: h\r\nA: 1\r\n 2\r\n\r\n",
	"bare line feeds":       "GET /inline HTTP/1.1\nHost: h\n\n",
	"line break in output":  "GET /inline/header HTTP/1.1\r\nHost: h\r\n\r\n",
	"line end after POST":   buildPost("Content-Length: 1", "a\r\n"),
	"line end after GET":    inlineRequest + "\r\n",
	"request in a body":     buildPost(fmt.Sprintf("Content-Length: %d", len(inlineRequest)), inlineRequest),
	"longest inline body":   buildPost("Content-Length: 4096", strings.Repeat("b", 4096)),
	"longer body":           buildPost("Content-Length: 4097", strings.Repeat("b", 4097)),
	"chunked":               buildPost("Transfer-Encoding: chunked", "2\r\nab\r\n0\r\n\r\n"),
	"chunked with a length": buildPost("Content-Length: 2\r\nTransfer-Encoding: chunked", "2\r\nab\r\n0\r\n\r\n"),
	"unknown encoding":      buildPost("Transfer-Encoding: gzip", ""),
	"equal lengths":         buildPost("Content-Length: 1\r\nContent-Length: 1", "a"),
	"different lengths":     buildPost("Content-Length: 1\r\nContent-Length: 2", "ab"),
	"signed length":         buildPost("Content-Length: +1", "a"),
	"space before colon":    buildPost("Content-Length : 1", "a"),
	"expect continue":       buildPost("Content-Length: 1\r\nExpect: 100-continue", "a"),
	"expect other":          buildPost("Expect: other", ""),
	"control character":     buildPost("A: \x00", ""),
	"long header":           buildPost("A: "+strings.Repeat("a", readBytes), ""),
	"oversized header":      buildPost("A: "+strings.Repeat("a", 64<<10), ""),
	"no host":               "GET /inline HTTP/1.1\r\n\r\n",
	"two hosts":             "GET /inline HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n",
	"malformed host":        "GET /inline HTTP/1.1\r\nHost: a b\r\n\r\n",
	"absolute target":       "GET http://a/inline HTTP/1.1\r\n\r\n",
	"HTTP/1.0":              "GET /inline HTTP/1.0\r\nHost: h\r\n\r\n",
	"HTTP/2.0":              "GET /inline HTTP/2.0\r\nHost: h\r\n\r\n",
	"request closes":        "GET /inline HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n",
	"handler closes":        "GET /inline/close HTTP/1.1\r\nHost: h\r\n\r\n",
	"handler panics":        "GET /inline/panic HTTP/1.1\r\nHost: h\r\n\r\n",
	"large responses":       strings.Repeat("GET /inline/large HTTP/1.1\r\nHost: h\r\n\r\n", 8),
	"no request":            "\x16\x03\x01 text\r\n\r\n",
}

func TestPollerAnswersLikeNetHTTP(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		reference := startServer(t, testOptions{usesTLS: usesTLS, hasNoInlineRequests: true})
		server := startServer(t, testOptions{usesTLS: usesTLS})
		for name, input := range comparedInputs {
			t.Run(fmt.Sprintf("%s/tls=%t", name, usesTLS), func(t *testing.T) {
				expected := reference.exchange(t, input+lastRequest)
				require.Equal(t, expected, server.exchange(t, input+lastRequest))
				require.Equal(t, expected, server.exchange(t, input[:len(input)/2], input[len(input)/2:]+lastRequest))
			})
		}
		require.Zero(t, reference.inlineCount.Load())
		require.Greater(t, server.inlineCount.Load(), int64(400))
	}
}

func FuzzPollerAnswersLikeNetHTTP(f *testing.F) {
	for _, input := range comparedInputs {
		if len(input) < 200 {
			f.Add(input)
		}
	}
	reference, server := startServer(f, testOptions{hasNoInlineRequests: true}), startServer(f, testOptions{})
	f.Fuzz(func(t *testing.T, input string) {
		// The client cannot parse a response to HEAD, and a close with unread input discards unsent output.
		if strings.Contains(input, "HEAD") || strings.Contains(input, "large") {
			t.Skip()
		}
		// The padding completes any body, since only net/http calls the handler for a truncated one.
		input += lastRequest + strings.Repeat("\n", maxBodyBytes)
		require.Equal(t, reference.exchange(t, input), server.exchange(t, input))
	})
}

func TestPollerServesABodyThatArrivesLater(t *testing.T) {
	server := startServer(t, testOptions{usesTLS: true})
	client := server.dial(t)
	for _, part := range []string{buildPost("Content-Length: 3", ""), "a", "bc"} {
		client.send(t, part)
	}
	require.Contains(t, client.readResponse(t), `body="abc"`)
	require.EqualValues(t, 2, server.inlineCount.Load())
}

func TestResponseToHEADHasNoBody(t *testing.T) {
	client := startServer(t, testOptions{}).dial(t)
	client.send(t, "HEAD /inline HTTP/1.1\r\nHost: h\r\n\r\n"+lastRequest)
	response, err := http.ReadResponse(client.reader, &http.Request{Method: http.MethodHead})
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Contains(t, client.readResponse(t), "/last")
}

func TestHeldResponseDelaysOnlyItsOwnConnection(t *testing.T) {
	server := startServer(t, testOptions{})
	held := server.dial(t)
	held.send(t, "GET /inline/hold HTTP/1.1\r\nHost: h\r\n\r\n")
	complete := <-server.heldResponses
	held.send(t, lastRequest)
	require.Len(t, server.exchange(t, inlineRequest), 1)
	complete()
	require.Contains(t, held.readResponse(t), "/inline/hold")
	require.Contains(t, held.readResponse(t), "/last")
}

func TestTimeoutsEndAConnectionInThePoller(t *testing.T) {
	const timeout = 2 * time.Second
	for name, test := range map[string]struct {
		options testOptions
		input   string
	}{
		"idle":            {testOptions{idleTimeout: timeout}, ""},
		"partial header":  {testOptions{readTimeout: timeout, idleTimeout: -1}, "GET /inline HTTP/1.1\r\n"},
		"partial body":    {testOptions{readTimeout: timeout, idleTimeout: -1}, buildPost("Content-Length: 2", "a")},
		"unread response": {testOptions{writeTimeout: timeout}, strings.Repeat("GET /inline/large HTTP/1.1\r\nHost: h\r\n\r\n", 100)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, test.options)
			client := server.dial(t)
			client.send(t, test.input)
			server.waitForConnectionCount(t, 0)
			_, err := io.Copy(io.Discard, client)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		})
	}
}

func TestWatchdogSparesAConnectionWithoutAnIdleTimeout(t *testing.T) {
	var timer watchdog
	var socket closeRecorder
	timer.setTimeout(time.Now(), -1)
	timer.start(&socket, time.Microsecond, -1)
	defer timer.stop()
	require.Never(t, socket.isClosed.Load, 20*time.Millisecond, time.Millisecond)
	timer.setTimeout(time.Now(), time.Microsecond)
	require.Eventually(t, socket.isClosed.Load, testTimeout, time.Millisecond)
}

type closeRecorder struct{ isClosed atomic.Bool }

func (r *closeRecorder) Close() error {
	r.isClosed.Store(true)
	return nil
}

func TestShutdownClosesIdleConnectionsAndWaitsForResponses(t *testing.T) {
	server := startServer(t, testOptions{usesTLS: true})
	idle, held := server.dial(t), server.dial(t)
	held.send(t, "GET /inline/hold HTTP/1.1\r\nHost: h\r\n\r\n")
	complete := <-server.heldResponses
	result := make(chan error, 1)
	go func() { result <- server.Shutdown(t.Context()) }()
	require.Empty(t, idle.readResponse(t))
	require.Empty(t, result)
	complete()
	require.Contains(t, held.readResponse(t), "200 OK close=true")
	require.NoError(t, <-result)
}
