package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRequestIDOutlastsTwoRebuilds(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	_, repeatEnable := c.enableAndDisableLedger()
	for _, name := range []string{"first", "second"} {
		c.waitForArchive(c.commitWrite(client.CreateAccount{Name: name}).CommitTime)
		c.rebuildOneShard()
		require.NoError(t, c.WaitUntilReady(c.ctx))
	}
	repeatEnable()
}
