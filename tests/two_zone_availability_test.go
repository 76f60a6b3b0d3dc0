package tests

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/provision"
)

func TestOrderlyRebootWhileAZoneIsDownNeedsNoOperator(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.waitUntilVerified(c.listGateways()...)
	require.NoError(t, c.KillNodes("c1"))
	subject := c.createAccountWithToken(ledgerAccount)
	for _, name := range []string{"a1", "b1"} {
		require.NoError(t, errors.Join(c.StopNodes(name), c.SaveData(name), c.ClearRuntimeDirectory(name)))
		c.startNodes(name)
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
	}
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})

	// A copy of the sealed disk cannot use that seal again.
	require.NoError(t, errors.Join(c.KillNodes("b1"), c.RestoreData("b1"), c.ClearRuntimeDirectory("b1")))
	c.startNodes("b1")
	c.waitUntil(func() error { return expectTrue(!c.getReplica("a1", ledgerAccount).GetLeading(), "a1 still leads") })
	c.requireNoLeader(subject.Token, "a1", "b1")
	c.startNodes("c1")
	c.requireInvalid(subject.Token, reasonRevoked)
}

// Each case ends with two running stores on current disks. journal/bug-two-zones-do-not-serve.md has, for each, a history with an
// older disk that looks the same to them.
func TestRebootWhileAZoneIsDownNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*testCluster) error{
		"crash":                        func(c *testCluster) error { return errors.Join(c.KillNodes("c1"), c.KillNodes("a1")) },
		"zone fails during the reboot": func(c *testCluster) error { return errors.Join(c.StopNodes("a1"), c.KillNodes("c1")) },
		"zone has just been stopped":   func(c *testCluster) error { return errors.Join(c.StopNodes("c1"), c.StopNodes("a1")) },
		"witness restarts": func(c *testCluster) error {
			return errors.Join(c.KillNodes("c1"), c.StopNodes("a1"), c.KillNodes("b1"))
		},
		"witness stays down": func(c *testCluster) error {
			return errors.Join(c.KillNodes("b1"), c.StopNodes("a1"), c.KillNodes("c1"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{ShardCount: 1})
			c.waitUntilVerified(c.listGateways()...)
			subject := c.createAccountWithToken(ledgerAccount)
			require.NoError(t, interrupt(c))
			if name != "witness stays down" {
				require.NoError(t, c.ClearRuntimeDirectory("a1"))
			}
			c.startNodes("a1", "b1")
			c.getReplica("a1", ledgerAccount)
			c.getReplica("b1", ledgerAccount)

			isAnswered := c.pollForCheckResult("b1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 2*refusalTimeout)
			knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isAnswered, "two running zones refuse checks") })
			c.startNodes("c1")
			c.requireValid(subject.Token)
		})
	}
}

// In about every fourth stop, both close their servers before either has begun to seal.
func TestTwoStoresServeAfterTheyHaveStoppedTogether(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	for range 5 {
		c.waitUntilVerified(c.listGateways()...)
		require.NoError(t, errors.Join(c.StopNodes("a1", "c1"), c.StopNodes("b1")))
		c.startNodes("a1", "c1")
		require.True(t, c.checkUntilAnswered(c.operator, subject.Token).Valid)
		c.startNodes("b1")
	}
}

func TestTwoStoresServeAfterAllHaveStoppedInTurn(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.waitUntilVerified(c.listGateways()...)
	require.NoError(t, errors.Join(c.StopNodes("c1"), c.StopNodes("a1"), c.StopNodes("b1")))
	c.startNodes("a1", "c1")
	c.createAccountWithToken(ledgerAccount)
}

// The operator trusts a backup of a1, which has no seal, and leaves the witness running although the command says to stop it.
func TestWitnessThatMissedARecoveryConfirmsNoSeal(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitUntilSafeToStopAZone()
	require.NoError(t, errors.Join(c.KillNodes("a1"), c.SaveData("a1")))
	c.startNodes("a1")
	c.waitUntilSafeToStopAZone()
	directory, sealed := c.getNode("a1").DataDirectory, t.TempDir()
	require.NoError(t, errors.Join(c.KillNodes("c1"), c.StopNodes("a1"), os.CopyFS(sealed, os.DirFS(directory)), c.Isolate("b1"), c.RestoreData("a1")))
	running := []string{"a1", "c1"}
	c.startNodes(running...)
	c.waitUntil(func() error {
		output, err := c.liveRunner.buildCommand("--timeout", "1m", "--yes", "--json", "cluster", "trust-disk", "--endpoint", c.getNode("a1").GRPCAddress).Output()
		return expectTrue(strings.Contains(string(output), `"started": true`), "output=%s error=%v, expected a new epoch", output, err)
	})
	_, err := c.openGatewayClient("a1").Write(c.ctx, client.RevokeToken{TokenID: subject.TokenID})
	require.NoError(t, err)

	require.NoError(t, errors.Join(c.KillNodes(running...), os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(sealed)), c.ClearRuntimeDirectory("a1"), c.Heal()))
	c.startNodes("a1")
	isValid := c.pollForCheckResult("b1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, 3*refusalTimeout)
	// A call that the partition has delayed can tell b1 of the epoch.
	knownbug.AllowFailure(t, func(t assert.TestingT) { assert.False(t, isValid, "a revoked token is valid") })
}

func TestForcedRecoveryWithoutTheWitnessOfASealNeedsAFlag(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.waitUntilVerified(c.listGateways()...)
	require.NoError(t, errors.Join(c.KillNodes("c1"), c.StopNodes("a1")))
	c.replaceDisks("b1", "c1")
	c.startNodes("a1")
	c.waitUntilLost(1)
	c.waitUntil(func() error {
		output, err := c.liveRunner.buildCommand("--yes", "recovery", "force").CombinedOutput()
		require.Error(t, err)
		return expectTrue(strings.Contains(string(output), "hold seals"), "output=%s, expected the witness", output)
	})
	c.waitUntil(func() error {
		return c.liveRunner.buildCommand("--yes", "recovery", "force", "--witness-stopped").Run()
	})
	c.createAccountWithToken(ledgerAccount)
}

func TestTrustingDisksWithoutTheWitnessOfASealNeedsAFlag(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.waitUntilVerified(c.listGateways()...)
	require.NoError(t, errors.Join(c.KillNodes("c1"), c.StopNodes("a1"), c.KillNodes("b1")))
	running := []string{"a1", "c1"}
	c.startNodes(running...)
	c.trustDisks(running, "--dry-run")
	_, stderr := c.liveRunner.runText(exitFailure, "--timeout", "1m", "--yes", "cluster", "trust-disk")
	require.Contains(t, stderr, "the unreachable stores [b1] hold seals")
	c.trustDisks(running, "--witness-stopped")
	c.createAccountWithToken(ledgerAccount)
}

func TestVoterThatMissedTheBootstrapServesWithOnePeer(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	// Until its restart, c1 answers the others but cannot call them, so it stops before it has verified its new replicas.
	path, node := provision.Directory(c.Directory()).NodeConfigFile("c1"), c.loadNodeConfiguration("c1")
	peers := node.Peers
	node.Peers = map[string]string{"a1": peers["b1"], "b1": peers["a1"]}
	require.NoError(t, config.Write(path, node))
	c.replaceDisks(c.listGateways()...)
	service := tessalyv1.NewClusterServiceClient(c.dialGateway("a1"))
	c.waitUntil(func() error {
		_, err := service.Bootstrap(c.ctx, &tessalyv1.BootstrapRequest{ShardCount: 1})
		return err
	})
	require.NoError(t, c.KillNodes("c1"))
	subject := c.createAccountWithToken(ledgerAccount)
	node.Peers = peers
	require.NoError(t, errors.Join(config.Write(path, node), c.KillNodes("a1")))
	c.startNodes("c1")
	c.getReplica("c1", ledgerAccount)

	c.commitWrite(client.IssueToken{Account: ledgerAccount})
	require.True(t, c.pollForCheckResult("b1", subject.Token, tessalyv1.CheckResult_CHECK_RESULT_VALID, testTimeout))
	c.startNodes("a1")
	c.requireValid(subject.Token)
}
