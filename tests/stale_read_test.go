package tests

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// Commit times stay an hour ahead of the corrected clocks, so they no longer show the age of a replica.
func TestStaleReadIsBoundedAfterTheClocksAreCorrected(t *testing.T) {
	c := startCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	for _, offset := range []time.Duration{time.Hour, 0} {
		require.NoError(t, c.KillNodes(c.listGateways()...))
		for _, name := range c.listGateways() {
			agreedTimeFile := filepath.Join(c.getNode(name).DataDirectory, "agreed-time")
			require.NoError(t, errors.Join(c.ClearRuntimeDirectory(name), os.RemoveAll(agreedTimeFile), c.SetStartClockOffset(name, offset)))
		}
		c.startNodes(c.listGateways()...)
		require.NoError(t, c.WaitUntilReady(c.ctx, c.listGateways()...))
		// An idle shard commits an entry every second.
		firstIndex := c.getReplica("a1", ledgerAccount).GetLastIndex()
		c.waitUntil(func() error {
			return expectTrue(c.getReplica("a1", ledgerAccount).GetAppliedIndex() > firstIndex+1, "the shard has no new entry")
		})
	}
	isolated := c.openGatewayClient("a1")
	_, err := isolated.GetAccount(c.ctx, ledgerAccount, client.AllowStale())
	require.NoError(t, err)

	require.NoError(t, c.Isolate("zone-a"))
	time.Sleep(3 * time.Second)
	ctx, cancel := context.WithTimeout(c.ctx, refusalTimeout)
	defer cancel()
	_, err = isolated.GetAccount(ctx, ledgerAccount, client.AllowStale())
	require.Error(t, err, "the replica is over 2 s old")
}
