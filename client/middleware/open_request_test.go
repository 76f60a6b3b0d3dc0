package middleware

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// opaqueResponse has no Unwrap, like the status recorder of many access logs.
type opaqueResponse struct{ http.ResponseWriter }

func hideDeadlines(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(opaqueResponse{response}, request)
	})
}

// sendRequest serves handler, and returns the response body of a request with a valid token. stop ends the server.
func sendRequest(t *testing.T, isHTTP2 bool, handler http.Handler, body io.Reader) (bodies <-chan io.Reader, stop func()) {
	listener, protocols, result := bufconn.Listen(1<<16), new(http.Protocols), make(chan io.Reader, 1)
	protocols.SetHTTP1(!isHTTP2)
	protocols.SetUnencryptedHTTP2(isHTTP2)
	server := &http.Server{Handler: handler, Protocols: protocols, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	transport := &http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) { return listener.Dial() }}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://service/", body)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer valid")
	go func() {
		if response, err := transport.RoundTrip(request); err == nil { //nolint:bodyclose // Closing the server ends the body.
			result <- response.Body
		}
	}()
	return result, func() { require.NoError(t, server.Close()) }
}

func TestRevocationEndsAnUpload(t *testing.T) {
	for name, test := range map[string]struct{ isHTTP2, hidesDeadlines, isIdle bool }{
		"renewed deadline":               {},
		"renewed deadline, HTTP/2":       {isHTTP2: true},
		"hidden deadlines":               {hidesDeadlines: true},
		"hidden deadlines, HTTP/2":       {hidesDeadlines: true, isHTTP2: true},
		"hidden deadlines, idle":         {hidesDeadlines: true, isIdle: true},
		"hidden deadlines, idle, HTTP/2": {hidesDeadlines: true, isIdle: true, isHTTP2: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authorizer, checker := newAuthorizer()
				readError := make(chan error, 1)
				handler := authorizer.Handler(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					var err error
					for ; err == nil; time.Sleep(7 * time.Millisecond) {
						_ = http.NewResponseController(response).SetReadDeadline(time.Now().Add(time.Hour))
						_, err = request.Body.Read(make([]byte, 100))
					}
					readError <- err
				}))
				if test.hidesDeadlines {
					handler = hideDeadlines(handler)
				}
				reader, writer := io.Pipe()
				go func() {
					for err := error(nil); err == nil && !test.isIdle; {
						_, err = writer.Write(make([]byte, 1000))
					}
				}()
				defer time.AfterFunc(time.Minute, func() { _ = writer.Close() }).Stop()
				_, stop := sendRequest(t, test.isHTTP2, handler, reader)
				defer stop()
				defer writer.Close()
				requireEndAfterRevocation(t, checker, func() { require.ErrorIs(t, <-readError, errInvalidToken) })
			})
		})
	}
}

func TestUploadArrivesWhole(t *testing.T) {
	authorizer, _ := newAuthorizer()
	expected := strings.Repeat("0123456789abcdef!", 3*maxTransferBytes/16)
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(expected)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer valid")
	synctest.Test(t, func(*testing.T) {
		authorizer.Handler(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			content, _ := io.ReadAll(request.Body)
			_, _ = response.Write(content) //nolint:gosec // The test echoes its own request.
		})).ServeHTTP(response, request.WithContext(context.Background()))
	})
	require.Equal(t, expected, response.Body.String())
}

func TestRevocationEndsOneLargeWriteBehindHiddenDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorizer, checker := newAuthorizer()
		bodies, stop := sendRequest(t, false, hideDeadlines(authorizer.Handler(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = response.Write(make([]byte, 16<<20))
		}))), nil)
		defer stop()
		body := <-bodies
		requireEndAfterRevocation(t, checker, func() {
			for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
				_, err = io.CopyN(io.Discard, body, 16<<10)
			}
		})
	})
}

func TestRevocationEndsABlockedWriteBehindHiddenDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorizer, checker := newAuthorizer()
		var hasReturned atomic.Bool
		_, stop := sendRequest(t, false, hideDeadlines(authorizer.Handler(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = response.Write(make([]byte, 16<<20))
			hasReturned.Store(true)
		}))), nil)
		defer stop()
		time.Sleep(time.Second)
		require.False(t, hasReturned.Load())
		checker.isRevoked.Store(true)
		time.Sleep(time.Second)
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, hasReturned.Load()) })
	})
}

func TestCloseNotifyReportsARevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorizer, checker := newAuthorizer()
		isClosed := make(chan bool, 1)
		_, stop := sendRequest(t, false, authorizer.Handler(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			notifier, isNotifier := response.(interface{ CloseNotify() <-chan bool })
			isClosed <- isNotifier && <-notifier.CloseNotify()
		})), nil)
		defer stop()
		requireEndAfterRevocation(t, checker, func() { require.True(t, <-isClosed) })
	})
}

// runLongPoll calls a unary method that returns a result after a minute, or when its context ends.
func runLongPoll(t *testing.T, authorizer *Authorizer) (any, error) {
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("authorization", "Bearer valid"))
	return authorizer.InterceptUnary(ctx, nil, nil, func(ctx context.Context, _ any) (any, error) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
		return "result", nil
	})
}

func TestRevocationEndsAUnaryCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorizer, checker := newAuthorizer()
		requireEndAfterRevocation(t, checker, func() {
			response, err := runLongPoll(t, authorizer)
			require.Nil(t, response)
			require.Equal(t, codes.Unauthenticated, status.Code(err))
		})
	})
}

// delayingChecker delays its first answer after deciding it, as a failover can.
type delayingChecker struct {
	fakeChecker
	delay time.Duration
}

func (d *delayingChecker) CheckRequired(ctx context.Context, secret string, requirement client.Requirement) (client.CheckResult, error) {
	result, err := d.fakeChecker.CheckRequired(ctx, secret, requirement)
	if d.checkCount.Load() == 1 {
		time.Sleep(d.delay)
	}
	return result, err
}

func TestSlowAdmissionNeitherProlongsNorFailsARequest(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			response, err := runLongPoll(t, New(&delayingChecker{delay: delay}, client.Requirement{}))
			require.NoError(t, err, "delay=%s", delay)
			require.Equal(t, "result", response)

			checker, startTime := &delayingChecker{delay: delay}, time.Now()
			time.AfterFunc(time.Millisecond, func() { checker.isRevoked.Store(true) })
			_, err = runLongPoll(t, New(checker, client.Requirement{}))
			require.Equal(t, codes.Unauthenticated, status.Code(err))
			require.Equal(t, delay, time.Since(startTime))
		})
	}
}

// slowChecker answers every check after maxUncheckedDuration.
type slowChecker struct{ fakeChecker }

func (s *slowChecker) CheckRequired(ctx context.Context, secret string, requirement client.Requirement) (client.CheckResult, error) {
	time.Sleep(maxUncheckedDuration)
	return s.fakeChecker.CheckRequired(ctx, secret, requirement)
}

func TestRequestThatCannotBeWatchedNeverReachesItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer valid")
		New(new(slowChecker), client.Requirement{}).Handler(http.NotFoundHandler()).ServeHTTP(response, request)
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
	})
}

func TestRevocationEndsAStalledDownloadOverTLS(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	clientConfig := certified.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "example.com"
	synctest.Test(t, func(t *testing.T) {
		authorizer, checker := newAuthorizer()
		listener, returned := bufconn.Listen(1<<16), make(chan struct{})
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: authorizer.Handler(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = response.Write(make([]byte, 16<<20))
			close(returned)
		}))}
		go func() { _ = server.Serve(tls.NewListener(listener, certified.TLS)) }()
		defer server.Close()
		connection, err := listener.Dial()
		require.NoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(tls.Client(connection, clientConfig), "GET / HTTP/1.1\r\nHost: service\r\nAuthorization: Bearer valid\r\n\r\n")
		require.NoError(t, err)
		requireEndAfterRevocation(t, checker, func() { <-returned })
	})
}

type panickingReader struct{}

func (panickingReader) Read([]byte) (int, error) { panic(http.ErrAbortHandler) }

// net/http recovers from a panic only on the handler's goroutine.
func TestPanicOfAnOuterBodyReachesTheHandler(t *testing.T) {
	authorizer, _ := newAuthorizer()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", panickingReader{})
	request.Header.Set("Authorization", "Bearer valid")
	handler := authorizer.Handler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.ReadAll(request.Body) }))
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { handler.ServeHTTP(httptest.NewRecorder(), request) })
}
