package tests

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/provision"
)

// setRuntimeDirectory changes a stopped node's runtime_directory, and returns the previous one.
func (c *testCluster) setRuntimeDirectory(name, directory string) (previous string) {
	path := provision.Directory(c.Directory()).NodeConfigFile(name)
	node, err := config.LoadNode(path)
	require.NoError(c.t, err)
	previous, node.RuntimeDirectory = node.RuntimeDirectory, directory
	require.NoError(c.t, config.Write(path, node))
	return previous
}

// waitUntilVerified waits until the named stores have verified their replicas of ledgerAccount's shard.
func (c *testCluster) waitUntilVerified(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.waitUntil(func() error {
			return expectTrue(c.getReplica(name, ledgerAccount).GetVerified(), "node=%s is unverified", name)
		})
	}
}

// requireNoLeader requires that ledgerAccount's shard elects no leader, and that the named nodes refuse to check secret.
func (c *testCluster) requireNoLeader(secret string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.getReplica(name, ledgerAccount)
	}
	calls := map[string]func(context.Context) error{}
	for _, name := range names {
		registryClient := c.openGatewayClient(name)
		calls[name+" check"] = func(ctx context.Context) error {
			_, err := registryClient.Check(ctx, secret)
			return err
		}
	}
	// A store that has just started does not campaign until its probes of a stopped one have failed.
	for start := time.Now(); time.Since(start) < 2*refusalTimeout; time.Sleep(pollInterval) {
		require.Empty(c.t, c.GetLeaders(c.ctx)[c.GetShard(ledgerAccount)], "a leader was elected")
	}
	requireRefusals(c, calls)
}

// revokeWithoutC1 revokes a token on a1 and b1 alone, lets rollBack undo that on the stopped a1, and starts a1 beside c1.
func revokeWithoutC1(c *testCluster, rollBack func()) {
	monitor, token := c.startMonitor(ledgerAccount)
	require.NoError(c.t, c.KillNodes("c1"))
	monitor.revokeToken(token, "b1")
	require.NoError(c.t, c.KillNodes("a1", "b1"))
	rollBack()
	c.startNodes("a1", "c1")
	c.requireNoLeader(token.Token, "a1", "c1")

	c.startNodes("b1")
	monitor.waitForAnswers(c.listGateways()...)
	c.requireInvalid(token.Token, reasonRevoked)
}

// The first host's mark matches the copy, but the store has run on another host since.
func TestMarkOfAnEarlierHostDoesNotVouchForAnOlderDisk(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	require.NoError(t, c.KillNodes("a1"))
	require.NoError(t, c.SaveData("a1"))
	firstHost := c.setRuntimeDirectory("a1", t.TempDir())
	c.startNodes("a1")
	c.waitUntilVerified("a1")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	revokeWithoutC1(c, func() {
		require.NoError(t, c.RestoreData("a1"))
		c.setRuntimeDirectory("a1", firstHost)
	})
}

func TestMarkThatIsRolledBackWithTheDiskIsNoEvidence(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	// The temporary directory may be on tmpfs, unlike the source tree.
	disk, err := os.MkdirTemp(".", ".runtime-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(disk)) })
	runtimeDirectory, err := filepath.Abs(filepath.Join(disk, "current"))
	require.NoError(t, err)
	savedDirectory := filepath.Join(disk, "saved")

	require.NoError(t, c.KillNodes("a1"))
	c.setRuntimeDirectory("a1", runtimeDirectory)
	c.startNodes("a1")
	c.waitUntilVerified("a1")
	require.NoError(t, c.KillNodes("a1"))
	require.NoError(t, c.SaveData("a1"))
	require.NoError(t, os.CopyFS(savedDirectory, os.DirFS(runtimeDirectory)))
	c.startNodes("a1")
	c.waitUntilVerified("a1")
	require.NoError(t, c.WaitUntilReady(c.ctx))
	revokeWithoutC1(c, func() {
		require.NoError(t, c.RestoreData("a1"))
		require.NoError(t, os.RemoveAll(runtimeDirectory))
		require.NoError(t, os.Rename(savedDirectory, runtimeDirectory))
	})
}

func TestProcessRestartWhileAZoneIsDownNeedsNoOperator(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	monitor, token := c.startMonitor(ledgerAccount)
	c.waitUntilVerified("a1", "b1")
	require.NoError(t, c.KillNodes(c.listGateways()...))
	c.startNodes("a1", "b1")
	monitor.waitForAnswers("a1", "b1")
	monitor.revokeToken(token, "a1")

	target, err := filepath.EvalSymlinks(filepath.Join(provision.Directory(c.Directory()).NodeDirectory("c1"), "runtime"))
	require.NoError(t, err)
	require.NoError(t, c.Down())
	require.NoDirExists(t, target)
}

// expectTrue returns an error with the given message unless condition holds.
func expectTrue(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}

// Store b1 returns with an older disk and the matching mark, like a machine that is restored with its memory. No
// verification can notice that, and b1 and c1 replace what a1 has committed.
func TestReplicaWithADivergentHistoryRefuses(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.createAccountWithToken(ledgerAccount)
	c.pinLeader(ledgerAccount, "a1")
	c.waitUntilVerified("b1", "c1")
	require.NoError(t, c.KillNodes("b1"))
	require.NoError(t, c.SaveData("b1"))
	marks, err := filepath.Glob(filepath.Join(provision.Directory(c.Directory()).NodeDirectory("b1"), "runtime", "*.mark"))
	require.NoError(t, err)
	mark, err := os.ReadFile(marks[0])
	require.NoError(t, err)
	c.startNodes("b1")
	c.waitUntilVerified("b1")
	require.NoError(t, c.KillNodes("c1"))
	for range 60 {
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
	}
	lostTerm := c.getReplica("a1", ledgerAccount).GetTerm()
	require.NoError(t, c.KillNodes("a1", "b1"))
	require.NoError(t, c.RestoreData("b1"))
	require.NoError(t, os.WriteFile(marks[0], mark, 0o600))
	c.startNodes("b1", "c1")
	c.commitWrite(client.IssueToken{Account: ledgerAccount})
	// With a higher term than the group's, a1 would win an election instead.
	for index := 0; c.getReplica("b1", ledgerAccount).GetTerm() <= lostTerm; index++ {
		c.pinLeader(ledgerAccount, []string{"b1", "c1"}[index%2])
	}

	c.startNodes("a1")
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, "a1")
		return errors.Join(err, expectTrue(strings.Contains(fmt.Sprint(status.GetProblems()), "shards [0]: the replica's history differs"), "problems=%v", status.GetProblems()))
	})
	require.False(t, c.getReplica("a1", ledgerAccount).GetVerified())
	c.requireValid(c.commitWrite(client.IssueToken{Account: ledgerAccount}).Token)
}
