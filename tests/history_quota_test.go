package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const floodedAccount = "bulk/flooded"

// overwriteUntilRefused writes documents of 1 MiB to floodedAccount, and returns how many committed.
func (c *testCluster) overwriteUntilRefused(writer *client.Client, expectedMessage string) int {
	c.t.Helper()
	for committedCount := range 100 {
		if _, err := writer.Write(c.ctx, client.UpdateAccount{Name: floodedAccount, Document: new(generateDocument(1 << 20))}); err != nil {
			require.ErrorContains(c.t, err, expectedMessage)
			return committedCount
		}
	}
	require.FailNow(c.t, "the writer was not refused")
	return 0
}

func TestLargeWritesCannotExhaustTheBacklogOfAnAbsentVault(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "32MiB"
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides})
	writer, other := c.openWriter("bulk/", client.IssueToken{}), c.openWriter("app/", client.IssueToken{})
	c.commitWrite(client.CreateAccount{Name: floodedAccount})
	c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: versionedAccount}).CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))

	intact := c.writeVersion("intact")
	c.overwriteUntilRefused(writer, "vault.backlog_budget")
	_, err := writer.Write(c.ctx, client.IssueToken{Account: floodedAccount, Document: generateDocument(18 << 10)})
	require.NoError(t, err, "an ordinary write of the same principal")
	damaged, err := other.Write(c.ctx, client.UpdateAccount{Name: versionedAccount, Document: new(generateDocument(1 << 20))})
	require.NoError(t, err, "a large write of another principal")

	c.startVaultNodes(c.listVaultNodes()...)
	c.waitForCompleteHistory(damaged.CommitTime)
	c.requireRestoredVersion(intact.CommitTime, "intact")
	c.waitUntil(func() error {
		_, err := writer.Write(c.ctx, client.UpdateAccount{Name: floodedAccount, Document: new(generateDocument(1 << 20))})
		return err
	})
}
