package middleware

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tessaly/registry/client"
)

// fakeChecker answers by the token's text.
type fakeChecker struct {
	isRevoked, isFailing, isSilent atomic.Bool
	checkCount                     atomic.Int32
}

func (f *fakeChecker) CheckRequired(ctx context.Context, secret string, _ client.Requirement) (client.CheckResult, error) {
	f.checkCount.Add(1)
	switch {
	case f.isSilent.Load():
		<-ctx.Done()
		return client.CheckResult{}, ctx.Err()
	case secret == "unanswered" || f.isFailing.Load():
		return client.CheckResult{}, errors.New("dial gateway.internal")
	case secret == "unscoped":
		return client.CheckResult{Reason: client.InvalidInsufficientScope}, nil
	case secret == "valid" && !f.isRevoked.Load():
		return client.CheckResult{Valid: true, Account: "ledger"}, nil
	}
	return client.CheckResult{Reason: client.InvalidRevoked}, nil
}

func newAuthorizer() (*Authorizer, *fakeChecker) {
	checker := new(fakeChecker)
	return New(checker, client.Requirement{}), checker
}

func TestAdmission(t *testing.T) {
	authorizer, _ := newAuthorizer()
	for _, test := range []struct {
		authorizations []string
		httpStatus     int
		code           codes.Code
		challenge      string
	}{
		{[]string{"bearer  valid"}, http.StatusOK, codes.OK, ""},
		{nil, http.StatusUnauthorized, codes.Unauthenticated, "Bearer"},
		{[]string{"Basic valid"}, http.StatusUnauthorized, codes.Unauthenticated, "Bearer"},
		{[]string{"Bearer valid", "Bearer other"}, http.StatusUnauthorized, codes.Unauthenticated, "Bearer"},
		{[]string{"Bearer other"}, http.StatusUnauthorized, codes.Unauthenticated, `Bearer error="invalid_token"`},
		{[]string{"Bearer unscoped"}, http.StatusForbidden, codes.PermissionDenied, `Bearer error="insufficient_scope"`},
		{[]string{"Bearer unanswered"}, http.StatusServiceUnavailable, codes.Unavailable, ""},
	} {
		var accounts, expectedAccounts []string
		handle := func(ctx context.Context, _ any) (any, error) {
			accounts = append(accounts, FromContext(ctx).Account)
			return accounts, nil
		}
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header["Authorization"] = test.authorizations
		authorizer.Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = handle(r.Context(), nil) })).ServeHTTP(response, request)
		require.Equal(t, test.httpStatus, response.Code, "%q", test.authorizations)
		require.Equal(t, test.challenge, response.Header().Get("WWW-Authenticate"))
		require.NotContains(t, response.Body.String(), "gateway.internal")

		_, err := authorizer.InterceptUnary(metadata.NewIncomingContext(t.Context(), metadata.MD{"authorization": test.authorizations}), nil, nil, handle)
		require.Equal(t, test.code, status.Code(err), "%q", test.authorizations)
		if test.code == codes.OK {
			expectedAccounts = []string{"ledger", "ledger"}
		}
		require.Equal(t, expectedAccounts, accounts)
	}
}

func TestWatchRefusesWithinASecond(t *testing.T) {
	for name, expectedCode := range map[string]codes.Code{"revoked": codes.Unauthenticated, "failing": codes.Unavailable, "silent": codes.Unavailable} {
		for offset := time.Duration(0); offset < 2*time.Second; offset += 50 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				authorizer, checker := newAuthorizer()
				var refusal atomic.Pointer[refusalError]
				defer authorizer.watchToken("valid", time.Now(), refusal.Store)()
				time.Sleep(offset)
				synctest.Wait()
				require.Nil(t, refusal.Load())
				map[string]*atomic.Bool{"revoked": &checker.isRevoked, "failing": &checker.isFailing, "silent": &checker.isSilent}[name].Store(true)
				time.Sleep(time.Second)
				require.NotNil(t, refusal.Load(), "fault=%s offset=%s", name, offset)
				require.Equal(t, expectedCode, refusal.Load().code)
			})
		}
	}
}

func TestWatchOutlastsAFailoverAndStopsChecking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorizer, checker := newAuthorizer()
		stop := authorizer.watchToken("valid", time.Now(), func(refusal *refusalError) { t.Error(refusal) })
		checker.isFailing.Store(true)
		time.Sleep(400 * time.Millisecond)
		checker.isFailing.Store(false)
		time.Sleep(time.Minute)
		stop()
		stop()
		checkCount := checker.checkCount.Load()
		time.Sleep(time.Minute)
		require.Equal(t, checkCount, checker.checkCount.Load())
	})
}

// writeUntilFailure ignores the request's context, and extends its own deadline.
func writeUntilFailure(response http.ResponseWriter, _ *http.Request) {
	for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
		_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(time.Hour))
		_, err = response.Write([]byte("event\n"))
		_ = http.NewResponseController(response).Flush()
	}
}

// upgradeAndReturn leaves the connection open after the handler has returned.
func upgradeAndReturn(response http.ResponseWriter, _ *http.Request) {
	if connection, _, err := http.NewResponseController(response).Hijack(); err == nil {
		_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n")
	}
}

func TestRevocationEndsAnHTTPResponse(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{"http1": writeUntilFailure, "http2": writeUntilFailure, "hijacked": upgradeAndReturn} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authorizer, checker := newAuthorizer()
				listener, protocols := bufconn.Listen(1<<16), new(http.Protocols)
				protocols.SetHTTP1(name != "http2")
				protocols.SetUnencryptedHTTP2(name == "http2")
				server := &http.Server{Handler: authorizer.Handler(handler), Protocols: protocols, ReadHeaderTimeout: time.Minute}
				go func() { _ = server.Serve(listener) }()
				defer server.Close()
				transport := &http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) { return listener.Dial() }}
				request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://service/", nil)
				require.NoError(t, err)
				request.Header.Set("Authorization", "Bearer valid")
				response, err := transport.RoundTrip(request)
				require.NoError(t, err)
				defer response.Body.Close()
				require.Equal(t, http.StatusOK, response.StatusCode)
				requireEndAfterRevocation(t, checker, func() {
					_, err = io.Copy(io.Discard, response.Body)
					require.Error(t, err)
				})
			})
		})
	}
}

// requireEndAfterRevocation revokes the token after 3 s of simulated time. waitForEnd must return in the following second.
func requireEndAfterRevocation(t *testing.T, checker *fakeChecker, waitForEnd func()) {
	revocationTime := time.Now().Add(3 * time.Second)
	time.AfterFunc(time.Until(revocationTime), func() { checker.isRevoked.Store(true) })
	waitForEnd()
	require.WithinRange(t, time.Now(), revocationTime, revocationTime.Add(time.Second))
	time.Sleep(time.Second) // The handler must return before the simulated clock stops.
}

func TestRevocationEndsABlockedGRPCStream(t *testing.T) {
	for name, transfer := range map[string]func(grpc.ServerStream) error{
		"receive": func(stream grpc.ServerStream) error { return stream.RecvMsg(new(wrapperspb.BytesValue)) },
		"send":    func(stream grpc.ServerStream) error { return stream.SendMsg(wrapperspb.Bytes(make([]byte, 1<<16))) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authorizer, checker := newAuthorizer()
				listener, accounts := bufconn.Listen(1<<16), make(chan string, 1)
				server := grpc.NewServer(grpc.StreamInterceptor(authorizer.InterceptStream), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
					for err := error(nil); err == nil; {
						err = transfer(stream)
					}
					accounts <- FromContext(stream.Context()).Account
					return nil
				}))
				go func() { _ = server.Serve(listener) }()
				defer server.Stop()
				connection, err := grpc.NewClient("passthrough:service", grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() }))
				require.NoError(t, err)
				defer connection.Close()
				ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer valid")
				stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/test.Service/Stream")
				require.NoError(t, err)
				requireEndAfterRevocation(t, checker, func() { require.Equal(t, "ledger", <-accounts) })
				for err == nil {
					err = stream.RecvMsg(new(wrapperspb.BytesValue))
				}
				require.Equal(t, codes.Unauthenticated, status.Code(err))
			})
		})
	}
}
