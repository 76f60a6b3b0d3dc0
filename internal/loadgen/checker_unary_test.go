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
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

var unaryWorkload = Workload{CheckRate: 1_000, WriteRate: 200}

func buildClientTLS(server *httptest.Server) *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	return &tls.Config{RootCAs: roots}
}

func requireCorrectRun(t *testing.T, mock *mockRegistry, model *Model, checker *UnaryChecker) {
	result := runLoadUntil(t, model, unaryWorkload, Caller{Checker: checker, Write: mock.write}, func(sum *Interval) bool {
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
		answer := mock.computeAnswer(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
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

type mockCheckService struct {
	tessalyv1.UnimplementedCheckServiceServer
	mock *mockRegistry
}

func (s mockCheckService) Check(ctx context.Context, request *tessalyv1.CheckRequest) (*tessalyv1.CheckResponse, error) {
	if strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), "") != "Bearer admin" {
		return nil, status.Error(codes.Unauthenticated, "unknown caller")
	}
	answer := s.mock.computeAnswer(request.Token)
	return &tessalyv1.CheckResponse{Result: answer.Result, InvalidReason: answer.Reason, Account: answer.Account, Scopes: answer.Scopes, Audiences: answer.Audiences}, nil
}

func TestGRPCCheckerAuthenticatesAndReportsAnswers(t *testing.T) {
	mock, model := preloadMock(t, DatasetVaried, 100, 1_000)
	certificateSource := httptest.NewTLSServer(http.NotFoundHandler())
	certificateSource.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificateSource.TLS.Certificates[0])))
	tessalyv1.RegisterCheckServiceServer(server, mockCheckService{mock: mock})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	options := UnaryOptions{Address: listener.Addr().String(), TLS: buildClientTLS(certificateSource), ConnectionCount: 4}
	_, err = OpenGRPCChecker(t.Context(), options)
	require.ErrorContains(t, err, "unknown caller")

	options.AdminToken = "admin"
	checker, err := OpenGRPCChecker(t.Context(), options)
	require.NoError(t, err)
	requireCorrectRun(t, mock, model, checker)
}
