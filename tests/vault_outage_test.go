package tests

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	// outageVariable sets the length of the vault's outage, such as 10m.
	outageVariable = "TESSALY_VAULT_OUTAGE"
	// gapReportTimeout is the promised time within which a missing write is covered by a gap.
	gapReportTimeout = 30 * time.Second
	// stallTimeout is shorter than the outage, so a write that waited for the vault would exceed it.
	stallTimeout = 10 * time.Second

	burstBatchSize     = 100
	burstInterval      = 50 * time.Millisecond
	burstDocumentBytes = 1 << 10
)

// startBurst creates accounts under "burst/" until stop is called, which returns their commit times in name order.
// It fails the test if a write stalls.
func (c *restoreCluster) startBurst() (stop func() []time.Time) {
	var commitTimes []time.Time
	stopContext, cancel := context.WithCancel(c.ctx)
	var writer sync.WaitGroup
	writer.Go(func() {
		for ticks := time.Tick(burstInterval); stopContext.Err() == nil; <-ticks {
			operations := make([]client.Operation, burstBatchSize)
			for offset := range operations {
				operations[offset] = client.CreateAccount{Name: formatBurstName(len(commitTimes) + offset), Document: generateDocument(burstDocumentBytes)}
			}
			ctx, cancel := context.WithTimeout(context.WithoutCancel(stopContext), stallTimeout)
			results, err := c.operator.WriteBatch(ctx, operations)
			if cancel(); err != nil {
				c.t.Errorf("write while the vault is cut off: %v", err)
				return
			}
			for _, result := range results {
				commitTimes = append(commitTimes, result.CommitTime)
			}
		}
	})
	stop = func() []time.Time {
		cancel()
		writer.Wait()
		return commitTimes
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

func formatBurstName(index int) string { return fmt.Sprintf("burst/%08d", index) }

func TestVaultOutageIsReportedAndBackfilled(t *testing.T) {
	outage, err := time.ParseDuration(cmp.Or(os.Getenv(outageVariable), "12s"))
	require.NoError(t, err, outageVariable)
	// Only the vault's missing acknowledgement keeps the log.
	c := startRestoreCluster(t, devcluster.Options{ConfigOverrides: buildShortLogOverrides()})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout+2*outage)
	defer cancel()
	c.ctx, c.runner.ctx, c.vaultRunner.ctx = ctx, ctx, ctx
	token := c.createAccountWithToken("app/revoked")
	c.waitForCompleteHistory(token.CommitTime)

	require.NoError(t, c.Isolate("vault"))
	cutTime, stopBurst := time.Now(), c.startBurst()
	firstMissing := c.revokeAndWatch(token).CommitTime
	for _, status := range c.waitForOpenGaps() {
		for _, gap := range status.Gaps {
			require.False(t, gap.Permanent)
			require.Less(t, gap.Start, firstMissing)
		}
	}
	require.Less(t, time.Since(cutTime), gapReportTimeout)
	time.Sleep(time.Until(cutTime.Add(outage)))

	require.NoError(t, c.Heal())
	healTime := time.Now()
	c.waitForCompleteHistory(healTime)
	commitTimes := stopBurst()
	c.runVaultCommand(exitSuccess, "verify")

	// A restore to the middle of the outage shows that the backfill has the right entries.
	target := cutTime.Add(healTime.Sub(cutTime) / 2)
	var expectedNames []string
	for index, commitTime := range commitTimes {
		if !commitTime.After(target) {
			expectedNames = append(expectedNames, formatBurstName(index))
		}
	}
	require.NotEmpty(t, expectedNames)
	require.Equal(t, len(commitTimes)-len(expectedNames), c.restorePrefix("burst/", target).AccountsRemoved)
	require.True(t, slices.Equal(expectedNames, c.listAccountNames("burst/")), "the accounts differ from those at the target time")
}

func TestGapBeyondBacklogBudgetIsExactAndPermanent(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "1MiB"
	c := startRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides})
	c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: versionedAccount, Document: []byte("before")}).CommitTime)

	require.NoError(t, c.Isolate("vault"))
	missing := c.writeVersion("missing")
	c.truncateLogs()
	// The copies still reach each other, so each gets what the most advanced one has.
	lastArchived := slices.MaxFunc(c.waitForOpenGaps(), func(left, right copyReport) int { return left.ArchivedThrough.Compare(right.ArchivedThrough) })
	firstStored := c.findFirstStoredSequence()
	require.NoError(t, c.Heal())
	// The stores still have the entries just before their image, but no state to which they apply.
	waitForPermanentGap := func() []copyReport {
		return c.waitForCopies(func(status copyReport) error {
			if len(status.Gaps) != 2 || !status.Gaps[0].Permanent || !status.Gaps[1].Permanent {
				return fmt.Errorf("gap_count=%d, expected two permanent gaps", len(status.Gaps))
			}
			return nil
		})
	}
	waitForPermanentGap()
	laterFirstStored := c.findFirstStoredSequence()
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.startVaultNodes(c.listVaultNodes()...)
	var boundaries, ends []time.Time
	for _, status := range waitForPermanentGap() {
		lost, unbased := status.Gaps[0], status.Gaps[1]
		require.Equal(t, []string{"entries_missing", "image_missing"}, []string{lost.Reason, unbased.Reason})
		require.Equal(t, lastArchived.Shards[0].ArchivedSequence+1, lost.FirstSequence)
		require.Equal(t, lastArchived.ArchivedThrough, lost.Start)
		require.Greater(t, lost.End, missing.CommitTime)
		require.GreaterOrEqual(t, lost.LastSequence+1, firstStored)
		require.LessOrEqual(t, lost.LastSequence+1, laterFirstStored)
		require.Equal(t, lost.LastSequence+1, unbased.FirstSequence)
		require.LessOrEqual(t, unbased.Start, lost.End, "the gaps must leave no time between them")
		boundaries, ends = append(boundaries, lost.End), append(ends, unbased.End)
	}
	start, end := lastArchived.ArchivedThrough, slices.MinFunc(ends, time.Time.Compare)
	boundary := slices.MinFunc(boundaries, time.Time.Compare)

	for _, target := range []time.Time{start.Add(time.Nanosecond), missing.CommitTime, boundary, end.Add(-time.Nanosecond)} {
		c.requireRefusedTime(formatTime(target))
	}
	c.requireRestoredVersion(start, "before")
	c.requireRestoredVersion(end, "missing")
}

func TestMovedReplicasKeepTheirLogForTheVault(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1, ConfigOverrides: buildShortLogOverrides()})
	oldStores := c.waitForVoters()
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	// A new replica then starts from a snapshot, and lacks the entries before it.
	c.truncateLogsOf(oldStores...)

	require.NoError(t, c.Isolate("vault"))
	unarchived := c.writeVersion("unarchived")
	unarchivedIndex := c.getReplica(c.waitForLeader(versionedAccount, oldStores...), versionedAccount).GetCommitIndex()
	for _, name := range oldStores {
		c.newRunner().runJSON(exitSuccess, "cluster", "drain-node", name, "--detach")
	}
	newStores := slices.DeleteFunc(c.listGateways(), func(name string) bool { return slices.Contains(oldStores, name) })
	c.waitUntil(func() error {
		if voters := slices.Sorted(slices.Values(c.waitForVoters())); !slices.Equal(voters, newStores) {
			return fmt.Errorf("voters=%v, expected %v", voters, newStores)
		}
		return nil
	})
	for _, name := range newStores {
		require.Greater(t, c.getReplica(name, versionedAccount).GetFirstIndex(), unarchivedIndex, "store=%s", name)
	}
	last := c.writeVersion("after the move")
	// The old stores have time to remove their replicas, and must also serve them after a restart.
	c.waitForOpenGaps()
	require.NoError(t, c.KillNodes(oldStores...))
	c.startNodes(oldStores...)
	require.NoError(t, c.WaitUntilReady(c.ctx, oldStores...))

	require.NoError(t, c.Heal())
	c.waitForCompleteHistory(last.CommitTime)
	c.requireRestoredVersion(unarchived.CommitTime, "unarchived")
	for _, name := range oldStores {
		c.newRunner().runJSON(exitSuccess, "cluster", "drain-node", name)
	}
}

// waitForVoters returns the voters of shard 0 once it has one for each zone.
func (c *restoreCluster) waitForVoters() (voters []string) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := tessalyv1.NewClusterServiceClient(c.operator.Connection()).GetClusterStatus(c.ctx, &tessalyv1.GetClusterStatusRequest{})
		if err != nil {
			return err
		}
		voters = status.GetShards()[0].GetVoters()
		return checkCount("voter_count", len(voters), len(devcluster.Zones))
	})
	return voters
}

// The holder is the only store whose budget keeps the entry. It installs a snapshot, crashes and is drained, all
// while the vault is down.
func TestOnlyHolderKeepsItsLogThroughSnapshotAndDrain(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "1MiB"
	c := startRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1, ConfigOverrides: overrides})
	voters := c.waitForVoters()
	holder, others := voters[0], voters[1:]
	c.reconfigureNode(holder, func(node *config.Node) { node.Vault.BacklogBudget = config.GiB })
	c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: versionedAccount}).CommitTime)

	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	unarchived := c.writeVersion("unarchived")
	c.writeVersion("overwritten")
	index := c.getReplica(c.waitForLeader(versionedAccount, voters...), versionedAccount).GetCommitIndex()
	c.waitUntil(func() error {
		return checkCount("commit_index", int(min(c.getReplica(holder, versionedAccount).GetCommitIndex(), index)), int(index))
	})
	require.NoError(t, c.StopNodes(holder))
	c.truncateLogsOf(others...)
	c.startNodes(holder)
	c.waitUntil(func() error {
		if first := c.getReplica(holder, versionedAccount).GetFirstIndex(); first <= index {
			return fmt.Errorf("first_index=%d, expected a snapshot after index=%d", first, index)
		}
		return nil
	})
	require.NoError(t, c.KillNodes(holder))
	c.startNodes(holder)
	c.newRunner().runJSON(exitSuccess, "cluster", "drain-node", holder, "--detach")
	c.waitUntil(func() error {
		if voters := c.waitForVoters(); slices.Contains(voters, holder) {
			return fmt.Errorf("voters=%v, expected no %s", voters, holder)
		}
		return nil
	})
	isRemoved := func() bool {
		return strings.Contains(c.readLog(holder), `msg="removed replica" node=`+holder+" group=1")
	}
	require.Never(t, isRemoved, 3*time.Second, 100*time.Millisecond)

	c.startVaultNodes(c.listVaultNodes()...)
	c.waitForArchive(c.writeVersion("latest").CommitTime)
	c.newRunner().runJSON(exitSuccess, "cluster", "drain-node", holder)
	require.Eventually(t, isRemoved, testTimeout, pollInterval)
	c.requireRestoredVersion(unarchived.CommitTime, "unarchived")
	savedFiles, err := os.ReadDir(filepath.Join(c.getNode(holder).DataDirectory, "unarchived"))
	require.NoError(t, err)
	require.Empty(t, savedFiles)
}

func checkCount(name string, actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("%s=%d, expected %d", name, actual, expected)
	}
	return nil
}
