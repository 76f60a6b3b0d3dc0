package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestUndoingAJobRecreatesTheRulesWhoseNamesAreFree(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	accounts := c.createAccountOnEveryShard()
	createRule := func(name, account string) client.WriteResult {
		result, err := c.operator.CreateFederationRule(c.ctx, buildFixedKeyRule(t, name, account))
		require.NoError(t, err)
		return result
	}
	withoutRules := c.commitWrite(client.UpdateAccount{Name: accounts[0], Disabled: new(false)}).CommitTime
	var ids []string
	for _, name := range []string{"free", "replaced", "taken"} {
		ids = append(ids, createRule(name, accounts[0]).TokenID)
	}
	c.waitForArchive(time.Now())
	job := c.restorePrefix(accounts[0], withoutRules)
	require.Empty(t, c.listRuleIDs())

	createRule("replaced", accounts[0])
	ids[2] = createRule("taken", accounts[1]).TokenID
	c.waitForArchive(time.Now())
	report := c.restorePrefix(accounts[0], job.OpenTime)
	require.Equal(t, ids, c.listRuleIDs())
	require.Equal(t, []keptWrite{{Account: accounts[0], Field: "federation_rule"}}, report.KeptWrites)
}

func TestUndoingAJobReturnsNoRuleWhoseNameWasRevoked(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	account := c.createAccountOnEveryShard()[0]
	createRule := func(name string) string {
		result, err := c.operator.CreateFederationRule(c.ctx, buildFixedKeyRule(t, name, account))
		require.NoError(t, err)
		return result.TokenID
	}
	revokeRule := func(name string) error {
		_, err := c.operator.RevokeFederationRule(c.ctx, name)
		return err
	}
	createRule("revoked-before")
	require.NoError(t, revokeRule("revoked-before"))
	withoutRules := c.commitWrite(client.UpdateAccount{Name: account, Disabled: new(false)}).CommitTime
	names := []string{"revoked-before", "created-again", "only-removed"}
	for _, name := range names {
		createRule(name)
	}
	unrevokedID := createRule("unrevoked")
	c.waitForArchive(time.Now())
	job := c.restorePrefix(account, withoutRules)

	createRule("created-again")
	for _, name := range names {
		require.NoError(t, revokeRule(name), "name=%s", name)
	}
	require.Equal(t, client.ReasonNotFound, client.ReasonOf(revokeRule("never-created")))
	c.waitForArchive(time.Now())
	c.restorePrefix(account, job.OpenTime)
	require.Equal(t, []string{unrevokedID}, c.listRuleIDs())
}
