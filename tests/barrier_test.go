package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The survivors' disks stall, so they cannot vote, and the shard has no leader until the test ends the stall.
func TestChecksContinueWithoutALeader(t *testing.T) {
	c := startCluster(t, devcluster.Options{GatewaysPerZone: 1})
	valid := c.createAccountWithToken(ledgerAccount)
	revoked := c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	c.pinLeader(ledgerAccount, "c1")
	c.requireValid(valid.Token)
	survivors := []string{"a1", "b1"}
	for _, name := range survivors {
		require.NoError(t, c.SetSyncDelay(c.ctx, name, time.Hour))
	}
	require.NoError(t, c.KillNodes("c1"))

	for _, gateway := range c.listGateways() {
		if gateway == "c1" {
			continue
		}
		// A gateway reports this only after its lease, and its wait for a leader, have ended.
		c.waitForProblem(gateway, "cannot prove that it is fresh")
		registryClient := c.openGatewayClient(gateway)
		require.True(t, c.checkUntilAnswered(registryClient, valid.Token).Valid)
		require.Equal(t, client.InvalidRevoked, c.checkUntilAnswered(registryClient, revoked.Token).Reason)
	}
	require.Empty(t, c.GetLeaders(c.ctx)[c.GetShard(ledgerAccount)])
}

func TestCrashedGatewayServesWithoutLeasesDuringItsProbation(t *testing.T) {
	c := startCluster(t, devcluster.Options{EnableLeases: true, GatewaysPerZone: 1})
	issued := c.createAccountWithToken(ledgerAccount)
	c.waitForLeases()
	const gateway, crashCount = "gateway-a1", 3
	// The probation doubles with each crash after a readmission.
	for crash := range crashCount {
		require.NoError(t, c.KillNodes(gateway))
		startTime := time.Now()
		c.startNodes(gateway)
		c.pinLeader(ledgerAccount, []string{"a1", "b1", "c1"}[crash])
		require.True(t, c.checkUntilAnswered(c.openGatewayClient(gateway), issued.Token).Valid)
		c.waitForLeasePath(gateway, c.openGRPCChecks(gateway, issued.Token, true)[0])
		require.GreaterOrEqual(t, time.Since(startTime), 3*time.Second<<crash, "crash_count=%d", crash+1)
		c.waitForLeases()
	}
}

func TestOnlyAValidResultNamesItsToken(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	issued := c.createAccountWithToken(ledgerAccount)
	service := tessalyv1.NewCheckServiceClient(c.dialGateway("b1"))
	for scope, expectedID := range map[string]string{"": issued.TokenID, "absent": ""} {
		response, err := callUntilAnswered(c, func() (*tessalyv1.CheckResponse, error) {
			return service.Check(c.ctx, &tessalyv1.CheckRequest{Token: issued.Token, Scope: scope})
		})
		require.NoError(t, err)
		require.Equal(t, expectedID, response.GetTokenId(), "scope=%q", scope)
	}
}
