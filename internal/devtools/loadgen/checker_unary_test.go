package loadgen

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
)

var unaryWorkload = Workload{CheckRate: 1_000, WriteRate: 200, RequireScopes: true}

func buildClientTLS(server *httptest.Server) *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return &tls.Config{RootCAs: roots}
}

func requireCorrectRun(t *testing.T, mock *mockRegistry, model *Model, checker Pool) {
	result := runCallersUntil(t, model, unaryWorkload, []Caller{{Checker: checker, Write: mock.write}}, func(sum *Interval) bool {
		return sum.InvalidCount >= 30
	})
	require.NoError(t, checker.Close())
	require.Empty(t, result.WrongExamples)
}

func TestHTTPCheckerUsesEveryConnection(t *testing.T) {
	const connectionCount = 20
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	var mutex sync.Mutex
	remoteAddresses := map[string]bool{}
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		remoteAddresses[request.RemoteAddr] = true
		mutex.Unlock()
		sendTime, err := strconv.ParseFloat(request.Header.Get("Tessaly-Send-Time"), 64)
		if request.URL.Path != "/v1/auth" || err != nil || time.Since(time.Unix(int64(sendTime), 0)).Abs() > testTimeout {
			http.Error(writer, "bad request", http.StatusBadRequest)
			return
		}
		answer := mock.computeAnswer(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "), request.Header.Get("Tessaly-Required-Scope"))
		if answer.Reason == tessalyv1.InvalidReason_INVALID_REASON_INSUFFICIENT_SCOPE {
			writer.Header().Set("WWW-Authenticate", `Bearer error="insufficient_scope"`)
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		if answer.Result == tessalyv1.CheckResult_CHECK_RESULT_INVALID {
			http.Error(writer, "invalid", http.StatusUnauthorized)
			return
		}
		writer.Header().Set("Tessaly-Account", answer.Account)
		writer.Header().Set("Tessaly-Scopes", strings.Join(answer.Scopes, " "))
		writer.Header().Set("Tessaly-Audiences", strings.Join(answer.Audiences, " "))
	}))
	defer server.Close()

	checker, err := OpenHTTPChecker(t.Context(), UnaryOptions{
		Address: server.Listener.Addr().String(), TLS: buildClientTLS(server), ConnectionCount: connectionCount,
	})
	require.NoError(t, err)
	requireCorrectRun(t, mock, model, checker)
	server.Close()
	require.GreaterOrEqual(t, len(remoteAddresses), connectionCount)
}

// mockCheckService counts the checks of each method, and the connections.
type mockCheckService struct {
	tessalyv1.UnimplementedCheckServiceServer
	mock                                       *mockRegistry
	unaryCount, streamedCount, connectionCount atomic.Int64
	// isUnresponsive makes each check wait until its call ends.
	isUnresponsive atomic.Bool
	// isUnavailable makes each check's result unavailable.
	isUnavailable atomic.Bool
	stopServer    func()
}

func (s *mockCheckService) computeResponse(ctx context.Context, secret, scope string) (*tessalyv1.CheckResponse, error) {
	if strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), "") != "Bearer admin" {
		return nil, status.Error(codes.Unauthenticated, "unknown caller")
	}
	if strings.Join(metadata.ValueFromIncomingContext(ctx, tessalyv1.BootIDMetadataKey), "") != clock.GetBootID() {
		return nil, status.Error(codes.InvalidArgument, "the lease path needs the boot ID")
	}
	if s.isUnresponsive.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if s.isUnavailable.Load() {
		return &tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE}, nil
	}
	answer := s.mock.computeAnswer(secret, scope)
	return &tessalyv1.CheckResponse{
		Result: answer.Result, InvalidReason: answer.Reason, Account: answer.Account, Scopes: answer.Scopes, Audiences: answer.Audiences,
		RequirementMet: answer.IsRequirementMet,
	}, nil
}

func (s *mockCheckService) Check(ctx context.Context, request *tessalyv1.CheckRequest) (*tessalyv1.CheckResponse, error) {
	s.unaryCount.Add(1)
	return s.computeResponse(ctx, request.Token, request.Scope)
}

func (s *mockCheckService) CheckStream(stream tessalyv1.CheckService_CheckStreamServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		s.streamedCount.Add(1)
		response, err := s.computeResponse(stream.Context(), request.Tokens[0], strings.Join(request.Scopes, ""))
		if err == nil {
			err = stream.Send(&tessalyv1.CheckStreamResponse{CheckIds: []uint64{request.FirstCheckId}, Results: []*tessalyv1.CheckResponse{response}})
		}
		if err != nil {
			return err
		}
	}
}

// serveMock serves a mock through grpc-go. The options have no credential.
func serveMock(t *testing.T, mock *mockRegistry, connectionCount int) (*mockCheckService, UnaryOptions) {
	certificateSource := httptest.NewTLSServer(http.NotFoundHandler())
	certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	service := &mockCheckService{mock: mock}
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		service.connectionCount.Add(1)
		return &certificateSource.TLS.Certificates[0], nil
	}})))
	tessalyv1.RegisterCheckServiceServer(server, service)
	go func() { _ = server.Serve(listener) }()
	service.stopServer = server.Stop
	t.Cleanup(server.Stop)
	return service, UnaryOptions{Address: listener.Addr().String(), TLS: buildClientTLS(certificateSource), ConnectionCount: connectionCount}
}

func TestGRPCCheckerAuthenticatesAndReportsAnswers(t *testing.T) {
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	_, options := serveMock(t, mock, 4)
	_, err := OpenGRPCChecker(t.Context(), options)
	require.ErrorContains(t, err, "unknown caller")

	options.AdminToken = "admin"
	checker, err := OpenGRPCChecker(t.Context(), options)
	require.NoError(t, err)
	requireCorrectRun(t, mock, model, checker)
}
