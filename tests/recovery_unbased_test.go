package tests

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestRebuildKeepsTheEntriesAfterAGapWithoutAnImage(t *testing.T) {
	overrides := buildShortLogOverrides()
	overrides["vault.backlog_budget"] = "1MiB"
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides})
	subject := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(subject.CommitTime)
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
	c.truncateLogs()
	c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Disabled: new(true)})
	c.commitWrite(client.RevokeAccountTokens{Account: ledgerAccount})
	last := c.commitWrite(client.CreateAccount{Name: "last"})

	// An image needs two stores.
	leader := c.waitForLeader(ledgerAccount, c.listGateways()...)
	c.waitUntilAppliedAfter(last.Revision-1, leader, ledgerAccount)
	require.NoError(t, c.KillNodes(subtractNames(c.listGateways(), leader)...))
	c.startNodes(c.listVaultNodes()...)
	c.waitForCopies(func(status copyReport) error {
		return expectTrue(len(status.Shards) == 1 && status.Shards[0].ArchivedSequence >= last.Revision, "shards=%+v, expected sequence=%d", status.Shards, last.Revision)
	})

	c.replaceDisks(c.listGateways()...)
	c.liveRunner.runRecoveryCommand(exitSuccess, "rebuild", "--shards", "1")
	var output []byte
	c.waitUntil(func() (err error) {
		output, err = c.vaultRunner.buildCommand("--yes", "recovery", "approve").CombinedOutput()
		return err
	})
	require.Contains(t, string(output), "only their revocations return")
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")
	require.Less(t, status.MissingSince, last.CommitTime)
	c.acceptLoss(status)
	c.requireInvalid(subject.Token, reasonRevoked)
	account, err := c.operator.GetAccount(c.ctx, ledgerAccount)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, account.Disabled) })
}
