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
