//go:build testhooks

package tests

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/vault/setup"
)

const (
	historyDayCount = 20
	retainedDays    = 14
	clockJump       = 30 * day
	// vaultMaintenanceInterval follows from the test's flush_interval.
	vaultMaintenanceInterval = 1200 * time.Millisecond

	// Every day overwrites dailyAccountCount documents. The narrow restore covers the first narrowAccountCount.
	dailyAccountCount  = 400
	narrowAccountCount = 40
	dailyDocumentBytes = 3 << 10
	// These bound what the vault reads for a narrow restore and its plan, per restored byte. The index's share is
	// for the 14 writes that the restore undoes in each account.
	maxSegmentAmplification = 1.5
	maxTotalAmplification   = 5.0
)

// agingCluster is a cluster whose clocks the test moves.
type agingCluster struct {
	*restoreCluster
	clockFile string
	elapsed   time.Duration
	// jumpTime is a commit time just before the first clock jump, or zero until then.
	jumpTime time.Time
}

func startAgingCluster(t *testing.T) *agingCluster {
	clockFile := filepath.Join(t.TempDir(), "clock.toml")
	base := startClusterWithVault(t, devcluster.Options{VaultConfigOverrides: map[string]any{"testing.clock_file": clockFile, "flush_interval": "10ms"}})
	base.extendTimeout(longTestTimeout)
	c := &agingCluster{clockFile: clockFile, restoreCluster: newRestoreCluster(base)}
	c.startBackgroundLoad()
	return c
}

// skipDay lets a day pass while no store runs. Running stores would get the new time one after another, and the
// vault would rightly dispute the commit times in between.
func (c *agingCluster) skipDay() {
	c.backgroundWriteMutex.Lock()
	defer c.backgroundWriteMutex.Unlock()
	c.waitForArchive(time.Now().Add(c.elapsed))
	stores := c.listGateways()
	require.NoError(c.t, c.KillNodes(stores...))
	c.elapsed += day
	c.stepVaultClock(0)
	for _, name := range stores {
		require.NoError(c.t, c.SetStartClockOffset(name, c.elapsed))
		// The monotonic clock skips no day. Without a reboot, two stores would follow their earlier agreed time until the third is up.
		require.NoError(c.t, c.ClearRuntimeDirectory(name))
	}
	c.startNodes(stores...)
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
}

// stepVaultClock makes the vault's wall clock differ by step from the time that has elapsed.
func (c *agingCluster) stepVaultClock(step time.Duration) {
	require.NoError(c.t, config.Write(c.clockFile, &setup.ClockOffsets{Elapsed: config.Duration{Duration: c.elapsed}, StepSeconds: int64(step.Seconds())}))
}

// waitForImages waits until every copy has a recent image of every shard.
func (c *agingCluster) waitForImages() {
	for _, name := range c.listVaultNodes() {
		c.waitUntil(func() error {
			if age := c.readMetric(name, "tessaly_vault_image_age_seconds"); age > time.Hour.Seconds() {
				return fmt.Errorf("node=%s: image_age_seconds=%.0f, expected new images", name, age)
			}
			return nil
		})
	}
}

// listOldestTimes returns the oldest restorable time of each shard in each copy.
func (c *agingCluster) listOldestTimes() map[string][]time.Time {
	oldest := map[string][]time.Time{}
	for _, status := range c.waitForCopies(func(status copyReport) error {
		if c.jumpTime.IsZero() {
			return checkCount("interval_count", len(status.RestorableIntervals), 1)
		}
		// A jump may divide only the history after it, and only as a difference between the cluster's clock and the vault's.
		for _, gap := range status.Gaps {
			if gap.LastSequence != 0 && gap.Reason != "clock_mismatch" {
				return fmt.Errorf("gap has reason=%s, expected clock_mismatch", gap.Reason)
			}
		}
		intervals := status.RestorableIntervals
		return expectTrue(len(intervals) > 0 && !intervals[0].End.Before(c.jumpTime), "restorable_intervals=%v, expected the first to reach %s", intervals, c.jumpTime)
	}) {
		for _, shard := range status.Shards {
			oldest[status.Copy] = append(oldest[status.Copy], shard.RestorableIntervals[0].Start)
		}
	}
	return oldest
}

// requireOldestTimes gives expiry time to run, and requires that it has removed nothing.
func (c *agingCluster) requireOldestTimes(expected map[string][]time.Time, event string) {
	c.t.Helper()
	time.Sleep(2 * vaultMaintenanceInterval)
	require.Equal(c.t, expected, c.listOldestTimes(), "after %s", event)
}

func formatDailyName(index int) string {
	return fmt.Sprintf("daily/%d/%04d", index/narrowAccountCount, index)
}

// generateHistory overwrites the daily documents for historyDayCount days, and returns each day's documents.
func (c *agingCluster) generateHistory() (documents [historyDayCount + 1][dailyAccountCount][]byte) {
	c.writeInBulk(dailyAccountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatDailyName(index)} })
	for dayIndex := 1; dayIndex <= historyDayCount; dayIndex++ {
		c.skipDay()
		c.writeInBulk(dailyAccountCount, func(index int) client.Operation {
			documents[dayIndex][index] = generateDocument(dailyDocumentBytes)
			return client.UpdateAccount{Name: formatDailyName(index), Document: &documents[dayIndex][index]}
		})
		// Expiry needs an image from the start of the retention period, and the last one must not disturb a measurement.
		if dayIndex == historyDayCount-retainedDays || dayIndex == historyDayCount {
			c.waitForImages()
		}
	}
	return documents
}

func TestRetentionOverTwentyDaysAndClockJumps(t *testing.T) {
	c := startAgingCluster(t)
	c.commitWrite(client.CreateAccount{Name: versionedAccount, Document: []byte("twenty days old")})
	kept := c.commitWrite(client.IssueToken{Account: versionedAccount, TTL: 3 * clockJump})
	revoked := c.commitWrite(client.IssueToken{Account: versionedAccount, TTL: 3 * clockJump})
	c.waitForCompleteHistory(revoked.CommitTime)
	c.runVaultCommand(exitSuccess, "hold", "add", "case-1")
	origins := c.listOldestTimes()
	documents := c.generateHistory()
	c.requireOldestTimes(origins, "twenty days under a legal hold")
	c.runVaultCommand(exitSuccess, "hold", "release", "case-1", "--yes")
	c.revokeAndWatch(revoked)
	c.waitForArchive(c.commitWrite(client.DeleteAccount{Name: versionedAccount}).CommitTime)
	target := time.Now().Add(c.elapsed - retainedDays*day)

	// The entries that wrote the record expire, so only an image has it. Shards expire one after another, and the
	// copy's own interval moves with the first of them.
	c.waitForCopies(func(status copyReport) error {
		if intervals := status.RestorableIntervals; len(intervals) != 1 || intervals[0].Start.Before(target.Add(-day-time.Hour)) {
			return fmt.Errorf("restorable_intervals=%v, expected one from the day before %s", intervals, target)
		}
		for number, shard := range status.Shards {
			if origin := origins[status.Copy][number]; !shard.RestorableIntervals[0].Start.After(origin) {
				return fmt.Errorf("shard=%d restorable_intervals=%v, expected a start after %s", number, shard.RestorableIntervals, origin)
			}
		}
		return nil
	})
	c.requireRefusedTime(formatTime(revoked.CommitTime))
	c.requireRestoredVersion(target, "twenty days old")
	c.requireValid(kept.Token)
	c.requireInvalid(revoked.Token, reasonRevoked)

	c.requireNarrowRestore(target, documents[historyDayCount-retainedDays][:narrowAccountCount])
	c.requireNoExpiryAfterClockJumps()
	c.commitWrite(client.DeleteAccount{Name: versionedAccount})
	c.requireRestoredVersion(target, "twenty days old")
	c.runVaultCommand(exitSuccess, "retention", "extend", "--days", "30", "--yes")
	c.runVaultCommand(exitFailure, "retention", "extend", "--days", "20", "--yes")
	c.runVaultCommand(exitSuccess, "verify")
}

func (c *agingCluster) requireNarrowRestore(target time.Time, expectedDocuments [][]byte) {
	const restoredBytes = narrowAccountCount * dailyDocumentBytes
	// Copies compare their heads, and the metric would count those reads too.
	measured, stopped := c.listVaultNodes()[0], c.listVaultNodes()[1:]
	require.NoError(c.t, c.StopNodes(stopped...))
	defer c.startVaultNodes(stopped...)
	countReadBytes := func(source string) float64 {
		return c.readMetric(measured, fmt.Sprintf("tessaly_vault_read_bytes_total{source=%q}", source))
	}
	segmentsBefore, indexBefore := countReadBytes("segments"), countReadBytes("index")
	require.Equal(c.t, restoreCounts{AccountsReverted: narrowAccountCount}, c.restorePrefix("daily/0/", target).restoreCounts)
	segments, index := (countReadBytes("segments")-segmentsBefore)/restoredBytes, (countReadBytes("index")-indexBefore)/restoredBytes
	c.t.Logf("for each restored byte, the vault read %.2f from segments and %.2f from the index", segments, index)
	require.GreaterOrEqual(c.t, segments, 1.0)
	require.LessOrEqual(c.t, segments, maxSegmentAmplification)
	require.LessOrEqual(c.t, segments+index, maxTotalAmplification)
	for index, expected := range expectedDocuments {
		account, err := c.operator.GetAccount(c.ctx, formatDailyName(index))
		require.NoError(c.t, err)
		require.Equal(c.t, expected, account.Document, "account=%s", account.Name)
	}
}

// requireNoExpiryAfterClockJumps moves each wall clock by more than the retention.
func (c *agingCluster) requireNoExpiryAfterClockJumps() {
	expected := c.listOldestTimes()
	c.jumpTime = c.commitWrite(client.CreateAccount{Name: "before/jump"}).CommitTime
	c.waitForArchive(c.jumpTime)
	// This is all that the live operator's credential can do to a clock.
	c.setLiveClockOffset(c.elapsed + clockJump)
	c.waitForAlarm("commit_time_ahead", true)
	c.requireOldestTimes(expected, "a forward jump of the cluster's clocks")
	c.waitForAlarm("clock_unconfirmed", false)

	c.stepVaultClock(clockJump)
	c.waitForAlarm("clock_unconfirmed", true)
	c.waitForImages()
	c.requireOldestTimes(expected, "a forward jump of the vault's clock")
	require.NoError(c.t, c.KillNodes(c.listVaultNodes()...))
	c.startVaultNodes(c.listVaultNodes()...)
	c.runVaultCommand(exitFailure, "clock", "confirm", "--yes")
	c.requireOldestTimes(expected, "a restart with the wrong clock")
	c.waitForAlarm("clock_unconfirmed", true)

	// The vault now agrees with the operator's clock, which the test has never moved.
	c.stepVaultClock(-c.elapsed)
	c.requireOldestTimes(expected, "a backward jump of the vault's clock")
	c.runVaultCommand(exitSuccess, "clock", "confirm", "--yes")
	c.waitForAlarm("clock_unconfirmed", false)
	c.requireOldestTimes(expected, "the confirmation of the clock")
}
