package tests

import (
	"errors"
	"os"
	"path/filepath"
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

func (c *testCluster) waitForMetric(name, metric string, expected float64) {
	c.t.Helper()
	c.waitUntil(func() error {
		actual := c.readMetric(name, metric)
		return expectTrue(actual == expected, "node=%s has %s=%v, expected %v", name, metric, actual, expected)
	})
}

// waitUntilAbleToSeal waits until the stores are verified, and have withdrawn the witness limits of any restart.
func (c *testCluster) waitUntilAbleToSeal() {
	c.t.Helper()
	c.waitUntilVerified(c.listGateways()...)
	for _, name := range c.listGateways() {
		c.waitForMetric(name, "tessaly_raft_sent_witness_limits", 0)
	}
}

func TestOrderlyRebootWhileAZoneIsDownNeedsNoOperator(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.waitUntilAbleToSeal()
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
		"zone fails before the witness returns": func(c *testCluster) error {
			require.NoError(c.t, c.KillNodes("b1"))
			c.waitForMetric("c1", "tessaly_raft_received_witness_limits", 1)
			require.NoError(c.t, c.KillNodes("c1"))
			c.startNodes("b1")
			c.waitUntilVerified("b1")
			return c.StopNodes("a1")
		},
		"witness stays down": func(c *testCluster) error {
			return errors.Join(c.KillNodes("b1"), c.StopNodes("a1"), c.KillNodes("c1"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{ShardCount: 1})
			subject := c.createAccountWithToken(ledgerAccount)
			c.waitUntilAbleToSeal()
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

// A backup of a1 has no seal, and c1 had failed, so neither knows that b1 could resume with the sealed disk.
func TestWitnessThatMissedARecoveryConfirmsNoSeal(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitUntilSafeToStopAZone()
	require.NoError(t, errors.Join(c.KillNodes("a1"), c.SaveData("a1")))
	c.startNodes("a1")
	c.waitUntilSafeToStopAZone()
	c.waitUntilAbleToSeal()
	require.NoError(t, errors.Join(c.KillNodes("c1"), c.StopNodes("a1"), c.Isolate("b1"), c.RestoreData("a1")))
	c.startNodes("a1", "c1")
	expectRefusal := func() error {
		output, err := c.liveRunner.buildCommand("--timeout", "1m", "--yes", "--json", "cluster", "trust-disk", "--endpoint", c.getNode("a1").GRPCAddress).CombinedOutput()
		require.NotContains(t, string(output), `"started": true`, "the epoch would acknowledge revocations that b1 and the sealed disk lack")
		return expectTrue(strings.Contains(string(output), "[b1] may hold seals"), "output=%s error=%v, expected a refusal", output, err)
	}
	c.waitUntil(expectRefusal)
	// An orderly stop of the backup is no evidence about the sealed disk.
	require.NoError(t, c.StopNodes("a1"))
	c.startNodes("a1")
	c.waitUntil(expectRefusal)
	require.NoError(t, c.Heal())
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.requireInvalid(subject.Token, reasonRevoked)
}

func TestTrustingDisksAfterACrashDuringAnOutageNeedsNoFlag(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.waitUntilAbleToSeal()
	require.NoError(t, c.KillNodes("c1"))
	c.waitForMetric("b1", "tessaly_raft_received_witness_limits", 1)
	require.NoError(t, errors.Join(c.KillNodes("a1"), c.ClearRuntimeDirectory("a1")))
	c.startNodes("a1")
	c.trustOneShard("--dry-run")
	c.liveRunner.runText(exitSuccess, "--timeout", "1m", "--yes", "cluster", "trust-disk")
	c.createAccountWithToken(ledgerAccount)
}

func (c *restoreCluster) waitUntilDryRunReportsSeals(args ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		output, err := c.liveRunner.buildCommand(append(args, "--dry-run")...).Output()
		return expectTrue(err == nil && strings.Contains(string(output), "hold seals"), "output=%s error=%v, expected a plan with the refusal", output, err)
	})
}

func TestForcedRecoveryWithoutTheWitnessOfASealNeedsAFlag(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.waitUntilAbleToSeal()
	require.NoError(t, errors.Join(c.KillNodes("c1"), c.StopNodes("a1")))
	c.replaceDisks("b1", "c1")
	c.startNodes("a1")
	c.waitUntilLost(1)
	c.waitUntil(func() error {
		output, err := c.liveRunner.buildCommand("--yes", "recovery", "force").CombinedOutput()
		require.Error(t, err)
		return expectTrue(strings.Contains(string(output), "hold seals"), "output=%s, expected the witness", output)
	})
	c.waitUntilDryRunReportsSeals("recovery", "force")
	c.waitUntil(func() error {
		return c.liveRunner.buildCommand("--yes", "recovery", "force", "--witness-stopped").Run()
	})
	c.createAccountWithToken(ledgerAccount)
}

func TestTrustingDisksWithoutTheWitnessOfASealNeedsAFlag(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.waitUntilAbleToSeal()
	require.NoError(t, errors.Join(c.KillNodes("c1"), c.StopNodes("a1"), c.KillNodes("b1")))
	running := []string{"a1", "c1"}
	c.startNodes(running...)
	c.trustDisks(running, "--dry-run")
	_, stderr := c.liveRunner.runText(exitFailure, "--timeout", "1m", "--yes", "cluster", "trust-disk")
	require.Contains(t, stderr, "the unreachable stores [b1] hold seals")
	c.waitUntilDryRunReportsSeals("cluster", "trust-disk")
	c.trustDisks(running)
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

// With its mark, a1's first machine and b1 would see a restart of two processes while c1 is down, after which they must serve.
func TestTrustingAMovedDiskNeedsItsFormerHostStopped(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitUntilSafeToStopAZone()
	hostFile := filepath.Join(c.getNode("a1").DataDirectory, "host")
	require.FileExists(t, hostFile)
	require.NoError(t, errors.Join(c.KillNodes("a1", "b1"), os.WriteFile(hostFile, []byte("first-machine"), 0o600)))
	require.NoError(t, errors.Join(c.SaveData("a1"), c.ClearRuntimeDirectory("a1")))
	c.startNodes("a1")
	c.waitUntil(func() error {
		output, err := c.liveRunner.buildCommand("--yes", "cluster", "trust-disk", "--witness-stopped").CombinedOutput()
		return expectTrue(err != nil && strings.Contains(string(output), `"a1":"first-machine"`), "output=%s, expected a refusal", output)
	})
	c.trustOneShard("--former-hosts-stopped")
	c.commitWrite(client.RevokeToken{TokenID: subject.TokenID})
	c.waitUntil(func() error {
		host, err := os.ReadFile(hostFile)
		return errors.Join(err, expectTrue(string(host) != "first-machine", "host=%s, expected this machine", host))
	})

	require.NoError(t, errors.Join(c.KillNodes("a1", "c1"), c.RestoreData("a1"), c.ClearRuntimeDirectory("a1")))
	c.startNodes("a1", "b1")
	c.waitUntilListening("a1", "b1")
	c.requireNeverValid("b1", subject.Token)
}
