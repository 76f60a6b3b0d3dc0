package tests

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestClusterIsNotHealthyWithoutAnArchivingVault(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	waitForState := func(expected ...string) {
		c.waitUntil(func() error {
			stdout, _ := c.runner.runText(exitSuccess, "cluster", "status")
			for _, text := range expected {
				if !strings.Contains(stdout, text) {
					return fmt.Errorf("status=%s, expected %q", stdout, text)
				}
			}
			return nil
		})
	}
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))
	waitForState("degraded", "no vault copy has archived")
	c.startVaultNodes(c.listVaultNodes()[0])
	waitForState("healthy")
}

func TestVaultHistoryReadsATokenFromStdin(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	issued := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: issued.TokenID}).CommitTime)
	command := c.vaultRunner.buildCommand("vault", "history", "-")
	command.Stdin = strings.NewReader(issued.Token + "\n")
	stdout, err := command.Output()
	require.NoError(t, err)
	require.Contains(t, string(stdout), ledgerAccount)
	require.Contains(t, string(stdout), "revoke_token")

	_, stderr := c.vaultRunner.runText(exitUsage, "vault", "history", issued.Token)
	require.NotContains(t, stderr, issued.Token)
}
