package tests

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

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
	rotated := c.commitWrite(client.IssueToken{Account: ledgerAccount})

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
	// A rotation has the priority of a revocation, but copies a document.
	_, err := service.RotateToken(c.ctx, &tessalyv1.RotateTokenRequest{TokenId: rotated.TokenID})
	require.ErrorContains(t, err, "store.minimum_free_space")
	monitor.revokeToken(token, "a1")
	monitor.waitForAnswers(c.listGateways()...)

	setMinimum("b1", 0)
	c.commitWrite(client.IssueToken{Account: ledgerAccount})
}

// The disks are first below their minimum, and then below half of it.
func TestRestoreFreesTheSpaceOfFullDisks(t *testing.T) {
	const documentBytes, accountCount = 1 << 20, 12
	c := startIdleRestoreCluster(t, devcluster.Options{})
	buildName := func(prefix string, index int) string { return fmt.Sprint(prefix, index) }
	original := generateDocument(8 << 10)
	target := c.writeInBulk(accountCount, func(index int) client.Operation {
		return client.CreateAccount{Name: buildName("grown/", index), Document: original}
	})
	var last client.WriteResult
	for index := range accountCount {
		c.commitWrite(client.UpdateAccount{Name: buildName("grown/", index), Document: new(generateDocument(documentBytes))})
		last = c.commitWrite(client.CreateAccount{Name: buildName("added/", index), Document: generateDocument(documentBytes)})
	}
	c.waitForArchive(last.CommitTime)
	setMinimums := func(freeSpaceFactor float64) {
		for _, name := range []string{"a1", "b1"} {
			minimum := config.ByteSize(freeSpaceFactor * c.readMetric("c1", "tessaly_store_free_bytes"))
			c.reconfigureNode(name, func(node *config.Node) { node.Store.MinimumFreeSpace = minimum })
		}
		service := tessalyv1.NewRegistryServiceClient(c.dialGateway("c1"))
		c.waitUntil(func() error {
			if _, err := service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: "absent"}); client.ReasonOf(err) != client.ReasonOverloaded {
				return fmt.Errorf("reason=%s, expected a refusal", client.ReasonOf(err))
			}
			return nil
		})
	}

	setMinimums(1.5)
	require.Equal(t, accountCount, c.restorePrefix("grown/", target).AccountsReverted)
	account, err := c.operator.GetAccount(c.ctx, buildName("grown/", 0))
	require.NoError(t, err)
	require.Equal(t, original, account.Document)
	c.commitWrite(client.DeleteAccount{Name: buildName("added/", 0)})

	setMinimums(100)
	require.Equal(t, accountCount-1, c.restorePrefix("added/", target).AccountsRemoved)
	c.waitUntil(func() error {
		files, err := os.ReadDir(filepath.Join(c.getNode("a1").DataDirectory, "state"))
		for _, file := range files {
			if info, err := file.Info(); err == nil && info.Size() >= documentBytes {
				return fmt.Errorf("file=%s has size=%d, expected the large documents to be gone", file.Name(), info.Size())
			}
		}
		return err
	})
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

// In each round a1 starts with every shard, and c1 with the fewest. So the balancer passes c1 over in each of its transfers.
func TestBalancerKeepsLeadersOffASlowStore(t *testing.T) {
	t.Parallel()
	const shardCount, delay = 6, 5 * time.Second
	for name, fault := range map[string]struct {
		setDelay func(*devcluster.Cluster, context.Context, string, time.Duration) error
		problem  string
	}{
		"slow fsync":    {(*devcluster.Cluster).SetSyncDelay, "the disk is stalled"},
		"delayed apply": {(*devcluster.Cluster).SetApplyDelay, "the state database is"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{ShardCount: shardCount})
			load := c.startSteadyLoad()
			c.pinAllLeaders("a1")
			// Only the fault may be the reason that c1 gets no shard.
			c.waitForLeaderTargets("a1", 2)
			require.NoError(t, fault.setDelay(c.Cluster, c.ctx, "c1", delay))
			c.waitForProblem("c1", fault.problem)
			c.waitForLeaderTargets("a1", 1)
			c.waitForLeaderTargets("b1", 1)

			countTransfers := func() int { return strings.Count(c.readLog("a1")+c.readLog("b1"), "to=c1") }
			expected := countTransfers()
			// The rounds cover a whole delay, and so the moment at which c1 completes a delayed operation.
			for startTime := time.Now(); time.Since(startTime) < delay; {
				c.pinAllLeaders("a1")
				require.NoError(t, c.SetBalancingSuspended(c.ctx, false))
				c.waitUntil(func() error {
					err := c.expectLeaderCount("b1", shardCount/2)
					require.Equal(t, expected, countTransfers(), "transfers to c1")
					return err
				})
			}

			require.NoError(t, fault.setDelay(c.Cluster, c.ctx, "c1", 0))
			c.waitUntil(func() error { return c.expectLeaderCount("c1", 1) })
			load.finish("c1")
		})
	}
}

// pinAllLeaders makes the named store the leader of every shard, and suspends balancing.
func (c *testCluster) pinAllLeaders(name string) {
	require.NoError(c.t, c.SetBalancingSuspended(c.ctx, true))
	for shard := range uint32(c.Manifest().ShardCount) {
		require.NoError(c.t, c.TransferLeader(c.ctx, shard, name))
	}
}

func (c *testCluster) expectLeaderCount(name string, minCount int) error {
	leaders := c.GetLeaders(c.ctx)
	if len(slices.DeleteFunc(slices.Clone(leaders), func(leader string) bool { return leader != name })) < minCount {
		return fmt.Errorf("leaders=%q, expected %s at least %d times", leaders, name, minCount)
	}
	return nil
}

// waitForLeaderTargets waits until the named store's balancer may hand shards to expected other stores.
func (c *testCluster) waitForLeaderTargets(name string, expected float64) {
	c.t.Helper()
	c.waitUntil(func() error {
		if actual := c.readMetric(name, "tessaly_store_leader_targets"); actual != expected {
			return fmt.Errorf("node=%s: leader_targets=%v, expected %v", name, actual, expected)
		}
		return nil
	})
}
