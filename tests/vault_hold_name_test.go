package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The harness also fails a test whose nodes have logged a secret.
func TestHoldNameWithASecretIsRefusedAndNeverLogged(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	issued := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(issued.CommitTime)
	stdout, stderr := c.vaultRunner.runText(exitUsage, "vault", "hold", "add", "theft of "+issued.Token)
	require.Contains(t, stdout+stderr, "contains a token secret")
	require.NotContains(t, stdout+stderr, issued.Token)
	c.vaultRunner.runText(exitSuccess, "--yes", "vault", "hold", "release", issued.Token)
	status, _ := c.vaultRunner.runText(exitSuccess, "vault", "status")
	require.NotContains(t, status, issued.Token)
}
