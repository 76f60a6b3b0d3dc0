package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestSixVotersDemoteAStalledStore(t *testing.T) {
	options := sixVoters
	options.DisableVault = true
	c := startCluster(t, options)
	setSyncDelay := func(delay time.Duration) {
		for _, name := range []string{"c1", "c2"} {
			require.NoError(t, c.SetSyncDelay(c.ctx, name, delay))
		}
	}
	c.waitForVoters(6, survivesTwoStores)
	setSyncDelay(time.Hour)
	c.waitForVoters(5, faultTolerance{StoreCount: 1})
	require.NoError(t, c.KillNodes("a1"))
	c.createAccountWithToken(ledgerAccount)
	setSyncDelay(0)
	c.bootMachines("a1")
	c.waitForVoters(6, survivesTwoStores)
}

func TestFaultToleranceExcludesABrokenLink(t *testing.T) {
	c := startCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.waitForVoters(3, survivesOneStore)
	require.NoError(t, c.CutBothWays("b1", "c1"))
	c.waitForVoters(3, faultTolerance{}, "--endpoint", c.getNode("a1").GRPCAddress)
	require.NoError(t, c.Heal())
	c.waitForVoters(3, survivesOneStore)
}
