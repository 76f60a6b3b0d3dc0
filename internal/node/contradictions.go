package node

import (
	"fmt"
	"slices"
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
		problems = append(problems, n.listColdStartProblems(minReportedWaitAge)...)
	}
	if err := n.recovery.CheckMerged(); err != nil {
		problems = append(problems, fmt.Sprintf("a shard may lack the revocations of an abandoned replica: %v", err))
	}
	return problems
}
