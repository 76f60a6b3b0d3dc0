package tests

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devcluster"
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
	require.NoError(t, c.Heal())
	waitForPermanentGap := func() []copyReport {
		return c.waitForCopies(func(status copyReport) error {
			if len(status.Gaps) != 1 || !status.Gaps[0].Permanent {
				return fmt.Errorf("gap_count=%d, expected one permanent gap", len(status.Gaps))
			}
			return nil
		})
	}
	waitForPermanentGap()
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.startVaultNodes(c.listVaultNodes()...)
	var gaps []gapReport
	for _, status := range waitForPermanentGap() {
		gap := status.Gaps[0]
		require.Equal(t, "entries_missing", gap.Reason)
		require.Equal(t, lastArchived.Shards[0].ArchivedSequence+1, gap.FirstSequence)
		require.Equal(t, lastArchived.ArchivedThrough, gap.Start)
		require.Greater(t, gap.End, missing.CommitTime)
		gaps = append(gaps, gap)
	}
	gap := slices.MinFunc(gaps, func(left, right gapReport) int { return left.End.Compare(right.End) })

	for _, target := range []time.Time{gap.Start.Add(time.Nanosecond), missing.CommitTime, gap.End.Add(-time.Nanosecond)} {
		c.requireRefusedTime(formatTime(target))
	}
	c.requireRestoredVersion(gap.Start, "before")
	c.requireRestoredVersion(gap.End, "missing")
}

func TestMovedReplicasKeepTheirLogForTheVault(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{NodesPerZone: 2, ShardCount: 1, ConfigOverrides: buildShortLogOverrides()})
	cluster := tessalyv1.NewClusterServiceClient(c.operator.Connection())
	getVoters := func() []string {
		status, err := cluster.GetClusterStatus(c.ctx, &tessalyv1.GetClusterStatusRequest{})
		require.NoError(t, err)
		return status.GetShards()[0].GetVoters()
	}
	c.waitUntil(func() error { return checkCount("voter_count", len(getVoters()), len(devcluster.Zones)) })
	oldStores := getVoters()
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
		if voters := slices.Sorted(slices.Values(getVoters())); !slices.Equal(voters, newStores) {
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

func checkCount(name string, actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("%s=%d, expected %d", name, actual, expected)
	}
	return nil
}
