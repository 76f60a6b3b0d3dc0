//go:build integration

package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestWriterCannotFillTheVault(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	for _, name := range c.listVaultNodes() {
		c.mountSmallDisk(name, "336m") // That is 80 MiB above minimum_free_space.
	}
	c.pinLeader(floodedAccount, "a1")
	writer, other := c.openWriter("bulk/", client.IssueToken{}), c.openWriter("app/", client.IssueToken{})
	revoked := c.createAccountWithToken(floodedAccount)
	c.commitWrite(client.CreateAccount{Name: versionedAccount})
	c.waitForCompleteHistory(time.Now())

	require.Greater(t, c.overwriteUntilRefused(writer, "add space to the vault"), 10)
	c.pinLeader(floodedAccount, "b1")
	require.Less(t, c.overwriteUntilRefused(writer, "add space to the vault"), 20)
	_, err := writer.Write(c.ctx, client.RevokeToken{TokenID: revoked.TokenID})
	require.NoError(t, err)

	intact := c.writeVersion("intact")
	damaged, err := other.Write(c.ctx, client.UpdateAccount{Name: versionedAccount, Document: new(generateDocument(1 << 20))})
	require.NoError(t, err)
	c.waitForCompleteHistory(damaged.CommitTime)
	c.requireRestoredVersion(intact.CommitTime, "intact")
}
