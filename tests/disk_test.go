package tests

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devcluster"
)

// balancerObservation is long enough for several steps of the leader balancer.
const balancerObservation = 3 * time.Second

func TestNearlyFullDisksAreKeptForRevocations(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	monitor, token := c.startMonitor(ledgerAccount)
	setMinimum := func(name string, minimum config.ByteSize) {
		c.reconfigureNode(name, func(node *config.Node) { node.Store.MinimumFreeSpace = minimum })
	}
	setMinimum("a1", 1<<20*config.TiB)
	c.waitForProblem("a1", "store.minimum_free_space")
	require.Positive(t, c.readMetric("a1", "tessaly_store_free_bytes"))
	c.waitForNoLeaders("a1")
	c.commitWrite(client.IssueToken{Account: ledgerAccount})

	setMinimum("b1", 1<<20*config.TiB)
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("c1"))
	c.waitUntil(func() error {
		_, err := service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: ledgerAccount})
		if reason := client.ReasonOf(err); reason != client.ReasonOverloaded {
			return fmt.Errorf("reason=%s, expected a refusal", reason)
		}
		require.ErrorContains(t, err, "accepts only revocations")
		return nil
	})
	monitor.revokeToken(token, "a1")
	monitor.waitForAnswers(c.listGateways()...)

	setMinimum("b1", 0)
	c.commitWrite(client.IssueToken{Account: ledgerAccount})
}

func TestStalledDiskIsReportedAndLosesItsLeaders(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	load := c.startSteadyLoad()
	c.pinLeader(load.histories[0].account, "c1")
	require.NoError(t, c.SetSyncDelay(c.ctx, "c1", time.Hour))
	c.waitForProblem("c1", "the disk is stalled")
	c.waitForNoLeaders("c1")
	load.finish("c1")

	require.NoError(t, c.KillNodes("c1"))
	c.startNodes("c1")
	c.waitUntilHealthy()
}

func TestBalancerKeepsLeadersOffASlowStore(t *testing.T) {
	t.Parallel()
	for name, setDelay := range map[string]func(*devcluster.Cluster, context.Context, string, time.Duration) error{
		"slow fsync":    (*devcluster.Cluster).SetSyncDelay,
		"delayed apply": (*devcluster.Cluster).SetApplyDelay,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{ShardCount: 6})
			load := c.startSteadyLoad()
			require.NoError(t, c.SetBalancingSuspended(c.ctx, true))
			for shard := range uint32(c.Manifest().ShardCount) {
				require.NoError(t, c.TransferLeader(c.ctx, shard, "a1"))
			}
			require.NoError(t, setDelay(c.Cluster, c.ctx, "c1", 5*time.Second))
			time.Sleep(balancerObservation)
			countTransfers := func() int { return strings.Count(c.readLog("a1")+c.readLog("b1"), "to=c1") }
			expected := countTransfers()
			require.NoError(t, c.SetBalancingSuspended(c.ctx, false))
			c.waitUntil(func() error {
				if leaders := c.GetLeaders(c.ctx); !slices.Contains(leaders, "b1") {
					return fmt.Errorf("leaders=%q, expected b1 among them", leaders)
				}
				return nil
			})
			time.Sleep(balancerObservation)
			require.Equal(t, expected, countTransfers())

			require.NoError(t, setDelay(c.Cluster, c.ctx, "c1", 0))
			c.waitUntil(func() error {
				if leaders := c.GetLeaders(c.ctx); !slices.Contains(leaders, "c1") {
					return fmt.Errorf("leaders=%q, expected c1 among them", leaders)
				}
				return nil
			})
			load.finish("c1")
		})
	}
}
