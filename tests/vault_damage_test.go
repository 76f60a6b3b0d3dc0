package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/vault/setup"
)

// segmentDamages lists the ways to damage a segment file.
var segmentDamages = []func(t *testing.T, path string){changeByte, removeSegment, truncateTail}

func changeByte(t *testing.T, path string) {
	replaceContent(t, path, func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	})
}

func removeSegment(t *testing.T, path string) { require.NoError(t, os.Remove(path)) }

func truncateTail(t *testing.T, path string) {
	replaceContent(t, path, func(content []byte) []byte { return content[:len(content)-1] })
}

// replaceContent removes the file first, because the vault makes its objects read-only.
func replaceContent(t *testing.T, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, change(content), 0o400))
}

// sealedPeriod is a range of sequences that every copy holds in segments of their own.
type sealedPeriod struct {
	firstSequence, lastSequence uint64
	// document is the version that the period's write gave versionedAccount.
	document string
	write    client.WriteResult
	// segmentPaths is keyed by vault node.
	segmentPaths map[string][]string
}

// prepareSealedPeriods starts a cluster of one shard, and returns with the vault stopped. Each period with an odd
// index is meant for one of segmentDamages, and the last one is the tail of the history. No store has the first
// entry of any period.
func prepareSealedPeriods(t *testing.T) (*restoreCluster, []sealedPeriod) {
	c := startRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: buildShortLogOverrides()})
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	periods := make([]sealedPeriod, 2*len(segmentDamages))
	var lastSequence uint64
	var knownPaths []string
	for index := range periods {
		period := &periods[index]
		c.startVaultNodes(c.listVaultNodes()...)
		period.document = fmt.Sprint("period ", index)
		period.write = c.writeVersion(period.document)
		if index == len(periods)-1 {
			c.truncateLogs()
		}
		c.waitForCompleteHistory(period.write.CommitTime)
		period.firstSequence, period.lastSequence = lastSequence+1, c.stopVaultAtOneSequence()
		lastSequence, period.segmentPaths = period.lastSequence, map[string][]string{}
		for _, node := range c.ListNodes(devcluster.RoleVault) {
			paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "objects", "shard-0000", "segments", "*", "*"))
			require.NoError(t, err)
			period.segmentPaths[node.Name] = slices.DeleteFunc(paths, func(path string) bool { return slices.Contains(knownPaths, path) })
			require.NotEmpty(t, period.segmentPaths[node.Name])
			knownPaths = append(knownPaths, period.segmentPaths[node.Name]...)
		}
	}
	return c, periods
}

// stopVaultAtOneSequence cuts the vault off until its copies have the same last entry, and stops it, which seals
// the open segments. It returns that entry's sequence.
func (c *restoreCluster) stopVaultAtOneSequence() (sequence uint64) {
	require.NoError(c.t, c.Isolate("vault"))
	c.waitUntil(func() error {
		require.NoError(c.t, c.StopNodes(c.listVaultNodes()...))
		var heads []uint64
		for _, name := range c.listVaultNodes() {
			heads = append(heads, c.verifyOffline(exitSuccess, name).Heads[0].Sequence)
		}
		if sequence = slices.Max(heads); sequence == slices.Min(heads) {
			return nil
		}
		c.startVaultNodes(c.listVaultNodes()...)
		c.waitForCopies(func(status copyReport) error {
			return checkCount("archived_sequence", int(min(status.Shards[0].ArchivedSequence, sequence)), int(sequence))
		})
		return fmt.Errorf("heads=%v, expected equal ones", heads)
	})
	require.NoError(c.t, c.Heal())
	return sequence
}

func (c *restoreCluster) verifyOffline(expectedExitCode int, name string) copyReport {
	c.t.Helper()
	return c.runVaultCommand(expectedExitCode, "verify", "--offline", "--config", setup.Directory(c.Directory()).NodeConfigFile(name))[0]
}

// damageCopy applies each of segmentDamages to its period, and requires that exactly the damaged segments are
// detected, offline and by the node. It leaves the node running.
func (c *restoreCluster) damageCopy(name string, periods []sealedPeriod) {
	var expectedNames []string
	objectsPrefix := filepath.Join(c.getNode(name).DataDirectory, "objects") + "/"
	for index, damage := range slices.Backward(segmentDamages) {
		period := periods[2*index+1]
		for _, path := range slices.Backward(period.segmentPaths[name]) {
			damage(c.t, path)
			if expectedNames = append(expectedNames, strings.TrimPrefix(path, objectsPrefix)); len(expectedNames) == 1 {
				gaps := c.verifyOffline(exitFailure, name).Gaps
				require.Len(c.t, gaps, 1, "node=%s", name)
				require.Equal(c.t, period.lastSequence, gaps[0].LastSequence, "node=%s", name)
			}
		}
	}
	requireDamage := func(expectedNames []string, report copyReport) {
		var actualNames []string
		for _, damage := range report.Damage {
			actualNames = append(actualNames, damage.Object)
		}
		require.ElementsMatch(c.t, expectedNames, actualNames, "node=%s", name)
	}
	requireDamage(expectedNames, c.verifyOffline(exitFailure, name))
	c.startVaultNodes(name)
	// A node reads its newest segment when it starts. A verification lists that one only until the stores have refilled it.
	log, err := os.ReadFile(c.getNode(name).LogFile)
	require.NoError(c.t, err)
	require.Contains(c.t, string(log), `msg="damaged object" shard=0 object=`+expectedNames[0])
	report := c.runVaultCommand(exitFailure, "verify", "--copy", c.getNode(name).Zone)[0]
	if len(report.Damage) < len(expectedNames) {
		expectedNames = expectedNames[1:]
	}
	requireDamage(expectedNames, report)
}

func TestDamageOfOneCopyIsRepairedFromTheOthers(t *testing.T) {
	c, periods := prepareSealedPeriods(t)
	c.damageCopy("vault-a", periods)
	c.startVaultNodes("vault-b", "vault-c")
	c.waitForCompleteHistory(c.writeVersion("latest").CommitTime)
	c.runVaultCommand(exitSuccess, "verify")

	require.NoError(t, c.KillNodes("vault-b", "vault-c"))
	for index := range segmentDamages {
		period := periods[2*index+1]
		c.requireRestoredVersion(period.write.CommitTime, period.document)
	}
}

func TestDamageOfEveryCopyIsAnExactGap(t *testing.T) {
	c, periods := prepareSealedPeriods(t)
	// Each node records all of its damage alone. Otherwise another copy's index could supply the end of a period, and
	// the correct gap would depend on timing.
	require.NoError(t, c.Isolate("vault"))
	for _, name := range c.listVaultNodes() {
		c.damageCopy(name, periods)
		require.NoError(t, c.StopNodes(name))
	}
	firstStored := c.findFirstStoredSequence()
	require.NoError(t, c.Heal())
	c.startVaultNodes(c.listVaultNodes()...)
	removed, tail := periods[3], periods[len(periods)-1]
	var expectedRanges [][2]uint64
	for index := range segmentDamages {
		expectedRanges = append(expectedRanges, [2]uint64{periods[2*index+1].firstSequence, periods[2*index+1].lastSequence})
	}
	c.waitForCopies(func(status copyReport) error {
		var actualRanges [][2]uint64
		for _, gap := range status.Gaps {
			// A missing segment may return, and with it the state of the entries that follow it.
			isOpen := gap.FirstSequence >= removed.firstSequence && gap.LastSequence < tail.firstSequence
			if gap.Permanent == isOpen {
				return fmt.Errorf("gap=%+v, expected permanent=%t", gap, !isOpen)
			}
			switch last := len(actualRanges) - 1; {
			case gap.Reason == "image_missing":
			case gap.Reason != "entries_missing":
				return fmt.Errorf("gap=%+v, expected reason=entries_missing or image_missing", gap)
			case last >= 0 && actualRanges[last][1]+1 == gap.FirstSequence:
				actualRanges[last][1] = gap.LastSequence
			default:
				actualRanges = append(actualRanges, [2]uint64{gap.FirstSequence, gap.LastSequence})
			}
		}
		// The stores refill the end of the tail. They may have truncated more of it since firstStored was read.
		if last := len(actualRanges) - 1; last >= 0 {
			lowest, highest := min(firstStored-1, tail.lastSequence), min(c.findFirstStoredSequence()-1, tail.lastSequence)
			expectedRanges[len(expectedRanges)-1][1] = min(max(actualRanges[last][1], lowest), highest)
		}
		if !slices.Equal(actualRanges, expectedRanges) {
			return fmt.Errorf("missing sequences=%v, expected %v", actualRanges, expectedRanges)
		}
		// The entries after a gap apply to no known state, until the copy has taken an image from a store.
		return checkCount("restorable_interval_count", len(status.RestorableIntervals), 2)
	})

	for index := range segmentDamages {
		c.requireRefusedTime(formatTime(periods[2*index+1].write.CommitTime))
	}
	latest := c.writeVersion("latest")
	c.waitForArchive(latest.CommitTime)
	c.requireRestoredVersion(periods[0].write.CommitTime, periods[0].document)
	c.requireRestoredVersion(latest.CommitTime, "latest")
}

// writeForeignObjects takes the names that the node's next manifests would have if they followed from the stored
// ones, and adds a shard that does not exist. It returns the new paths.
func (c *restoreCluster) writeForeignObjects(name string) []string {
	objects := filepath.Join(c.getNode(name).DataDirectory, "objects")
	manifests, err := filepath.Glob(filepath.Join(objects, "shard-0000", "manifests", "*", "*"))
	require.NoError(c.t, err)
	newest := manifests[len(manifests)-1]
	content, err := os.ReadFile(newest)
	require.NoError(c.t, err)
	digits, tag, _ := strings.Cut(filepath.Base(newest), "-")
	number, err := strconv.ParseUint(digits, 16, 64)
	require.NoError(c.t, err)
	paths := []string{filepath.Join(objects, "shard-0099", "manifests", "object")}
	for next := number + 1; next <= number+20; next++ {
		path := filepath.Join(filepath.Dir(newest), fmt.Sprintf("%016x", next))
		paths = append(paths, path, path+"-"+tag)
	}
	for _, path := range paths {
		require.NoError(c.t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
	return paths
}

func TestForeignObjectsRaiseAnAlarmAndStopNothing(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{ShardCount: 1, VaultConfigOverrides: map[string]any{"flush_interval": "50ms"}})
	c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: versionedAccount}).CommitTime)
	var paths []string
	for _, name := range c.listVaultNodes() {
		paths = append(paths, c.writeForeignObjects(name)...)
	}
	c.waitForAlarm("foreign_object", true)
	write := c.writeVersion("sealed")
	c.waitForCompleteHistory(write.CommitTime)

	// A node seals its open segment when it stops, which takes the next manifest.
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	for _, name := range c.listVaultNodes() {
		require.GreaterOrEqual(t, c.verifyOffline(exitSuccess, name).Heads[0].Sequence, write.Revision, "node=%s", name)
	}
	c.startVaultNodes(c.listVaultNodes()...)
	c.waitForAlarm("foreign_object", true)
	c.waitForCompleteHistory(c.writeVersion("latest").CommitTime)
	c.requireRestoredVersion(write.CommitTime, "sealed")

	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	c.waitForAlarm("foreign_object", false)
}
