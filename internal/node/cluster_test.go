package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/cli"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
	"github.com/tessaly/registry/internal/provision"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	shardCount   = 6
)

// testCluster runs nodes in the test's process, and drives them through the command line as an operator
// does. The first letter of a node's name is its zone.
type testCluster struct {
	t         *testing.T
	root      string
	directory provision.Directory
	// stoppers holds a function that stops each running node.
	stoppers map[string]func()
}

// clusterStatus is the part of `cluster status --json` that the tests read.
type clusterStatus struct {
	Healthy bool
	Nodes   []nodeStatus
	Shards  []struct {
		Leader                      string
		Voters, Learners, Placement []string
	}
}

type nodeStatus struct {
	Name               string
	Reachable, Ready   bool
	Draining           bool
	Problems           []string
	ReplicaCount       int     `json:"replica_count"`
	LeaderCount        int     `json:"leader_count"`
	CPUSeconds         float64 `json:"cpu_seconds"`
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
}

func (s clusterStatus) findNode(name string) nodeStatus {
	for _, node := range s.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nodeStatus{}
}

// isSettled reports whether the cluster is healthy and every shard's voters are its placement.
func (s clusterStatus) isSettled() bool {
	for _, shard := range s.Shards {
		if len(shard.Learners) > 0 || fmt.Sprint(shard.Voters) != fmt.Sprint(shard.Placement) {
			return false
		}
	}
	return s.Healthy
}

// newTestCluster writes the files of a1, b1, c1 and the further nodes, each given as NAME[,KEY=VALUE].
func newTestCluster(t *testing.T, furtherNodes ...string) *testCluster {
	root := t.TempDir()
	c := &testCluster{t: t, root: root, directory: provision.Directory(filepath.Join(root, "cluster")), stoppers: map[string]func(){}}
	t.Cleanup(c.stopAndPrintLogs)
	c.provisionNodes("init", append([]string{"a1", "b1", "c1"}, furtherNodes...)...)
	return c
}

// startTestCluster also starts and bootstraps the nodes.
func startTestCluster(t *testing.T, furtherNodes ...string) *testCluster {
	c := newTestCluster(t, furtherNodes...)
	for _, node := range append([]string{"a1", "b1", "c1"}, furtherNodes...) {
		c.startNode(node[:2])
	}
	c.runSuccessfully("cluster", "bootstrap", "--shards", fmt.Sprint(shardCount))
	c.waitForStatus("a healthy cluster", clusterStatus.isSettled)
	return c
}

func (c *testCluster) provisionNodes(command string, nodes ...string) {
	args := []string{"cluster", command, "--dir", string(c.directory), "--data-root", filepath.Join(c.root, "data"), "--runtime-root", filepath.Join(c.root, "run")}
	if command == "init" {
		args = append(args, "--no-vault")
	}
	for _, node := range nodes {
		args = append(args, "--node", fmt.Sprintf("name=%s,zone=%s,host=127.0.0.1,port=%d", node, node[:1], loopbacktest.ReservePorts(c.t, 3)))
	}
	c.runSuccessfully(args...)
	for _, node := range nodes {
		c.editConfig(node[:2], func(node *config.Node) {
			node.Testing.FaultInjection = true
			node.Raft.SegmentSize, node.Store.BlockCacheSize, node.Store.MemtableSize = config.MiB, 8*config.MiB, config.MiB
		})
	}
}

func (c *testCluster) loadConfig(name string) *config.Node {
	node, err := config.LoadNode(c.directory.NodeConfigFile(name))
	require.NoError(c.t, err)
	return node
}

func (c *testCluster) editConfig(name string, edit func(*config.Node)) {
	node := c.loadConfig(name)
	edit(node)
	require.NoError(c.t, config.Write(c.directory.NodeConfigFile(name), node))
}

func (c *testCluster) startNode(name string) {
	log, err := os.OpenFile(filepath.Join(c.root, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	exitCodes := make(chan int, 1)
	go func() {
		defer log.Close()
		exitCodes <- cli.Run(ctx, []string{"serve", "--config", c.directory.NodeConfigFile(name)}, nil, log, log)
	}()
	c.stoppers[name] = func() {
		cancel()
		if code := <-exitCodes; code != 0 {
			c.t.Errorf("node %s: exit_code=%d, expected 0", name, code)
		}
	}
}

func (c *testCluster) stopNode(name string) {
	c.stoppers[name]()
	delete(c.stoppers, name)
}

func (c *testCluster) stopAndPrintLogs() {
	for name := range c.stoppers {
		c.stopNode(name)
	}
	if c.t.Failed() {
		paths, _ := filepath.Glob(filepath.Join(c.root, "*.log"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			c.t.Logf("%s:\n%s", filepath.Base(path), content[max(0, len(content)-8<<10):])
		}
	}
}

// run runs a command with the operator's profile, unless args select another file.
func (c *testCluster) run(stdin string, args ...string) (exitCode int, stdout, stderr string) {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	var output, errorOutput bytes.Buffer
	for name, value := range map[string]string{"--config": c.directory.ProfileFile(), "--timeout": "1m"} {
		if !slices.Contains(args, name) {
			args = append([]string{name, value}, args...)
		}
	}
	exitCode = cli.Run(ctx, args, strings.NewReader(stdin), &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

func (c *testCluster) runSuccessfully(args ...string) string {
	c.t.Helper()
	exitCode, stdout, stderr := c.run("", args...)
	require.Zero(c.t, exitCode, "%v: %s", args, stderr)
	return stdout
}

func (c *testCluster) requireFailure(expectedCode int, expectedText string, args ...string) {
	c.t.Helper()
	exitCode, _, stderr := c.run("", args...)
	require.Equal(c.t, expectedCode, exitCode, "%v: %s", args, stderr)
	require.Contains(c.t, stderr, expectedText)
}

func (c *testCluster) waitForStatus(description string, isReached func(clusterStatus) bool) clusterStatus {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		var status clusterStatus
		require.NoError(c.t, json.Unmarshal([]byte(c.runSuccessfully("cluster", "status", "--json")), &status))
		if isReached(status) {
			return status
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting for %s:\n%s", description, c.runSuccessfully("cluster", "status"))
		}
	}
}

// issueTokens writes to every shard, most likely, and returns the expected exit code of each token's check.
func (c *testCluster) issueTokens(prefix string) map[string]int {
	expected := map[string]int{}
	for index := range 4 * shardCount {
		account := fmt.Sprint(prefix, "/", index)
		c.runSuccessfully("account", "create", account)
		var issued struct {
			Token   string
			TokenID string `json:"token_id"`
		}
		require.NoError(c.t, json.Unmarshal([]byte(c.runSuccessfully("token", "issue", account, "--json")), &issued))
		if expected[issued.Token] = index % 2; index%2 == 1 {
			c.runSuccessfully("token", "revoke", issued.TokenID)
		}
	}
	return expected
}

// requireChecks compares the first answer for each token. A gateway that is loading or starved may refuse before that.
func (c *testCluster) requireChecks(gateway string, expected map[string]int) {
	c.t.Helper()
	const exitCodeUnavailable = 3
	c.waitForStatus(gateway+" to be ready", func(s clusterStatus) bool { return s.findNode(gateway).Ready })
	arguments := []string{"token", "check", "--endpoint", c.loadConfig(gateway).Listen.GRPCAddress}
	deadline := time.Now().Add(testTimeout)
	for secret, expectedCode := range expected {
		exitCode, _, stderr := c.run(secret, arguments...)
		for exitCode == exitCodeUnavailable && time.Now().Before(deadline) {
			time.Sleep(pollInterval)
			exitCode, _, stderr = c.run(secret, arguments...)
		}
		require.Equal(c.t, expectedCode, exitCode, stderr)
	}
}
