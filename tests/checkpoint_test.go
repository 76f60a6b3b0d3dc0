package tests

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	checkpointGateway = "gateway-a1"
	// The messages of a start.
	checkpointLoaded, checkpointDiscarded = "loaded checkpoint", "discarded checkpoint"
)

func buildCheckpointOptions() devcluster.Options {
	return devcluster.Options{DisableVault: true, GatewaysPerZone: 1, ShardCount: 1}
}

func (c *testCluster) locateCheckpoint() string {
	return filepath.Join(c.getNode(checkpointGateway).DataDirectory, "checkpoints", "shard-0")
}

// takeCheckpoint stops the gateway once its index has the token, and returns its checkpoint.
func (c *testCluster) takeCheckpoint(secret string) []byte {
	c.waitUntil(func() error {
		_, err := sendCheck(c.ctx, c.dialGateway(checkpointGateway), secret)
		return err
	})
	require.NoError(c.t, c.StopNodes(checkpointGateway))
	content, err := os.ReadFile(c.locateCheckpoint())
	require.NoError(c.t, err)
	return content
}

// startFromCheckpoint starts the stopped gateway with that file, and requires the message. From the start until it is
// reported as invalid, the secret must never be valid.
func (c *testCluster) startFromCheckpoint(content []byte, expectedMessage, invalidSecret string) {
	require.NoError(c.t, os.MkdirAll(filepath.Dir(c.locateCheckpoint()), 0o700))
	require.NoError(c.t, os.WriteFile(c.locateCheckpoint(), content, 0o600))
	earlierLog, err := os.ReadFile(c.getNode(checkpointGateway).LogFile)
	require.NoError(c.t, err)
	c.startNodes(checkpointGateway)
	connection := c.dialGateway(checkpointGateway)
	c.waitUntil(func() error {
		response, err := sendCheck(c.ctx, connection, invalidSecret)
		require.NotEqual(c.t, tessalyv1.CheckResult_CHECK_RESULT_VALID, response.GetResult())
		return err
	})
	c.waitUntil(func() error {
		log, _ := os.ReadFile(c.getNode(checkpointGateway).LogFile)
		_, err := os.Stat(c.locateCheckpoint())
		return expectTrue(strings.Contains(string(log[len(earlierLog):]), expectedMessage) && os.IsNotExist(err),
			"expected message=%q and no checkpoint", expectedMessage)
	})
}

func TestGatewayCatchesUpFromItsCheckpoint(t *testing.T) {
	runOnBothPaths(t, buildCheckpointOptions(), func(t *testing.T, c *testCluster) {
		revoked, kept := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("kept")
		content := c.takeCheckpoint(kept.Token)
		c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
		later := c.createAccountWithToken("later")
		c.startFromCheckpoint(content, checkpointLoaded, revoked.Token)
		c.requireValid(kept.Token)
		c.requireValid(later.Token)

		// The gateway's disk returns to that checkpoint, after it has reported a further revocation.
		c.commitWrite(client.RevokeAccountTokens{Account: "kept"})
		c.requireInvalid(kept.Token, reasonRevoked)
		require.NoError(t, c.KillNodes(checkpointGateway))
		c.startFromCheckpoint(content, checkpointLoaded, kept.Token)

		require.NoError(t, c.KillNodes(checkpointGateway))
		content[len(content)/2] ^= 1
		c.startFromCheckpoint(content, checkpointDiscarded, kept.Token)
		c.requireValid(later.Token)
	})
}

func TestCheckpointOfAnotherClusterIsDiscarded(t *testing.T) {
	c := startCluster(t, buildCheckpointOptions())
	foreign := c.createAccountWithToken(ledgerAccount)
	content := c.takeCheckpoint(foreign.Token)
	// Every disk is replaced, so the second cluster even has the first one's ID and certificates.
	names := append(devcluster.ListNames(c.ListNodes(devcluster.RoleStore)), "gateway-b1", "gateway-c1")
	require.NoError(t, c.KillNodes(names...))
	for _, name := range append(names, checkpointGateway) {
		require.NoError(t, c.WipeData(name))
		require.NoError(t, c.ClearRuntimeDirectory(name))
	}
	c.startNodes(append(names, checkpointGateway)...)
	c.waitUntil(func() error {
		_, err := tessalyv1.NewClusterServiceClient(c.dialGateway("a1")).Bootstrap(c.ctx, &tessalyv1.BootstrapRequest{ShardCount: 1})
		return err
	})
	require.NoError(t, c.WaitUntilReady(c.ctx))
	own := c.createAccountWithToken(ledgerAccount)
	c.takeCheckpoint(own.Token)
	c.startFromCheckpoint(content, checkpointDiscarded, foreign.Token)
	c.requireValid(own.Token)
}

// The checkpoint is first ahead of the stores' new history, and then has another entry at its sequence.
func TestCheckpointFromBeforeARollbackOfTheStoresIsDiscarded(t *testing.T) {
	c := startIdleRestoreCluster(t, buildCheckpointOptions())
	revoked, kept := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("kept")
	rollBack := c.saveStores()
	const lostWriteCount = 50
	for range lostWriteCount {
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
	}
	content := c.takeCheckpoint(kept.Token)
	require.NoError(t, c.KillNodes("gateway-b1", "gateway-c1"))
	rollBack()
	c.startNodes("gateway-b1", "gateway-c1")
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	c.startFromCheckpoint(content, checkpointDiscarded, revoked.Token)

	for range 4 * lostWriteCount {
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
	}
	require.NoError(t, c.KillNodes(checkpointGateway))
	c.startFromCheckpoint(content, checkpointDiscarded, revoked.Token)
	c.requireValid(kept.Token)
}

// The recovered history continues the checkpoint's, but in another epoch.
func TestCheckpointFromBeforeARecoveryIsDiscarded(t *testing.T) {
	c := startIdleRestoreCluster(t, buildCheckpointOptions())
	revoked, kept := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("kept")
	content := c.takeCheckpoint(kept.Token)
	c.startNodes(checkpointGateway)
	c.stopC1WithEveryWrite()
	c.forceRecoveryFromC1()
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	require.NoError(t, c.KillNodes(checkpointGateway))
	c.startFromCheckpoint(content, checkpointDiscarded, revoked.Token)
	c.requireValid(kept.Token)
}

func TestCheckpointFromBeforeARebuildIsDiscarded(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{GatewaysPerZone: 1, ShardCount: 1})
	revoked, kept := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("kept")
	content := c.takeCheckpoint(kept.Token)
	c.startNodes(checkpointGateway)
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID}).CommitTime)
	c.replaceDisks(devcluster.ListNames(c.ListNodes(devcluster.RoleStore))...)
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.waitUntil(func() error { return c.vaultRunner.buildCommand("--yes", "recovery", "approve").Run() })
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	require.NoError(t, c.KillNodes(checkpointGateway))
	c.startFromCheckpoint(content, checkpointDiscarded, revoked.Token)
	c.requireValid(kept.Token)
}

func TestCheckpointThatIsOlderThanTheLogIsDiscarded(t *testing.T) {
	options := buildCheckpointOptions()
	options.ConfigOverrides = buildShortLogOverrides()
	c := startCluster(t, options)
	revoked := c.createAccountWithToken(ledgerAccount)
	content := c.takeCheckpoint(revoked.Token)
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	stores := devcluster.ListNames(c.ListNodes(devcluster.RoleStore))
	revocationIndex := c.getReplica(c.waitForLeader(ledgerAccount, stores...), ledgerAccount).GetLastIndex()
	for _, name := range stores {
		for c.getReplica(name, ledgerAccount).GetFirstIndex() <= revocationIndex {
			c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Document: new(generateDocument(64 << 10))})
		}
	}
	c.startFromCheckpoint(content, checkpointDiscarded, revoked.Token)
}
