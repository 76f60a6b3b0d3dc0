package tests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// applyStall outlasts a test.
const applyStall = time.Hour

func TestLaggingStoreLeavesElectionsToOthers(t *testing.T) {
	const shardCount = 12
	c := startCluster(t, devcluster.Options{ShardCount: shardCount})
	c.pinAllLeaders("a1")
	require.NoError(t, c.SetApplyDelay(c.ctx, "b1", applyStall))
	c.waitForProblem("b1", "the state database is")

	require.NoError(t, c.KillNodes("a1"))
	written := map[uint32]bool{}
	for index := 0; len(written) < shardCount; index++ {
		name := fmt.Sprint("payments/", index)
		c.commitWrite(client.CreateAccount{Name: name})
		written[c.GetShard(name)] = true
	}
	c.waitForNoLeaders("a1", "b1")
	c.waitForProblem("b1", "the state database is")
}

// The leader holds at most 32 MiB of writes that it has not applied.
func TestLeaderThatCannotApplyHandsOver(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.pinLeader(ledgerAccount, "a1")
	require.NoError(t, c.SetApplyDelay(c.ctx, "a1", applyStall))
	for range 80 {
		c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Document: new(generateDocument(512 << 10))})
	}
	c.waitForLeader(ledgerAccount, "b1", "c1")
	c.waitForProblem("a1", "the state database is")

	require.NoError(t, c.SetApplyDelay(c.ctx, "a1", 0))
	c.waitUntilHealthy()
}
