package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

// checkZone checks a valid token and returns the zone of the gateway that answered.
func checkZone(t *testing.T, c *client.Client) string {
	t.Helper()
	result, err := c.Check(t.Context(), "valid")
	require.NoError(t, err)
	require.True(t, result.Valid)
	return result.Audiences[0]
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "condition is still false after timeout=%s", testTimeout)
	}
}

func TestCheckResults(t *testing.T) {
	cluster := startMockCluster(t, "a")
	c := cluster.openClient(t)
	valid := client.CheckResult{
		Valid: true, Account: "valid-1", AccountUID: 7, Scopes: []string{"read", "write"}, Audiences: []string{"a"},
		ExpireTime: time.Unix(2_000_000_000, 0).UTC(),
	}
	for token, expected := range map[string]client.CheckResult{
		"valid-1":                           valid,
		"revoked":                           {Reason: client.InvalidRevoked},
		"valid\xff":                         {Reason: client.InvalidMalformed},
		"valid" + strings.Repeat("x", 9000): {Reason: client.InvalidMalformed},
	} {
		for range 2 {
			result, err := c.Check(t.Context(), token)
			require.NoError(t, err)
			require.Equal(t, expected, result)
		}
	}
	require.EqualValues(t, 4, cluster.gateways[0].checkCount.Load(), "every well-formed check reaches the gateway")

	result, err := c.Check(t.Context(), "future")
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "an unknown result is not an answer")
	require.Zero(t, result)
}

func TestSendTime(t *testing.T) {
	cluster := startMockCluster(t, "a")
	c := cluster.openClient(t)
	for range 3 {
		startTime := time.Now().UnixNano()
		checkZone(t, c)
		require.GreaterOrEqual(t, cluster.gateways[0].lastSendTime.Load(), startTime)
	}
	checkZone(t, cluster.openClient(t, func(options *client.Options) { options.OmitSendTime = true }))
	require.Zero(t, cluster.gateways[0].lastSendTime.Load())
}

func TestChecksSpreadOverOwnZone(t *testing.T) {
	cluster := startMockCluster(t, "b", "a", "a")
	c := cluster.openClient(t, disableHedging)
	for range 20 {
		require.Equal(t, "a", checkZone(t, c))
	}
	require.Positive(t, cluster.gateways[1].checkCount.Load())
	require.Positive(t, cluster.gateways[2].checkCount.Load())
}

func TestChecksFailOverAndReturn(t *testing.T) {
	for name, mode := range map[string]gatewayMode{"unavailable": modeUnavailable, "silent": modeSilent, "draining": modeDrain} {
		t.Run(name, func(t *testing.T) {
			cluster := startMockCluster(t, "a", "b")
			c, local := cluster.openClient(t), cluster.gateways[0]
			waitUntil(t, func() bool { return checkZone(t, c) == "a" })

			local.setMode(mode)
			require.Equal(t, "b", checkZone(t, c))
			waitUntil(t, func() bool { // The failed gateway is avoided.
				checkCount := local.checkCount.Load()
				return checkZone(t, c) == "b" && local.checkCount.Load() == checkCount
			})

			local.setMode(modeAnswer)
			waitUntil(t, func() bool { return checkZone(t, c) == "a" })
		})
	}
}

func TestChecksSurviveStoppedGateway(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	c := cluster.openClient(t)
	checkZone(t, c)
	cluster.gateways[0].server.Stop()
	require.Equal(t, "b", checkZone(t, c))
}

func TestSingleEndpointReopensDrainedStream(t *testing.T) {
	cluster := startMockCluster(t, "a")
	c, g := cluster.openClient(t), cluster.gateways[0]
	g.setMode(modeDrain)
	errs := make(chan error, 1)
	c.CheckAsync("valid", client.CheckHandlerFunc(func(_ client.CheckResult, err error) { errs <- err }))
	waitUntil(t, func() bool { return g.checkCount.Load() >= 2 })
	g.setMode(modeAnswer)
	require.NoError(t, <-errs)
}

func TestCheckWithoutAnswerIsUnavailable(t *testing.T) {
	for _, zones := range [][]string{{"a"}, {"a", "b"}} {
		for _, mode := range []gatewayMode{modeUnavailable, modeSilent, modeDrain} {
			cluster := startMockCluster(t, zones...)
			for _, g := range cluster.gateways {
				g.setMode(mode)
			}
			c := cluster.openClient(t, func(options *client.Options) { options.CheckTimeout = 150 * time.Millisecond })
			result, err := c.Check(t.Context(), "valid")
			require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "zones=%v mode=%d", zones, mode)
			require.Zero(t, result)
		}
	}
}

func TestAuthenticationFailureIsNotRetried(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	cluster.gateways[0].setMode(modeUnauthenticated)
	_, err := cluster.openClient(t, disableHedging).Check(t.Context(), "valid")
	require.Equal(t, client.ReasonUnauthenticated, client.ReasonOf(err))
	require.EqualValues(t, 1, cluster.gateways[0].checkCount.Load())
	require.Zero(t, cluster.gateways[1].checkCount.Load())
}

func TestCancellationLimitAndClose(t *testing.T) {
	cluster := startMockCluster(t, "a")
	cluster.gateways[0].setMode(modeSilent)
	c := cluster.openClient(t, func(options *client.Options) { options.MaxOutstandingChecks = 2 })

	ctx, cancel := context.WithCancel(t.Context())
	errs := make(chan error, 2)
	go func() { _, err := c.Check(ctx, "valid"); errs <- err }()
	waitUntil(t, func() bool { return cluster.gateways[0].checkCount.Load() == 1 })
	cancel()
	require.ErrorIs(t, <-errs, context.Canceled)

	c.CheckAsync("valid", client.CheckHandlerFunc(func(_ client.CheckResult, err error) { errs <- err }))
	_, err := c.Check(t.Context(), "valid")
	require.Equal(t, client.ReasonOverloaded, client.ReasonOf(err))

	require.NoError(t, c.Close())
	require.ErrorContains(t, <-errs, "closed")
	_, err = c.Check(t.Context(), "valid")
	require.ErrorContains(t, err, "closed")
}

// Gateways change their behaviour at random under load. Every check must get its own answer once.
func TestEachCheckCompletesOnceUnderFaults(t *testing.T) {
	const callerCount, checksPerCaller = 4, 10_000
	cluster := startMockCluster(t, "a", "a", "b")
	c := cluster.openClient(t, func(options *client.Options) { options.HedgeDelay = 5 * time.Millisecond })
	callCounts := make([]atomic.Int32, callerCount*checksPerCaller)
	var completedCount, wrongCount atomic.Int64
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := caller * checksPerCaller; index < (caller+1)*checksPerCaller; index++ {
				token, isValid := fmt.Sprint("revoked-", index), index%3 != 0
				if isValid {
					token = fmt.Sprint("valid-", index)
				}
				c.CheckAsync(token, client.CheckHandlerFunc(func(result client.CheckResult, err error) {
					if err != nil || result.Valid != isValid || (isValid && result.Account != token) || callCounts[index].Add(1) != 1 {
						wrongCount.Add(1)
					}
					completedCount.Add(1)
				}))
				if index%200 == 0 {
					cluster.gateways[rand.IntN(3)].setMode(gatewayMode(rand.IntN(int(modeDrain) + 1)))
					time.Sleep(pollInterval)
				}
			}
		})
	}
	callers.Wait()
	for _, g := range cluster.gateways {
		g.setMode(modeAnswer)
	}
	waitUntil(t, func() bool { return completedCount.Load() >= int64(len(callCounts)) })
	require.NoError(t, c.Close())
	require.EqualValues(t, len(callCounts), completedCount.Load())
	require.Zero(t, wrongCount.Load())
}

func TestDiscoveryFindsOwnZone(t *testing.T) {
	cluster := startMockCluster(t, "b", "a")
	response := &tessalyv1.ListEndpointsResponse{}
	for _, g := range cluster.gateways {
		response.Endpoints = append(response.Endpoints, &tessalyv1.Endpoint{GrpcAddress: g.endpoint.Address, Zone: g.endpoint.Zone})
	}
	cluster.setReplies(response)
	c := cluster.openClient(t, func(options *client.Options) {
		options.Endpoints, options.DiscoverEndpoints = []client.Endpoint{{Address: options.Endpoints[0].Address}}, true
	})
	waitUntil(t, func() bool { return checkZone(t, c) == "a" })
}

var benchmarkToken = "valid" + strings.Repeat("x", 55)

// chainedChecks starts a new check from each answer until the shared budget is used up.
type chainedChecks struct {
	client         *client.Client
	remainingCount atomic.Int64
	failedCount    atomic.Int64
	chains         sync.WaitGroup
}

func (c *chainedChecks) HandleCheck(result client.CheckResult, _ error) {
	if !result.Valid {
		c.failedCount.Add(1)
	}
	if c.remainingCount.Add(-1) < 0 {
		c.chains.Done()
		return
	}
	c.client.CheckAsync(benchmarkToken, c)
}

// The benchmarks include the mock gateway, which runs in the same process and allocates each token.
func BenchmarkCheckAsync(b *testing.B) {
	for _, concurrency := range []int{1, 64, 4096} {
		b.Run(fmt.Sprint("outstanding=", concurrency), func(b *testing.B) {
			cluster := startMockCluster(b, "a")
			checks := &chainedChecks{client: cluster.openClient(b)}
			checks.remainingCount.Store(int64(b.N))
			checks.chains.Add(concurrency)
			b.ReportAllocs()
			b.ResetTimer()
			for range concurrency {
				checks.HandleCheck(client.CheckResult{Valid: true}, nil)
			}
			checks.chains.Wait()
			require.Zero(b, checks.failedCount.Load())
			b.ReportMetric(float64(b.N)/float64(cluster.gateways[0].batchCount.Load()), "checks/batch")
		})
	}
}

func BenchmarkCheck(b *testing.B) {
	const callerCount = 256
	cluster := startMockCluster(b, "a")
	c := cluster.openClient(b)
	var remainingCount atomic.Int64
	remainingCount.Store(int64(b.N))
	errs := make([]error, callerCount)
	var callers sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	for caller := range callerCount {
		callers.Go(func() {
			for errs[caller] == nil && remainingCount.Add(-1) >= 0 {
				_, errs[caller] = c.Check(context.Background(), benchmarkToken)
			}
		})
	}
	callers.Wait()
	require.Equal(b, []error{nil}, slices.Compact(errs))
	b.ReportMetric(float64(b.N)/float64(cluster.gateways[0].batchCount.Load()), "checks/batch")
}

// Each stream costs a TLS handshake, which a caller with a revoked credential must not repeat without a delay.
func TestRejectedCallerReconnectsAtABoundedRate(t *testing.T) {
	const rejectionDelay = 20 * time.Millisecond
	cluster := startMockCluster(t, "a")
	gateway, registry := cluster.gateways[0], cluster.openClient(t)
	gateway.setMode(modeUnauthenticated)
	startTime := time.Now()
	for range 20 {
		_, err := registry.Check(t.Context(), "valid")
		require.Equal(t, client.ReasonUnauthenticated, client.ReasonOf(err))
	}
	require.LessOrEqual(t, gateway.streamCount.Load(), int64(time.Since(startTime)/rejectionDelay)+1)

	gateway.setMode(modeAnswer)
	result, err := registry.Check(t.Context(), "valid")
	require.NoError(t, err, "an earlier rejection is not repeated")
	require.True(t, result.Valid)
}
