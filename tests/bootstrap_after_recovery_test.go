package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRecoveryAdmitsANewClusterAfterARecoveryOfTheFormerOne(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.waitForArchive(c.createAccountWithToken(ledgerAccount).CommitTime)
	c.replaceDisks("b1", "c1")
	c.waitUntilLost(1)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.vaultRunner.runRecoveryCommand(exitSuccess, "approve")
	c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	c.waitForArchive(time.Now())

	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	c.replaceDisks(c.listGateways()...)
	c.liveRunner.runText(exitSuccess, "--timeout", "1m", "cluster", "bootstrap", "--shards", "1")
	require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
	subject := c.createAccountWithToken(ledgerAccount)
	c.startNodes(c.listVaultNodes()...)
	c.adoptNewCluster()
	for _, name := range c.listGateways() {
		require.True(t, c.checkUntilAnswered(c.openGatewayClient(name), subject.Token).Valid, "gateway=%s", name)
	}
}
