package tests

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// waitUntilNoVoter waits until the leader of ledgerAccount's shard has none of the named stores as a voter.
func (c *restoreCluster) waitUntilNoVoter(names ...string) {
	c.t.Helper()
	others := slices.DeleteFunc(c.listGateways(), func(name string) bool { return slices.Contains(names, name) })
	c.waitUntil(func() error {
		voters := c.getReplica(c.waitForLeader(ledgerAccount, others...), ledgerAccount).GetVoters()
		return expectTrue(!slices.ContainsFunc(voters, func(name string) bool { return slices.Contains(names, name) }), "voters=%v, expected none of %v", voters, names)
	})
}

func (c *restoreCluster) changeMembership(args ...string) {
	c.t.Helper()
	c.liveRunner.runText(exitSuccess, append([]string{"--timeout", "1m", "--yes", "cluster"}, args...)...)
}

func TestPowerLossAfterTwoDrainsNeedsNoOperator(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{
		DisableVault: true, ShardCount: 1, NodesPerZone: 2, ConfigOverrides: map[string]any{"raft.snapshot_rate": "256KiB"},
	})
	subject := c.createAccountWithToken(ledgerAccount)
	// The copies last long enough for one change to replace both voters.
	c.writeDocuments(8)
	drained := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()[:2]
	for _, name := range drained {
		c.changeMembership("drain-node", name, "--detach")
	}
	c.waitUntilNoVoter(drained...)
	// The shard's next idle entry would store the change's commit index, so the nodes stop once the new voters have applied it.
	// The drained stores stay down, as if they had deleted their replicas.
	expected := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	for _, name := range expected {
		c.waitUntil(func() error {
			actual := c.getReplica(name, ledgerAccount).GetVoters()
			return expectTrue(slices.Equal(expected, actual), "node=%s has voters=%v, expected %v", name, actual, expected)
		})
	}
	require.NoError(t, c.KillNodes(c.listGateways()...))
	c.startNodes(slices.DeleteFunc(c.listGateways(), func(name string) bool { return slices.Contains(drained, name) })...)
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
}

func TestReplacedMachineDoesNotEvictItsReplacement(t *testing.T) {
	t.Parallel()
	for name, expectedLog := range map[string]string{"its old disk": "has been replaced", "an empty disk": "stop one of the two processes"} {
		t.Run(name, func(t *testing.T) {
			c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
			subject := c.createAccountWithToken(ledgerAccount)
			require.NoError(t, c.KillNodes("c1"))
			returning := c.loadNodeConfiguration("c1")
			if returning.DataDirectory = t.TempDir(); name == "its old disk" {
				require.NoError(t, os.CopyFS(returning.DataDirectory, os.DirFS(c.getNode("c1").DataDirectory)))
			}
			c.replaceDisks("c1")
			c.waitUntilSafeToStopAZone()
			expected, err := c.GetNodeStatus(c.ctx, "c1")
			require.NoError(t, err)

			logPath := c.startOnAnotherHost(returning)
			c.waitUntil(func() error {
				actual, err := c.GetNodeStatus(c.ctx, "c1")
				if err != nil {
					return err
				}
				require.Equal(t, expected.GetTopologyVersion(), actual.GetTopologyVersion())
				return checkLogMatches(logPath, expectedLog)
			})
			require.NoError(t, c.KillNodes("b1"))
			c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
		})
	}
}

func TestEmptyReplacedMachineDoesNotEvictAReplacementThatIsDown(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	returning := c.loadNodeConfiguration("c1")
	returning.DataDirectory = t.TempDir()
	readTopologyVersion := func() (version uint64) {
		c.waitUntil(func() error {
			status, err := c.GetNodeStatus(c.ctx, "a1")
			version = status.GetTopologyVersion()
			return err
		})
		return version
	}
	expected := readTopologyVersion()
	require.NoError(t, c.KillNodes("c1"))

	logPath := c.startOnAnotherHost(returning)
	c.waitUntil(func() error {
		require.Equal(t, expected, readTopologyVersion())
		return checkLogMatches(logPath, "does not answer at the address")
	})
	c.startNodes("c1")
	require.NoError(t, c.KillNodes("b1"))
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
}

func TestStoreWithTheOnlyUnarchivedLogIsNotRemoved(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, NodesPerZone: 2})
	c.waitForArchive(c.createAccountWithToken(ledgerAccount).CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	unarchived := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	drained := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	for _, name := range drained {
		c.changeMembership("drain-node", name, "--detach")
	}
	c.waitUntilNoVoter(drained...)
	cluster := tessalyv1.NewClusterServiceClient(c.dialGateway(c.waitForLeader(ledgerAccount, c.listGateways()...)))
	requireRefusal := func(expected string) {
		c.waitUntil(func() error {
			_, err := cluster.RemoveNode(c.ctx, &tessalyv1.RemoveNodeRequest{Name: drained[0]})
			require.Error(t, err)
			return expectTrue(strings.Contains(err.Error(), expected), "error=%v, expected %q", err, expected)
		})
	}
	requireRefusal("keeps entries of shards=[0]")
	require.NoError(t, c.KillNodes(drained...))
	requireRefusal("may have the only entries of shards=[0]")
	// To the other nodes, a store that has just restarted is unreachable too.
	output, err := os.Create(filepath.Join(t.TempDir(), "drain.log"))
	require.NoError(t, err)
	drain := c.liveRunner.buildCommand("--timeout", "1m", "cluster", "drain-node", drained[0])
	drain.Stdout, drain.Stderr = output, output
	require.NoError(t, errors.Join(drain.Start(), output.Close()))
	c.waitUntil(func() error {
		require.Error(t, checkLogMatches(output.Name(), "drained"), "the drain has ended")
		return checkLogMatches(output.Name(), "may have the only entries")
	})

	c.startNodes(drained...)
	c.startNodes(c.listVaultNodes()...)
	require.NoError(t, drain.Wait())
	c.changeMembership("remove-node", drained[0])
	c.waitForCompleteHistory(unarchived.CommitTime)
}

func TestStoreWithoutItsRaftLogKeepsNoShardThatHasMoved(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, NodesPerZone: 2})
	c.changeMembership("drain-node", "a1")
	require.NoError(t, c.StopNodes("a1"))
	require.NoError(t, os.RemoveAll(filepath.Join(c.getNode("a1").DataDirectory, "raft")))
	c.startNodes("a1")
	c.waitUntil(func() error {
		return checkLogMatches(c.getNode("a1").LogFile, `(removing a replica that has moved.* group=1(?s:.*)){2}`)
	})
	c.changeMembership("drain-node", "a1")
}

// The returned replica knows only voters that have been removed.
func TestStoreWhoseFormerVotersWereRemovedFinishesItsDrain(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, NodesPerZone: 2})
	c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(c.commitWrite(client.IssueToken{Account: ledgerAccount}).CommitTime)
	voters := c.getReplica(c.waitForLeader(ledgerAccount, c.listGateways()...), ledgerAccount).GetVoters()
	require.NoError(t, c.KillNodes(voters[0]))
	c.changeMembership("drain-node", voters[0], "--detach")
	for _, name := range voters[1:] {
		c.changeMembership("drain-node", name)
		c.changeMembership("remove-node", name)
		require.NoError(t, c.KillNodes(name))
	}
	c.startNodes(voters[0])
	c.waitUntil(func() error {
		return checkLogMatches(c.getNode(voters[0]).LogFile, `removing a replica that has moved.* group=1`)
	})
	c.changeMembership("drain-node", voters[0])
}

// Only the returned replica has the entry, and the voters that it knows have new disks.
func TestStoreWhoseFormerVotersWereReplacedServesItsLogToTheVault(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1, ConfigOverrides: buildShortLogOverrides()})
	oldStores := c.waitForVoters()
	holder, others := oldStores[0], oldStores[1:]
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	// A new replica then starts from a snapshot, and lacks the entries before it.
	c.truncateLogsOf(oldStores...)

	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	unarchived := c.writeVersion("unarchived")
	c.writeVersion("overwritten")
	commitIndex := c.getReplica(c.waitForLeader(versionedAccount, oldStores...), versionedAccount).GetCommitIndex()
	c.waitUntil(func() error {
		return expectTrue(c.getReplica(holder, versionedAccount).GetAppliedIndex() >= commitIndex, "store=%s lacks commit_index=%d", holder, commitIndex)
	})
	require.NoError(t, c.StopNodes(holder))
	for _, name := range oldStores {
		c.changeMembership("drain-node", name, "--detach")
	}
	isOldStore := func(name string) bool { return slices.Contains(oldStores, name) }
	c.waitUntil(func() error {
		status, err := tessalyv1.NewClusterServiceClient(c.operator.Connection()).GetClusterStatus(c.ctx, new(tessalyv1.GetClusterStatusRequest))
		if err != nil {
			return err
		}
		voters := slices.Concat(status.GetMetadata().GetVoters(), status.GetShards()[0].GetVoters())
		return expectTrue(len(voters) == 2*len(oldStores) && !slices.ContainsFunc(voters, isOldStore), "voters=%v, expected none of %v", voters, oldStores)
	})
	c.replaceDisks(others...)
	require.NoError(t, c.WaitUntilReady(c.ctx, others...))

	c.startNodes(holder)
	c.startVaultNodes(c.listVaultNodes()...)
	// The entries between the holder's stop and the snapshots were only on the replaced disks.
	c.waitForCopies(func(status copyReport) error {
		return expectTrue(len(status.RestorableIntervals) > 0 && !status.RestorableIntervals[0].End.Before(unarchived.CommitTime),
			"restorable_intervals=%v, expected the first to include %s", status.RestorableIntervals, unarchived.CommitTime)
	})
	c.requireRestoredVersion(unarchived.CommitTime, "unarchived")
}

// The target of a move is cut off from the shard's leader alone, so it stays a learner and the move is not redirected.
func TestReplacedDiskBecomesAVoterWhileAnotherLearnerIsBehind(t *testing.T) {
	c := startIdleRestoreCluster(t, avoidElections(devcluster.Options{DisableVault: true, NodesPerZone: 2, ShardCount: 1}))
	require.NoError(t, c.SetBalancingSuspended(c.ctx, true))
	voters := slices.Sorted(slices.Values(c.waitForVoters()))
	// Both lists have one store of each zone, in the same order.
	spares := subtractNames(slices.Sorted(slices.Values(c.listGateways())), voters...)
	var metadataLeader string
	c.waitUntil(func() error {
		status, err := tessalyv1.NewClusterServiceClient(c.operator.Connection()).GetClusterStatus(c.ctx, new(tessalyv1.GetClusterStatusRequest))
		metadataLeader = status.GetMetadata().GetLeader()
		return cmp.Or(err, expectTrue(slices.Contains(spares, metadataLeader), "metadata_leader=%q, expected one of %v", metadataLeader, spares))
	})
	// The metadata leader plans the move, so it must reach every store.
	index := slices.Index(spares, metadataLeader)
	leader, replaced, source, target := voters[index], voters[(index+1)%3], voters[(index+2)%3], spares[(index+2)%3]
	c.pinLeader(ledgerAccount, leader)
	require.NoError(t, c.CutBothWays(leader, target))
	c.changeMembership("drain-node", source, "--detach")
	// If a slow disk moves the leadership, target becomes a voter. The test then proves less but passes.
	c.waitUntil(func() error {
		replica := c.getReplica(leader, ledgerAccount)
		members := slices.Concat(replica.GetLearners(), replica.GetVoters())
		return expectTrue(slices.Contains(members, target), "members=%v, expected %s among them", members, target)
	})

	c.replaceDisks(replaced)
	c.waitUntil(func() error {
		replica := c.getReplica(replaced, ledgerAccount)
		return expectTrue(slices.Contains(replica.GetVoters(), replaced), "voters=%v learners=%v, expected voter %s", replica.GetVoters(), replica.GetLearners(), replaced)
	})
}
