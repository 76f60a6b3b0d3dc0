package tests

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestUnreleasedPrefixRevocationsBlockOnlyTheirOwnChecksWithoutALeader(t *testing.T) {
	const prefixCount, importedSecret = 60, "imported-secret-of-sufficient-length"
	c := startCluster(t, devcluster.Options{EnableLeases: true, ShardCount: 1, GatewaysPerZone: 1, ConfigOverrides: map[string]any{"lease.duration": "1m"}})
	unrelated, covered := c.createAccountWithToken(ledgerAccount), c.createAccountWithToken("retired/1/account")
	_, err := c.operator.ImportTokens(c.ctx, []client.ImportedToken{describeImport(ledgerAccount, importedSecret)}, client.ImportOptions{})
	require.NoError(t, err)
	c.pinLeader(ledgerAccount, "c1")
	c.requireValid(importedSecret)
	// The revocations commit, and their release waits for the lease of a paused gateway.
	c.waitForLeasePath("gateway-a1", c.openGRPCChecks("gateway-a1", unrelated.Token, true)[0])
	require.NoError(t, c.PauseNode("gateway-a1"))
	waitForIndex := func(name string, expected uint64) (index uint64) {
		c.waitUntil(func() error {
			index = c.getReplica(name, ledgerAccount).GetAppliedIndex()
			return expectTrue(index >= expected, "applied_index=%d, expected %d", index, expected)
		})
		return index
	}
	lastIndex, revoker := waitForIndex("c1", 0), c.openGatewayClient("c1")
	ctx, cancel := context.WithCancel(c.ctx)
	var revokers sync.WaitGroup
	defer revokers.Wait()
	defer cancel()
	for index := range prefixCount {
		revokers.Go(func() { _, _ = revoker.Write(ctx, client.RevokePrefix{Prefix: fmt.Sprintf("retired/%d/", index)}) })
		lastIndex = waitForIndex("c1", lastIndex+1)
	}
	survivors := []string{"a1", "b1"}
	for _, name := range survivors {
		waitForIndex(name, lastIndex)
	}
	for _, name := range survivors {
		require.NoError(t, c.SetSyncDelay(c.ctx, name, time.Hour))
	}
	require.NoError(t, c.KillNodes("c1"))

	for _, gateway := range survivors {
		c.waitForProblem(gateway, "cannot prove that it is fresh")
		registryClient := c.openClient(func(options *client.Options) {
			options.Endpoints, options.OmitSendTime = []client.Endpoint{{Address: c.getNode(gateway).GRPCAddress}}, true
		})
		require.True(t, c.checkUntilAnswered(registryClient, unrelated.Token).Valid)
		require.True(t, c.checkUntilAnswered(registryClient, importedSecret).Valid)
		_, err := sendCheck(c.ctx, c.dialGateway(gateway), covered.Token)
		require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err), "gateway=%s error=%v", gateway, err)
	}
}
