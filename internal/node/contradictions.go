package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/cluster/placement"
)

// isTopologyRecent is peers.Monitor.IsTopologyRecent, except that a store which has just started, and does not reach every
// other, first gives the vault a moment to report an epoch that only the unreachable stores have.
func (n *node) isTopologyRecent() bool {
	return n.monitor.IsTopologyRecent() && (n.store == nil || n.store.HasAwaitedVault(n.reachesEveryStore))
}

func (n *node) reachesEveryStore() bool {
	peers := n.monitor.Peers()
	for _, member := range n.topology.Get().GetNodes() {
		if member.StoreId != 0 && peers[member.Name].Report == nil {
			return false
		}
	}
	return true
}

// checkReplicaRedundant is a method of the node, because the recovery manager is created after the placement's.
func (n *node) checkReplicaRedundant(ctx context.Context, group uint32, storeIDs []uint64) error {
	return n.recovery.CheckReplicaRedundant(ctx, group, storeIDs)
}

// listKeptReplicaProblems names the diverged replicas that classifyReplicas leaves out, because they have moved.
func (n *node) listKeptReplicaProblems() []string {
	var groups []int
	for group, placed := range placement.ListGroups(n.topology.Get()) {
		if replica := n.host.Replica(uint32(group)); replica != nil && !slices.Contains(placed.GetStoreIds(), n.self.StoreId) && replica.Status().Diverged {
			groups = append(groups, group)
		}
	}
	return n.listReplicaProblems(unhealthyGroups{diverged: groups})
}

// listHistoryProblems names the shards that wait after a cold start or are contradicted, and the abandoned replicas that are not merged.
func (n *node) listHistoryProblems() (problems []string) {
	var shards []uint32
	var observers []string
	for shard := range n.topology.Get().GetShardCount() {
		for _, contradiction := range n.topology.ListContradictions(shard) {
			shards, observers = append(shards, shard), append(observers, contradiction.GetWitness())
		}
	}
	if slices.Sort(observers); len(shards) > 0 {
		problems = append(problems, fmt.Sprintf("shards %v: checks are refused, because %v know of committed writes that the stores lack; see 'Contradicted history' in the runbook",
			slices.Compact(shards), slices.Compact(observers)))
	}
	if n.store != nil {
		problems = slices.Concat(problems, n.listColdStartProblems(minReportedWaitAge), n.listKeptReplicaProblems())
	}
	if err := n.recovery.CheckMerged(); err != nil {
		problems = append(problems, fmt.Sprintf("a shard may lack the revocations of an abandoned replica: %v", err))
	}
	return problems
}
