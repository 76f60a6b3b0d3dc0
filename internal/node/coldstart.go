package node

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// minReportedWaitAge keeps the cold-start wait of an ordinary restart out of the node's problems.
const minReportedWaitAge = 2 * time.Second

var waitDescriptions = map[store.WaitReason]string{
	store.WaitForVoterEntries:    "the replica has the entries that a running voter has committed",
	store.WaitForArchivedEntries: "the replica has the writes that a vault copy has archived",
	store.WaitForVaultMajority: "a majority of the vault's copies has compared its history with the replica's; " +
		"start them, or run 'tessaly cluster trust-disk --without-vault'",
	store.WaitForRemainingCopies: "the remaining vault copies have had the time to report",
}

// listColdStartProblems says why replicas have been in their cold-start wait for at least minAge.
func (n *node) listColdStartProblems(minAge time.Duration) (problems []string) {
	waits := n.store.ListColdStartWaits(minAge)
	for _, reason := range slices.Sorted(maps.Keys(waits)) {
		problems = append(problems, fmt.Sprintf("shards %v: this store's checks wait until %s; see 'Cold start' in the runbook", waits[reason], waitDescriptions[reason]))
	}
	return problems
}

// getPeerReport is store.Options.GetPeerReport.
func (n *node) getPeerReport(storeID uint64) (*nodepb.ProbeResponse, time.Duration) {
	member, _ := n.topology.NodeByStoreID(storeID)
	if peer := n.monitor.GetPeer(member.GetName()); peer.Report.GetNode().GetStoreId() == storeID {
		return peer.Report, peer.ProbedAt
	}
	return nil, 0
}
