package tests

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// debtReportDelay exceeds the period in which a store reports all of its debts to the others.
const debtReportDelay = 3 * time.Second

func TestChangeOfLeaderRefillsNoLimit(t *testing.T) {
	const account = "bulk/limited"
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.pinLeader(account, "b1")
	revocation := client.RevokeToken{TokenID: c.createAccountWithToken(account).TokenID}
	update := client.UpdateAccount{Name: account, Document: new(generateDocument(1 << 20))}
	writer := c.openWriter("bulk/", client.IssueToken{RevocationsPerMinute: 1, WriteBytesPerMinute: 16 << 10})
	start := time.Now()
	_, err := writer.WriteBatch(c.ctx, []client.Operation{revocation, update})
	require.NoError(t, err)
	requireRefusals := func() {
		t.Helper()
		_, err := writer.Write(c.ctx, update)
		require.ErrorContains(t, err, "write_bytes_per_minute")
		if _, err := writer.Write(c.ctx, revocation); time.Since(start) < 58*time.Second {
			require.ErrorContains(t, err, "revocations_per_minute")
		}
	}
	requireRefusals()

	time.Sleep(debtReportDelay)
	require.NoError(t, c.KillNodes("b1"))
	c.waitForLeader(account, "a1", "c1")
	requireRefusals()

	c.startNodes("b1")
	c.waitUntilHealthy()
	time.Sleep(debtReportDelay)
	c.pinLeader(account, "b1")
	requireRefusals()
}

func TestRevocationNeedsOnlyItsOwnShard(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodesPerZone: 2})
	require.NoError(t, c.SetBalancingSuspended(c.ctx, true))
	stores := devcluster.ListNames(c.ListNodes(devcluster.RoleStore))
	listVoters := func(name string) []string { return c.getReplica(c.waitForLeader(name, stores...), name).GetVoters() }
	scopes, survivors := []string{"tessaly:revoke"}, listVoters(ledgerAccount)
	adminAccount := "admins/revoker"
	for index := 0; c.GetShard(adminAccount) != c.GetShard(ledgerAccount); index++ {
		adminAccount = fmt.Sprintf("admins/revoker-%d", index)
	}
	c.commitWrite(client.CreateAccount{Name: adminAccount, Scopes: scopes})
	// The principal's name selects the shard whose leader counts its revocations.
	var adminToken client.WriteResult
	var stopped []string
	for len(stopped) < 2 {
		adminToken = c.commitWrite(client.IssueToken{Account: adminAccount, Scopes: scopes, RevocationsPerMinute: 10})
		stopped = slices.DeleteFunc(listVoters("token:"+adminToken.TokenID), func(name string) bool { return slices.Contains(survivors, name) })
	}
	target, admin := c.createAccountWithToken(ledgerAccount), c.openAdminClient(survivors[0], adminToken.Token)
	require.NoError(t, c.KillNodes(stopped...))

	revocation := client.Operation(client.RevokeToken{TokenID: target.TokenID})
	start := time.Now()
	_, err := admin.Write(c.ctx, revocation)
	require.NoError(t, err)
	for revokedCount := 1.0; err == nil; revokedCount++ {
		require.LessOrEqual(t, revokedCount, 10*(1+time.Since(start).Minutes()))
		_, err = admin.Write(c.ctx, revocation)
	}
	require.ErrorContains(t, err, "revocations_per_minute")
}
