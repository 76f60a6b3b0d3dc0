package tests

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// flood offers one gateway more requests than a CPU of any speed can serve, through the Go client.
type flood struct {
	cluster *testCluster
	ctx     context.Context
	callers sync.WaitGroup
	// tokens are valid, except that the revocation of the first revokedCount has been acknowledged and that of
	// the next one may be in progress.
	tokens       []client.WriteResult
	revokedCount atomic.Int64

	checks, writes, revocations floodCounts
}

type floodCounts struct{ answered, refused atomic.Int64 }

// countResult fails the test on an error that a caller could not retry.
func (f *flood) countResult(counts *floodCounts, err error) {
	switch reason := client.ReasonOf(err); {
	case err == nil:
		counts.answered.Add(1)
	case reason == client.ReasonOverloaded:
		counts.refused.Add(1)
	case reason != client.ReasonUnavailable && f.ctx.Err() == nil:
		f.cluster.t.Errorf("a request failed with an error that is not retryable: %v", err)
	}
}

// sendChecks starts checks without waiting for any answer.
func (f *flood) sendChecks() *floodCounts {
	checker := f.cluster.openClient(func(options *client.Options) {
		options.Endpoints, options.CheckTimeout = []client.Endpoint{{Address: f.cluster.getNode("a1").GRPCAddress}}, client.DefaultCheckTimeout
	})
	f.callers.Go(func() {
		defer func() { _ = checker.Close() }()
		for f.ctx.Err() == nil {
			revokedCount := f.revokedCount.Load()
			for _, index := range []int64{max(revokedCount-1, 0), revokedCount} {
				handler := client.CheckHandlerFunc(func(result client.CheckResult, err error) {
					f.countResult(&f.checks, err)
					if err == nil && (result.Valid && index < revokedCount || !result.Valid && index > f.revokedCount.Load()) {
						f.cluster.t.Errorf("token %d has valid=%t after revoked_count=%d", index, result.Valid, revokedCount)
					}
				})
				for range 1000 {
					checker.CheckAsync(f.tokens[index].Token, handler)
				}
			}
		}
	})
	return &f.checks
}

// sendWrites keeps callerCount writes outstanding. A caller pauses after a failure, to leave the test a CPU.
func (f *flood) sendWrites(counts *floodCounts, callerCount int, operation client.Operation) *floodCounts {
	writer := f.cluster.openGatewayClient("a1")
	for range callerCount {
		f.callers.Go(func() {
			for f.ctx.Err() == nil {
				_, err := writer.Write(f.ctx, operation)
				if f.countResult(counts, err); err != nil {
					time.Sleep(200 * time.Millisecond)
				}
			}
		})
	}
	return counts
}

func (f *flood) sendIssues() *floodCounts {
	var document []byte
	for range 1000 {
		document = append(document, rand.Text()...)
	}
	return f.sendWrites(&f.writes, 3000, client.IssueToken{Account: ledgerAccount, Document: document})
}

func TestFloodsFailNoRevocationAndEndByThemselves(t *testing.T) {
	const revocationCount, minRefusalCount, leaseScenario = 10, 1000, "checks and writes, with leases"
	const addedClientInterval = 10 * time.Second
	// Each scenario returns the kinds of request that must be refused. The first must also get answers.
	for name, start := range map[string]func(*flood) []*floodCounts{
		"checks":      func(f *flood) []*floodCounts { return []*floodCounts{f.sendChecks()} },
		"writes":      func(f *flood) []*floodCounts { return []*floodCounts{f.sendIssues()} },
		leaseScenario: func(f *flood) []*floodCounts { return []*floodCounts{f.sendChecks(), f.sendIssues()} },
		"checks, writes and revocations": func(f *flood) []*floodCounts {
			// A repeated revocation commits an entry like the first one.
			repeated := f.cluster.commitWrite(client.IssueToken{Account: ledgerAccount})
			f.sendWrites(&f.revocations, 300, client.RevokeToken{TokenID: repeated.TokenID})
			return []*floodCounts{f.sendChecks(), f.sendIssues()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{EnableLeases: name == leaseScenario, Environment: []string{"GOMAXPROCS=1"}})
			c.commitWrite(client.CreateAccount{Name: ledgerAccount})
			ctx, stopFlood := context.WithCancel(c.ctx)
			f := &flood{cluster: c, ctx: ctx}
			for range revocationCount + 1 {
				f.tokens = append(f.tokens, c.commitWrite(client.IssueToken{Account: ledgerAccount}))
			}
			defer f.callers.Wait()
			defer stopFlood()
			flooded, lastClientTime := start(f), time.Now()
			c.waitUntil(func() error {
				// A gateway that refuses the excess fast enough leaves the client none to refuse. Its refusals arrive as unavailable.
				shedCount := int64(c.readMetric("a1", `tessaly_gateway_refused_requests_total{class="checks"}`))
				isBelowMinimum := func(counts *floodCounts) bool {
					if counts == &f.checks {
						return counts.refused.Load()+shedCount < minRefusalCount
					}
					return counts.refused.Load() < minRefusalCount
				}
				// On a busy machine, one client can be slower than the gateway.
				if slices.Contains(flooded, &f.checks) && isBelowMinimum(&f.checks) && time.Since(lastClientTime) > addedClientInterval {
					f.sendChecks()
					lastClientTime = time.Now()
				}
				if flooded[0].answered.Load() == 0 || slices.ContainsFunc(flooded, isBelowMinimum) {
					return fmt.Errorf("refused_check_count=%d shed_check_count=%d refused_write_count=%d, expected answers and %d refusals",
						f.checks.refused.Load(), shedCount, f.writes.refused.Load(), minRefusalCount)
				}
				return nil
			})

			revoker, startTime := c.openGatewayClient("a1"), time.Now()
			for _, token := range f.tokens[:revocationCount] {
				_, err := revoker.Write(c.ctx, client.RevokeToken{TokenID: token.TokenID})
				require.NoError(t, err)
				f.revokedCount.Add(1)
			}
			t.Logf("a revocation took %s on average; %d others committed", time.Since(startTime)/revocationCount, f.revocations.answered.Load())
			require.Zero(t, f.revocations.refused.Load())
			for _, name := range c.listGateways() {
				status, err := callUntilAnswered(c, func() (*tessalyv1.NodeStatus, error) { return c.GetNodeStatus(c.ctx, name) })
				require.NoError(t, err)
				require.Less(t, status.GetProcess().GetResidentBytes(), uint64(maxResidentBytes), name)
			}

			stopFlood()
			f.callers.Wait()
			c.waitUntilHealthy()
			c.waitForLeases()
			c.requireInvalid(f.tokens[revocationCount-1].Token, reasonRevoked)
			c.requireValid(c.commitWrite(client.IssueToken{Account: ledgerAccount}).Token)
		})
	}
}
