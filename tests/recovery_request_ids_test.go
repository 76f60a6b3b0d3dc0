package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRequestIDOutlastsTwoRebuilds(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	disableTime, repeatEnable := c.enableAndDisableLedger()
	c.waitForArchive(disableTime)
	// Another copy may still lack the end of the first epoch at the second rebuild, and would report its request IDs as lost.
	require.NoError(t, c.KillNodes("vault-b", "vault-c"))
	for _, name := range []string{"first", "second"} {
		c.waitUntilCopyHas("zone-a", c.commitWrite(client.CreateAccount{Name: name}).CommitTime)
		c.rebuildOneShard()
		require.NoError(t, c.WaitUntilReady(c.ctx))
	}
	repeatEnable()
}
