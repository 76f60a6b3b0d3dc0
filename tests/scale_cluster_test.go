package tests

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	scaleTimeout = 30 * time.Minute
	// scaleBatchSize and scaleBatchConcurrency shape bulk writes.
	scaleBatchSize        = 2000
	scaleBatchConcurrency = 4
	// scaleRepeatCount is the number of sequential calls from which a latency is taken.
	scaleRepeatCount = 100
)

// scaleCluster is a cluster of three nodes on which one scenario of BenchmarkScale runs its steps in order.
type scaleCluster struct {
	*devcluster.Cluster
	// b is the running step, or the scenario between steps.
	b        *testing.B
	ctx      context.Context
	operator *client.Client
}

func startScaleCluster(b *testing.B, options devcluster.Options) *scaleCluster {
	if b.N != 1 {
		b.Fatalf("iteration count=%d, expected -benchtime 1x", b.N)
	}
	ctx, cancel := context.WithTimeout(b.Context(), scaleTimeout)
	b.Cleanup(cancel)
	options.ZoneRTT = devcluster.DefaultZoneRTT
	cluster, err := devcluster.UpTemporary(ctx, options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Destroy()) })
	profile, err := client.LoadProfile(cluster.ClientConfigFile())
	require.NoError(b, err)
	profile.Zone, profile.RequestTimeout, profile.CheckTimeout = "zone-a", client.MaxRequestTimeout, time.Minute
	operator, err := client.New(profile)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, operator.Close()) })
	return &scaleCluster{Cluster: cluster, b: b, ctx: ctx, operator: operator}
}

// measureStep runs step once as a sub-benchmark, and reports its duration and the CPU time of all servers.
func (c *scaleCluster) measureStep(name string, step func()) {
	scenario, hasRun := c.b, false
	defer func() { c.b = scenario }()
	isPassed := scenario.Run(name, func(b *testing.B) {
		require.False(b, hasRun, "a step changes the cluster and cannot be repeated; expected -benchtime 1x and -count 1")
		c.b, hasRun = b, true
		before, err := c.ReadUsage()
		require.NoError(b, err)
		startTime := time.Now()
		step()
		b.ReportMetric(convertToMillis(time.Since(startTime)), "ms")
		after, err := c.ReadUsage()
		require.NoError(b, err)
		var cpuTime time.Duration
		for node, usage := range after {
			cpuTime += usage.CPUTime - before[node].CPUTime
		}
		b.ReportMetric(convertToMillis(cpuTime), "server-cpu-ms")
		b.ReportMetric(0, "ns/op")
	})
	if !isPassed {
		scenario.FailNow()
	}
}

// measureCalls is a step of scaleRepeatCount sequential calls, which also reports their median.
func (c *scaleCluster) measureCalls(name string, call func(index int)) {
	c.measureStep(name, func() {
		durations := make([]time.Duration, scaleRepeatCount)
		for index := range durations {
			startTime := time.Now()
			call(index)
			durations[index] = time.Since(startTime)
		}
		c.reportPercentile("p50-ms", durations, 50)
	})
}

func (c *scaleCluster) reportPercentile(unit string, durations []time.Duration, percent int) {
	slices.Sort(durations)
	c.b.ReportMetric(convertToMillis(durations[(len(durations)-1)*percent/100]), unit)
}

func convertToMillis(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func (c *scaleCluster) commitWrite(operation client.Operation) client.WriteResult {
	result, err := c.operator.Write(c.ctx, operation)
	require.NoError(c.b, err)
	return result
}

// writeInBulk commits count operations in concurrent batches.
func (c *scaleCluster) writeInBulk(count int, build func(index int) client.Operation) []client.WriteResult {
	results := make([]client.WriteResult, count)
	var group errgroup.Group
	group.SetLimit(scaleBatchConcurrency)
	for start := 0; start < count; start += scaleBatchSize {
		operations := make([]client.Operation, min(scaleBatchSize, count-start))
		for index := range operations {
			operations[index] = build(start + index)
		}
		group.Go(func() error {
			committed, err := c.operator.WriteBatch(c.ctx, operations)
			for index, result := range committed {
				results[start+index] = result.WriteResult
			}
			return err
		})
	}
	require.NoError(c.b, group.Wait())
	return results
}

func formatScaleName(index int) string {
	return fmt.Sprintf("scale/team-%04d/service-%07d", index/100, index)
}

// loadTokens creates an account for every ten tokens, and issues the tokens.
func (c *scaleCluster) loadTokens(tokenCount int) []client.WriteResult {
	accountCount := tokenCount / 10
	c.writeInBulk(accountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatScaleName(index)} })
	return c.writeInBulk(tokenCount, func(index int) client.Operation {
		return client.IssueToken{Account: formatScaleName(index % accountCount)}
	})
}

// runCommand runs the command line with both operators' profiles, and returns its stdout.
func (c *scaleCluster) runCommand(args ...string) string {
	var stdout, stderr bytes.Buffer
	args = append([]string{"--config", c.ClientConfigFile(), "--vault-config", c.VaultClientConfigFile(), "--timeout", client.MaxRequestTimeout.String(), "--yes"}, args...)
	require.Zero(c.b, cli.Run(c.ctx, args, new(bytes.Buffer), &stdout, &stderr), "%q: %s", args, &stderr)
	return stdout.String()
}

func (c *scaleCluster) requireValidity(secret string, expected bool) {
	result, err := c.operator.Check(c.ctx, secret)
	require.NoError(c.b, err)
	require.Equal(c.b, expected, result.Valid, "reason=%s", result.Reason)
}

// checkInBulk makes count checks of valid tokens, many at a time.
func (c *scaleCluster) checkInBulk(count int, tokens []client.WriteResult) {
	const maxOutstandingCount = 4096
	failures := make(chan error, maxOutstandingCount)
	handler := client.CheckHandlerFunc(func(result client.CheckResult, err error) {
		if err == nil && !result.Valid {
			err = fmt.Errorf("reason=%s, expected a valid token", result.Reason)
		}
		failures <- err
	})
	for index := range count + maxOutstandingCount {
		if index >= maxOutstandingCount {
			require.NoError(c.b, <-failures)
		}
		if index < count {
			c.operator.CheckAsync(tokens[index%len(tokens)].Token, handler)
		}
	}
}

// checkUntil checks valid tokens one after another until isDone, and reports the percentiles of their latency.
func (c *scaleCluster) checkUntil(tokens []client.WriteResult, isDone func() bool) {
	const checksPerPoll = 100
	var durations []time.Duration
	for len(durations) == 0 || !isDone() {
		for range checksPerPoll {
			time.Sleep(time.Millisecond)
			startTime := time.Now()
			c.requireValidity(tokens[len(durations)%len(tokens)].Token, true)
			durations = append(durations, time.Since(startTime))
		}
	}
	c.reportPercentile("check-p50-ms", durations, 50)
	c.reportPercentile("check-p99-ms", durations, 99)
	c.reportPercentile("check-max-ms", durations, 100)
}

// countIndexedTokens returns the number of tokens in the index of a1's gateway.
func (c *scaleCluster) countIndexedTokens() int {
	status, err := c.GetNodeStatus(c.ctx, "a1")
	require.NoError(c.b, err)
	return int(status.GetGateway().GetTokenCount())
}

// waitUntilHealthy polls more often than `cluster status --wait` does.
func (c *scaleCluster) waitUntilHealthy(name string) {
	for ; ; time.Sleep(pollInterval) {
		require.NoError(c.b, c.ctx.Err())
		if status, err := c.GetNodeStatus(c.ctx, name); err == nil && len(status.GetProblems()) == 0 {
			return
		}
	}
}

// writeConcurrently commits count operations that a batch may not contain.
func (c *scaleCluster) writeConcurrently(count int, build func(index int) client.Operation) {
	const concurrency = 64
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			_, err := c.operator.Write(c.ctx, build(index))
			return err
		})
	}
	require.NoError(c.b, group.Wait())
}
