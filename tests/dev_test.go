package tests

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// newStandaloneRunner returns a runner for a test whose commands start their own cluster. Temporary
// clusters are created in the returned directory.
func newStandaloneRunner(t *testing.T) (runner commandRunner, directory string) {
	acquireClusterSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	directory = t.TempDir()
	return commandRunner{t: t, ctx: ctx, environment: []string{"TMPDIR=" + directory}}, directory
}

// readManifestNode reads a node from cluster.json as a script would.
func readManifestNode(t *testing.T, directory, name string) map[string]any {
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	var manifest struct {
		Nodes                   []map[string]any `json:"nodes"`
		CAFile                  string           `json:"ca_file"`
		OperatorCertificateFile string           `json:"operator_certificate_file"`
		OperatorKeyFile         string           `json:"operator_key_file"`
	}
	require.NoError(t, json.Unmarshal(content, &manifest))
	for _, path := range []string{manifest.CAFile, manifest.OperatorCertificateFile, manifest.OperatorKeyFile} {
		require.FileExists(t, path)
	}
	for _, node := range manifest.Nodes {
		if node["name"] == name {
			return node
		}
	}
	require.FailNow(t, "cluster.json lacks a node", "name=%s", name)
	return nil
}

func TestDevCommands(t *testing.T) {
	runner, parent := newStandaloneRunner(t)
	directory := filepath.Join(parent, "a cluster")
	runner = runner.withProfile(filepath.Join(directory, "client.toml"))
	runDev := func(expectedExitCode int, args ...string) commandOutput {
		return runner.runJSON(expectedExitCode, append([]string{"dev", "--dir", directory}, args...)...)
	}
	t.Cleanup(func() {
		cluster, err := devcluster.Open(directory)
		require.NoError(t, err)
		inspectAndDestroy(t, cluster)
	})
	runDev(exitSuccess, "up", "--shards", "3")
	node := readManifestNode(t, directory, "a1")
	require.Subset(t, node, map[string]any{"zone": "zone-a", "roles": []any{"gateway", "store"}})
	require.DirExists(t, node["data_directory"].(string))
	runner.runJSON(exitSuccess, "account", "create", ledgerAccount)
	secret := runner.runJSON(exitSuccess, "token", "issue", ledgerAccount).Token
	checker, checkOnA1 := runner.withStdin(secret), []string{"token", "check", "--endpoint", node["grpc_address"].(string)}

	for _, commands := range [][2][]string{
		{{"kill", "a1"}, {"start", "a1"}}, {{"pause", "a1"}, {"resume", "a1"}}, {{"isolate", "zone-a"}, {"heal"}},
	} {
		runDev(exitSuccess, commands[0]...)
		require.Equal(t, commands[0][0] == "kill", readManifestNode(t, directory, "a1")["pid"] == 0.0)
		// This write is acknowledged only after a1's lease on the token's shard has ended.
		runner.runJSON(exitSuccess, "account", "update", ledgerAccount, "--scope", commands[0][0])
		checker.decodeJSON(new(commandOutput), exitUnavailable, append(checkOnA1, "--timeout", "500ms")...)
		runDev(exitSuccess, commands[1]...)
		require.Eventually(t, func() bool { return checker.buildCommand(checkOnA1...).Run() == nil }, testTimeout, pollInterval)
	}
	runDev(exitSuccess, "cut", "a1", "b1")
	runDev(exitSuccess, "cut", "--one-way", "vault-a", "zone-c")
	runDev(exitUsage, "cut", "a1", "a1")
	cuts, _ := runner.runText(exitSuccess, "dev", "status", "--dir", directory)
	require.True(t, strings.HasSuffix(cuts, "Cut: a1 -> b1\nCut: b1 -> a1\nCut: vault-a -> c1,vault-c\n") && strings.Count(cuts, "Cut:") == 3, cuts)
	runDev(exitSuccess, "heal")
	runDev(exitSuccess, "delay", "zone-b", "5ms")
	runDev(exitSuccess, "delay", "--kind", "fsync", "c1", "5ms")
	status, _ := runner.runText(exitSuccess, "dev", "status", "--dir", directory)
	require.Regexp(t, `b1 +zone-b +gateway,store +running .* 5ms`, status)
	require.Contains(t, runDev(exitUsage, "kill", "z9").Error.Message, "a1")
	require.Contains(t, runDev(exitUsage, "up", "--shards", "4").Error.Message, "shards=4")

	runDev(exitSuccess, "pause", "b1")
	runDev(exitSuccess, "down")
	require.Equal(t, 0.0, readManifestNode(t, directory, "b1")["pid"])
	runDev(exitUsage, "isolate", "zone-a")
	require.Contains(t, runDev(exitUsage, "up", "--set", "lease.duraton=1s").Error.Message, "lease.duraton")
	runDev(exitSuccess, "up", "--set", "lease.duration=1s", "--set", "lease.max_holders=4")
	require.Equal(t, []string{"isolate"}, runner.requireValid(secret).Scopes)
}

func TestDevUpRefusesAForeignDirectory(t *testing.T) {
	runner, _ := newStandaloneRunner(t)
	directory := filepath.Dir(writeTemporaryFile(t, "unrelated"))
	for _, command := range []string{"up", "down"} {
		require.Contains(t, runner.runJSON(exitUsage, "dev", command, "--dir", directory).Error.Message, "cluster.json")
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func requireEmptyDirectory(t *testing.T, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestDemoPassesAndRemovesItsCluster(t *testing.T) {
	runner, directory := newStandaloneRunner(t)
	ctx, cancel := context.WithTimeout(t.Context(), longTestTimeout)
	defer cancel()
	runner.ctx = ctx
	var report struct {
		Passed bool  `json:"passed"`
		Steps  []any `json:"steps"`
	}
	runner.decodeJSON(&report, exitSuccess, "demo")
	require.True(t, report.Passed)
	require.NotEmpty(t, report.Steps)
	requireEmptyDirectory(t, directory)
}

// signalDemo sends signal to the demo once its cluster runs, and returns that cluster after the exit.
func signalDemo(runner commandRunner, directory string, signal syscall.Signal) *devcluster.Cluster {
	t, command := runner.t, runner.buildCommand("demo")
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(stdout); !strings.HasPrefix(lines.Text(), "2. "); {
		require.True(t, lines.Scan(), "the demo ended before its second step")
	}
	directories, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, directories, 1)
	cluster, err := devcluster.Open(directories[0])
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(signal))
	require.Error(t, command.Wait())
	return cluster
}

func TestInterruptedDemoRemovesItsCluster(t *testing.T) {
	runner, directory := newStandaloneRunner(t)
	signalDemo(runner, directory, syscall.SIGINT)
	requireEmptyDirectory(t, directory)
}
