package node_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForcedRecoveryAdmitsNewNodes(t *testing.T) {
	c := startTestCluster(t)
	expected := c.issueTokens("first")
	c.requireFailure(1, "no group is lost", "recovery", "force", "--yes")
	c.stopNode("a1")
	c.requireFailure(1, "no group is lost", "recovery", "force", "--yes")
	// With a1 stopped, a write to every shard proves that c1 has all earlier ones.
	maps.Copy(expected, c.issueTokens("second"))
	c.stopNode("b1")
	c.waitForStatus("no leader", func(s clusterStatus) bool { return s.findNode("c1").LeaderCount == 0 })
	c.requireFailure(1, "start replacements first", "recovery", "force", "--yes")
	c.requireFailure(1, "shard_count=6, not 5", "recovery", "rebuild", "--shards", "5", "--yes")

	c.provisionNodes("prepare-node", "a2", "b2")
	args := []string{"recovery", "force"}
	for _, name := range []string{"a2", "b2"} {
		c.startNode(name)
		args = append(args, "--new-node", name+"="+c.loadConfig(name).Listen.NodeAddress)
	}
	c.requireFailure(2, "unreachable now: a1, b1", args...)
	c.runSuccessfully(append(args, "--yes")...)
	c.requireFailure(1, "nothing changed", "recovery", "accept", "--yes", "--missing-since", time.Now().Format(time.RFC3339Nano))
	require.Contains(t, c.runSuccessfully("recovery", "status"), "quarantined")
	c.runSuccessfully("recovery", "accept", "--yes", "--missing-since", time.Now().Add(-time.Hour).Format(time.RFC3339))
	c.requireChecks("a2", expected)

	// The metadata group commits again, and a store of the abandoned history rejoins through it.
	c.runSuccessfully("cluster", "remove-node", "a1", "--yes")
	c.startNode("b1")
	c.waitForStatus("replicas on b1", func(s clusterStatus) bool { return s.isSettled() && s.findNode("b1").ReplicaCount == shardCount/2 })
	c.requireChecks("b1", expected)
}
