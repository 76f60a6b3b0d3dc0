package tests

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	benchmarkGateway     = "gateway-a1"
	benchmarkCallerCount = 128
	// benchmarkRoundSize is the number of requests after which the two handlers alternate, so that both
	// meet the same load from the rest of the machine.
	benchmarkRoundSize = 5_000
	warmUpRequestCount = 100_000
	// kubernetesReviewFormat has the fields that kube-apiserver sends.
	kubernetesReviewFormat = `{"kind":"TokenReview","apiVersion":"authentication.k8s.io/v1","metadata":{"creationTimestamp":null},` +
		`"spec":{"token":%q,"audiences":["https://kubernetes.default.svc"]},"status":{"user":{}}}`
)

// sendFunc makes one request for the caller with the given index, and verifies the response.
type sendFunc func(callerIndex int) error

// adapterBenchmark drives a gateway-only process that has two cores.
type adapterBenchmark struct {
	cluster     *devcluster.Cluster
	secret      string
	sockets     []*bufio.ReadWriter
	connections []*grpc.ClientConn
}

// BenchmarkAdapters reports the gateway's CPU time per check, and per identical request to an empty handler
// of the same server. That handler is behind the same router, and neither reads the body nor sets a header. The
// empty gRPC handler is the health check, whose request is empty too.
//
//	go test ./tests -run '^$' -bench Adapters -benchtime 200000x
func BenchmarkAdapters(b *testing.B) {
	bench := startAdapterBenchmark(b)
	form, review := encodeTokenForm(bench.secret), fmt.Sprintf(kubernetesReviewFormat, bench.secret)
	// The first requests fault in the heap's pages.
	bench.measureCPUTime(b, bench.newHTTPSender("/debug/empty", nil, ""), warmUpRequestCount)
	const lease = "?trust_send_time=true"
	for _, adapter := range []struct {
		name, path, expectedBody string
		buildBody                func() string
	}{
		{"auth", "/v1/auth" + lease, "", nil},
		{"auth_barrier", "/v1/auth", "", nil},
		{"introspection", "/oauth2/introspect" + lease, `"active":true`, func() string { return form }},
		{"tokenreview", "/v1/tokenreview" + lease, `"authenticated":true`, func() string { return review }},
		{"json", "/v1/check", "CHECK_RESULT_VALID", func() string {
			return fmt.Sprintf(`{"token":%q,"send_time_unix_nanos":"%d"}`, bench.secret, time.Now().UnixNano())
		}},
	} {
		b.Run(adapter.name, func(b *testing.B) {
			bench.compareHandlers(b, bench.newHTTPSender(adapter.path, adapter.buildBody, adapter.expectedBody), bench.newHTTPSender("/debug/empty", adapter.buildBody, ""))
		})
	}
	b.Run("envoy_grpc", func(b *testing.B) { bench.compareHandlers(b, bench.sendEnvoyCheck, bench.sendHealthCheck) })
}

func startAdapterBenchmark(b *testing.B) *adapterBenchmark {
	cluster, err := devcluster.UpTemporary(b.Context(), devcluster.Options{
		GatewaysPerZone: 1, ShardCount: testShardCount, DisableVault: true, ZoneRTT: devcluster.DefaultZoneRTT, Environment: []string{"GOMAXPROCS=2"},
		ConfigOverrides: map[string]any{"heap_headroom": config.DefaultNode().HeapHeadroom.String()}, EnableLeases: true,
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Destroy()) })
	options, err := client.LoadProfile(cluster.ClientConfigFile())
	require.NoError(b, err)
	operator, err := client.New(options)
	require.NoError(b, err)
	defer operator.Close()
	_, err = operator.Write(b.Context(), client.CreateAccount{Name: ledgerAccount, Scopes: []string{"ledger:read", "ledger:write"}})
	require.NoError(b, err)
	issued, err := operator.Write(b.Context(), client.IssueToken{Account: ledgerAccount, Audiences: []string{kubernetesAudience}})
	require.NoError(b, err)

	node, err := cluster.GetNode(benchmarkGateway)
	require.NoError(b, err)
	bench := &adapterBenchmark{cluster: cluster, secret: issued.Token}
	for range benchmarkCallerCount {
		socket, err := tls.Dial("tcp", node.HTTPAddress, options.TLS)
		require.NoError(b, err)
		b.Cleanup(func() { _ = socket.Close() })
		bench.sockets = append(bench.sockets, bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket)))
	}
	for range 4 {
		connection, err := cluster.DialNode(benchmarkGateway)
		require.NoError(b, err)
		b.Cleanup(func() { _ = connection.Close() })
		bench.connections = append(bench.connections, connection)
	}
	return bench
}

// newHTTPSender sends HTTP/1.1 requests: a POST of buildBody's result, or without it a GET with the token.
func (a *adapterBenchmark) newHTTPSender(path string, buildBody func() string, expectedBody string) sendFunc {
	return func(callerIndex int) error {
		socket, sendTime := a.sockets[callerIndex], formatSendTime(time.Now())
		if buildBody == nil {
			fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: gateway\r\nTessaly-Send-Time: %s\r\nAuthorization: Bearer %s\r\n\r\n", path, sendTime, a.secret)
		} else {
			body := buildBody()
			fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: gateway\r\nTessaly-Send-Time: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
				path, sendTime, formContentType, len(body), body)
		}
		if err := socket.Flush(); err != nil {
			return err
		}
		response, err := http.ReadResponse(socket.Reader, nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && (response.StatusCode != http.StatusOK || !bytes.Contains(body, []byte(expectedBody))) {
			return fmt.Errorf("path=%s: status=%d, body=%s", path, response.StatusCode, body)
		}
		return err
	}
}

func (a *adapterBenchmark) sendEnvoyCheck(callerIndex int) error {
	response, err := authv3.NewAuthorizationClient(a.connections[callerIndex%len(a.connections)]).Check(context.Background(), buildEnvoyRequest(a.secret))
	if err == nil && response.GetOkResponse() == nil {
		return fmt.Errorf("response=%v, expected an approval", response)
	}
	return err
}

func (a *adapterBenchmark) sendHealthCheck(callerIndex int) error {
	_, err := healthpb.NewHealthClient(a.connections[callerIndex%len(a.connections)]).Check(context.Background(), &healthpb.HealthCheckRequest{})
	return err
}

func (a *adapterBenchmark) compareHandlers(b *testing.B, sendCheck, sendEmpty sendFunc) {
	var checkTime, emptyTime time.Duration
	for sentCount := 0; sentCount < b.N; sentCount += benchmarkRoundSize {
		requestCount := min(benchmarkRoundSize, b.N-sentCount)
		checkTime += a.measureCPUTime(b, sendCheck, requestCount)
		emptyTime += a.measureCPUTime(b, sendEmpty, requestCount)
	}
	b.ReportMetric(0, "ns/op") // The elapsed time includes both handlers.
	b.ReportMetric(float64(checkTime.Microseconds())/float64(b.N), "cpu-us/check")
	b.ReportMetric(float64(emptyTime.Microseconds())/float64(b.N), "cpu-us/empty")
	b.ReportMetric(float64(checkTime)/float64(max(emptyTime, 1)), "ratio")
}

func (a *adapterBenchmark) measureCPUTime(b *testing.B, send sendFunc, requestCount int) time.Duration {
	before, err := a.cluster.ReadUsage()
	require.NoError(b, err)
	var sentCount atomic.Int64
	var callers errgroup.Group
	for callerIndex := range benchmarkCallerCount {
		callers.Go(func() (err error) {
			for err == nil && sentCount.Add(1) <= int64(requestCount) {
				err = send(callerIndex)
			}
			return err
		})
	}
	require.NoError(b, callers.Wait())
	after, err := a.cluster.ReadUsage()
	require.NoError(b, err)
	return after[benchmarkGateway].CPUTime - before[benchmarkGateway].CPUTime
}
