package tests

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	issuancesPerSecond   = 6000
	floodChecksPerSecond = 2000
	workloadCount        = 600
	floodCallerCount     = 2000
)

// issuanceBenchmark has workloadCount accounts, each with a client secret.
type issuanceBenchmark struct {
	operator            *client.Client
	anonymous, withCert *http.Client
	baseURLs            []string
	secrets             []string
	accessToken         string
}

// BenchmarkTokenEndpoint compares the token endpoint with POST /v1/tokens in an open loop, and repeats it during floods of
// callers that send their next request as soon as one is refused. Checks run throughout. b.N is the number of issuances.
//
//	go test ./tests -run '^$' -bench TokenEndpoint -benchtime 60000x
func BenchmarkTokenEndpoint(b *testing.B) {
	bench := startIssuanceBenchmark(b)
	issuePlain := func(index int) error {
		return postRequest(bench.withCert, bench.getURL(index, "/v1/tokens"), "application/json", fmt.Sprintf(`{"account":%q}`, formatWorkloadName(index)))
	}
	obtain := func(index int, secret string) error {
		return postRequest(bench.anonymous, bench.getURL(index, "/oauth2/token"), formContentType, encodeClientGrant(formatWorkloadName(index), secret))
	}
	obtainOwn := func(index int) error { return obtain(index, bench.secrets[index%workloadCount]) }
	b.Run("plain", func(b *testing.B) { bench.measureIssuance(b, issuePlain) })
	b.Run("endpoint", func(b *testing.B) { bench.measureIssuance(b, obtainOwn) })
	b.Run("flood_of_wrong_secrets", func(b *testing.B) {
		defer startFlood(b, func(index int) error { return obtain(index, bench.accessToken) })()
		bench.measureIssuance(b, obtainOwn)
	})
	looping, err := bench.operator.Write(b.Context(), client.IssueToken{Account: formatWorkloadName(0), ClientSecret: true})
	require.NoError(b, err)
	b.Run("one_workload_in_a_loop", func(b *testing.B) {
		defer startFlood(b, func(int) error { return obtain(0, looping.Token) })()
		bench.measureIssuance(b, obtainOwn)
	})
}

func formatWorkloadName(index int) string { return fmt.Sprint("workload/", index%workloadCount) }

func (i *issuanceBenchmark) getURL(index int, path string) string {
	return i.baseURLs[index%len(i.baseURLs)] + path
}

func startIssuanceBenchmark(b *testing.B) *issuanceBenchmark {
	cluster, err := devcluster.UpTemporary(b.Context(), devcluster.Options{ZoneRTT: devcluster.DefaultZoneRTT})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Destroy()) })
	options, err := client.LoadProfile(cluster.ClientConfigFile())
	require.NoError(b, err)
	operator, err := client.New(options)
	require.NoError(b, err)
	b.Cleanup(func() { _ = operator.Close() })

	newHTTPClient := func(configuration *tls.Config) *http.Client {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: configuration, MaxIdleConnsPerHost: 2 * floodCallerCount}}
	}
	anonymous := options.TLS.Clone()
	anonymous.Certificates, anonymous.GetClientCertificate = nil, nil
	bench := &issuanceBenchmark{operator: operator, anonymous: newHTTPClient(anonymous), withCert: newHTTPClient(options.TLS.Clone())}
	for _, name := range []string{"a1", "b1", "c1"} {
		node, err := cluster.GetNode(name)
		require.NoError(b, err)
		bench.baseURLs = append(bench.baseURLs, "https://"+node.HTTPAddress)
	}
	for index := range workloadCount {
		_, err := operator.Write(b.Context(), client.CreateAccount{Name: formatWorkloadName(index), Scopes: []string{"read"}})
		require.NoError(b, err)
		secret, err := operator.Write(b.Context(), client.IssueToken{Account: formatWorkloadName(index), ClientSecret: true})
		require.NoError(b, err)
		bench.secrets = append(bench.secrets, secret.Token)
	}
	issued, err := operator.Write(b.Context(), client.IssueToken{Account: formatWorkloadName(0)})
	require.NoError(b, err)
	bench.accessToken = issued.Token
	return bench
}

func postRequest(httpClient *http.Client, url, contentType, body string) error {
	response, err := httpClient.Post(url, contentType, strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status=%d: %s", response.StatusCode, text)
	}
	return err
}

// startFlood returns once the callers have connected. stop reports the rate of their requests.
func startFlood(b *testing.B, send sendFunc) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var callers, connected sync.WaitGroup
	var requestCount atomic.Int64
	connected.Add(floodCallerCount)
	for index := range floodCallerCount {
		callers.Go(func() {
			_ = send(index) // A flood's requests are refused.
			for connected.Done(); ctx.Err() == nil; requestCount.Add(1) {
				_ = send(index)
			}
		})
	}
	connected.Wait()
	start, startCount := time.Now(), requestCount.Load()
	return func() {
		b.ReportMetric(float64(requestCount.Load()-startCount)/time.Since(start).Seconds(), "flood/s")
		cancel()
		callers.Wait()
	}
}

func (i *issuanceBenchmark) measureIssuance(b *testing.B, issue sendFunc) {
	runOpenLoop(issuancesPerSecond, min(b.N, issuancesPerSecond), issue) // Opens the connections.
	var checks openLoopResult
	var checker sync.WaitGroup
	checker.Go(func() {
		checks = runOpenLoop(floodChecksPerSecond, 1+b.N*floodChecksPerSecond/issuancesPerSecond, func(int) error {
			result, err := i.operator.Check(b.Context(), i.accessToken)
			if err == nil && !result.Valid {
				b.Errorf("a valid token was refused: reason=%s", result.Reason)
			}
			return err
		})
	})
	issuances := runOpenLoop(issuancesPerSecond, b.N, issue)
	checker.Wait()
	issuances.reportMetrics(b, "issue")
	checks.reportMetrics(b, "check")
}

type openLoopResult struct {
	latencies   []time.Duration
	failedCount int64
}

// runOpenLoop measures each request from its scheduled time.
func runOpenLoop(requestsPerSecond, requestCount int, send sendFunc) openLoopResult {
	latencies, start := make([]time.Duration, requestCount), time.Now()
	var failedCount atomic.Int64
	var requests sync.WaitGroup
	for index := range requestCount {
		scheduled := start.Add(time.Duration(index) * time.Second / time.Duration(requestsPerSecond))
		time.Sleep(time.Until(scheduled))
		requests.Go(func() {
			if send(index) != nil {
				failedCount.Add(1)
			}
			latencies[index] = time.Since(scheduled)
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	return openLoopResult{latencies: latencies, failedCount: failedCount.Load()}
}

func (r openLoopResult) reportMetrics(b *testing.B, name string) {
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(r.latencies[len(r.latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
	b.ReportMetric(float64(r.failedCount), name+"-failed")
}
