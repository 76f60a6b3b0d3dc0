package tests

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify"
	"github.com/tessaly/registry/internal/devtools/verify/checker"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

func requireExercised(t *testing.T, report *verify.Report, names ...string) {
	for _, result := range report.Checkers {
		for _, name := range names {
			require.False(t, result.Name == name && result.ObservationCount == 0, "checker=%s observed nothing", name)
		}
	}
}

// addLeaseRuns returns the arguments of each run by its name, with leases and without. The race detector makes a run
// several times as long, so with it only those of raceRunNames get leases.
func addLeaseRuns(runs map[string]string, raceRunNames ...string) map[string]string {
	allRuns := maps.Clone(runs)
	for name, arguments := range runs {
		if !hasRaceDetector() || slices.Contains(raceRunNames, name) {
			allRuns[name+", with leases"] = arguments + " --leases"
		}
	}
	return allRuns
}

// TestSeededFaults is the short fault suite. A slow machine fits fewer episodes into each run. Never change a
// seed or a duration to make it pass.
func TestSeededFaults(t *testing.T) {
	t.Parallel()
	for name, arguments := range addLeaseRuns(map[string]string{
		"processes":      "--seed 1 --duration 20s --faults kill,kill-all,restart,pause,zone-loss,vault-outage",
		"network":        "--seed 2 --duration 20s --faults partition,one-way,partial-partition,delay,clock",
		"disks":          "--seed 3 --duration 20s --faults reboot,empty-disk,older-disk,vault-empty-disk,slow-disk",
		"older majority": "--seed 4 --duration 3s --faults older-majority",
		"replacements":   "--seed 6 --duration 10s --faults wrong-clock-start,replace-disks",
		"membership":     "--seed 5 --duration 10s --faults drain,rejoin,kill,partition --nodes-per-zone 2",
	}, "processes", "network") {
		t.Run(name, func(t *testing.T) { requireVerification(t, arguments) })
	}
}

// TestSeededFaultsThatLoseWrites has the longest runs of the short fault suite.
func TestSeededFaultsThatLoseWrites(t *testing.T) {
	arguments := addLeaseRuns(map[string]string{
		"forced recovery": "--seed 7 --duration 3s --faults force-recovery --gateways-per-zone 1",
		"trusted disk":    "--seed 2 --duration 2s --faults trust-disk --gateways-per-zone 1",
	})
	runLongSubtests(t, slices.Collect(maps.Keys(arguments)), func(t *testing.T, name string) { requireVerification(t, arguments[name]) })
}

// getRecoveryTimeout is longer with the race detector, under which the load saturates the CPUs and a restore takes minutes.
func getRecoveryTimeout() time.Duration {
	if hasRaceDetector() {
		return longTestTimeout
	}
	return verify.DefaultWaitTimeout
}

func requireVerification(t *testing.T, arguments string) {
	acquireClusterSlot(t)
	var report verify.Report
	commandRunner{t: t, ctx: t.Context()}.decodeJSON(&report, exitSuccess,
		append([]string{"verify", "--recovery-timeout", getRecoveryTimeout().String()}, strings.Fields(arguments)...)...)
	require.True(t, report.Passed)
	require.NotEmpty(t, report.FaultCounts)
	requireExercised(t, &report, checker.Durability, checker.Linearizability, checker.Revocation, checker.FalseInvalid,
		checker.VaultCompleteness, checker.VaultImmutability, checker.RestoreResult, checker.Recovery)
}

// TestRollingUpgradeProcedure runs the procedure of `verify --upgrade-from` with one executable on both sides, because a
// clone may lack an older one. `make test-upgrade` starts from the last release.
func TestRollingUpgradeProcedure(t *testing.T) {
	cluster := startVerifiedCluster(t)
	target, err := verify.BuildLocalTarget(cluster)
	require.NoError(t, err)
	recorded, err := verify.Record(t.Context(), verify.Options{
		Target: target, Cluster: cluster, Duration: 4 * time.Second, IsUpgrade: true, Progress: io.Discard,
		FailoverTimeout: testTimeout, WaitTimeout: getRecoveryTimeout(),
	})
	require.NoError(t, err)
	report := verify.BuildReport(recorded)
	require.True(t, report.Passed, "%+v", report.Checkers)
	require.Equal(t, map[string]int{history.UpgradeFault: len(devcluster.Zones)}, report.FaultCounts)
	requireExercised(t, report, checker.Availability)
}

// recordSharedHistories runs two recorders on prefix, requires that their merged history passes, and returns the path of the first.
func recordSharedHistories(t *testing.T, runner commandRunner, configFlags []string, prefix string, duration time.Duration) string {
	paths := []string{filepath.Join(t.TempDir(), "first.jsonl"), filepath.Join(t.TempDir(), "second.jsonl")}
	outputs, errs := make([][]byte, len(paths)), make([]error, len(paths))
	var recorders sync.WaitGroup
	for index, path := range paths {
		command := runner.buildCommand(append([]string{"verify", "--duration", duration.String(), "--prefix", prefix, "--record-only", "--history", path}, configFlags...)...)
		recorders.Go(func() { outputs[index], errs[index] = command.CombinedOutput() })
	}
	recorders.Wait()
	for index, path := range paths {
		require.NoError(t, errs[index], "%s", outputs[index])
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, strings.Contains(string(content), "tsr_"), "the history contains a token")
	}
	var report verify.Report
	runner.decodeJSON(&report, exitSuccess, "verify", "history", paths[0], paths[1], "--clock-error", "1ms")
	requireExercised(t, &report, checker.Linearizability, checker.Revocation, checker.RestoreResult)
	return paths[0]
}

func TestVerifyMergesHistoriesOfAnExistingCluster(t *testing.T) {
	cluster, runner := startVerifiedCluster(t), commandRunner{t: t, ctx: t.Context()}
	configFlags := []string{"--config", cluster.ClientConfigFile(), "--vault-config", cluster.VaultClientConfigFile()}
	// One history alone has reads of the other recorder's writes, which nothing explains. A slow machine needs longer for such a read.
	var path string
	for duration := 4 * time.Second; duration <= 16*time.Second; duration *= 2 {
		path = recordSharedHistories(t, runner, configFlags, "verify/shared-"+duration.String()+"/", duration)
		if runner.buildCommand("verify", "history", path).Run() != nil {
			break
		}
	}
	var report verify.Report
	runner.decodeJSON(&report, exitFailure, "verify", "history", path)
	require.Contains(t, report.ListFailedCheckers(), checker.Linearizability)
}

func TestVerifyRejectsBadArguments(t *testing.T) {
	runner := commandRunner{t: t, ctx: t.Context()}
	otherVersion := writeTemporaryFile(t, `{"version": 2}`)
	for arguments, expected := range map[string]string{
		"--faults kil":                            `fault="kil"`,
		"--faults drain":                          "nodes_per_zone=1",
		"--faults trust-disk --nodes-per-zone 2":  "nodes_per_zone=2",
		"--config absent.toml --upgrade-from old": "need a local cluster",
		"--duration 0s":                           "--duration=0s",
		"--record-only":                           "requires --history",
		"--prefix verify":                         "trailing slash",
		"--config absent.toml --faults all":       "faults come from outside",
		"history a.jsonl b.jsonl":                 "--clock-error",
		"history " + otherVersion:                 "version=2, expected 1",
	} {
		_, stderr := runner.runText(exitUsage, append([]string{"verify"}, strings.Fields(arguments)...)...)
		require.Contains(t, stderr, expected)
	}
}
