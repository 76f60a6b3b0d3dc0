//go:build integration

package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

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

func TestSeriesOfTokensOfOneAccountCannotFillTheVault(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	for _, name := range c.listVaultNodes() {
		c.mountSmallDisk(name, "336m") // That is 80 MiB above minimum_free_space.
	}
	c.commitWrite(client.CreateAccount{Name: "admins/job", Scopes: []string{"tessaly:write:app/", "tessaly:write:bulk/"}})
	openNewToken := func(prefix string) *client.Client {
		return c.openAdminClient(c.commitWrite(client.IssueToken{Account: "admins/job", Scopes: []string{"tessaly:write:" + prefix}}).Token)
	}
	c.commitWrite(client.CreateAccount{Name: floodedAccount})
	c.waitForCompleteHistory(time.Now())

	// Each token writes 3 MiB in ordinary operations, for which no single principal is refused.
	var err error
	for tokenCount := 0; tokenCount < 25 && err == nil; tokenCount++ {
		writer := openNewToken("bulk/")
		var writes errgroup.Group
		writes.SetLimit(10)
		for range 100 {
			writes.Go(func() error {
				_, err := writer.Write(c.ctx, client.UpdateAccount{Name: floodedAccount, Document: new(generateDocument(30 << 10))})
				return err
			})
		}
		err = writes.Wait()
	}
	require.ErrorContains(t, err, "add space to the vault")

	written, err := openNewToken("app/").Write(c.ctx, client.CreateAccount{Name: versionedAccount})
	require.NoError(t, err, "a token with another scope")
	c.waitForCompleteHistory(written.CommitTime)
}
