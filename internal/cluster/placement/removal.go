package placement

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
)

// removesStore reports whether the change takes a store out of the topology without a successor.
func removesStore(current *nodepb.Topology, change *nodepb.TopologyChange) bool {
	name := change.GetRemoveNode().GetName()
	if updated := change.GetUpdateNode(); updated != nil && updated.StoreId == 0 {
		name = updated.Name
	}
	return findNode(current, name).GetStoreId() != 0
}

// probeStores sends request to the included stores. The report of one that has not answered is nil.
func (m *Manager) probeStores(ctx context.Context, request *nodepb.ProbeRequest, include func(storeID uint64) bool) []*nodepb.ProbeResponse {
	ctx, cancel := context.WithTimeout(ctx, backlogProbeTimeout)
	defer cancel()
	current := m.options.Topology.Get()
	request.TopologyVersion = current.GetVersion()
	reports := make([]*nodepb.ProbeResponse, len(current.GetNodes()))
	var probes sync.WaitGroup
	for index, node := range current.GetNodes() {
		if node.StoreId == 0 || !include(node.StoreId) {
			continue
		}
		probes.Go(func() {
			if client, err := m.dialMembership(node.Name); err == nil {
				// Any failure makes the store count as down.
				reports[index], _ = client.Probe(ctx, request)
			}
		})
	}
	probes.Wait()
	return reports
}

// collectBacklogs returns clusterView.backlogs.
func (m *Manager) collectBacklogs(ctx context.Context) map[uint64]map[uint32]*nodepb.ArchiveBacklog {
	backlogs := map[uint64]map[uint32]*nodepb.ArchiveBacklog{}
	for _, report := range m.probeStores(ctx, &nodepb.ProbeRequest{DescribeBacklogs: true}, func(uint64) bool { return true }) {
		if report.GetDescribesBacklogs() {
			backlogs[report.Node.GetStoreId()] = report.Backlogs
		}
	}
	return backlogs
}

// ListUnarchivedDrains returns the names of the draining stores whose removal would be refused for the vault's sake.
func (m *Manager) ListUnarchivedDrains(ctx context.Context) (names []string) {
	if !slices.ContainsFunc(m.options.Topology.Get().GetNodes(), (*nodepb.Node).GetDraining) {
		return nil
	}
	backlogs := m.collectBacklogs(ctx)
	view := m.buildView()
	view.backlogs = backlogs
	for _, node := range view.topology.Nodes {
		if node.Draining && requireArchivedLog(view, node) != nil {
			names = append(names, node.Name)
		}
	}
	return names
}

// requireArchivedLog refuses to remove a store that keeps entries for the vault, which reads only from members. A store that
// has not described its backlog may do so if the placement lacks some of them, unless a forced recovery has given it up.
func requireArchivedLog(view *clusterView, node *nodepb.Node) error {
	own, hasAnswered := view.backlogs[node.StoreId]
	var shards []int
	// A running vault archives the last entries within seconds, so the caller retries.
	reason := reasonUnavailable
	for shard := range view.topology.Shards {
		group := uint32(shard) + 1
		isMissing := view.lacksUnarchivedEntries(group)
		if own[group].GetHasEntries() || !hasAnswered && isMissing && !slices.Contains(view.topology.LostStoreIds, node.StoreId) {
			if shards = append(shards, shard); isMissing {
				reason = reasonPrecondition
			}
		}
	}
	switch {
	case len(shards) == 0:
		return nil
	case hasAnswered:
		return apierror.New(reason, "node %q keeps entries of shards=%v that the vault has not archived: wait with 'tessaly cluster drain-node %s'",
			node.Name, shards, node.Name)
	default:
		return apierror.New(reason, "node %q is down, and may have the only entries of shards=%v that the vault has not archived: "+
			"let the vault catch up first", node.Name, shards)
	}
}

// lacksUnarchivedEntries reports whether the vault could not get from its position to the group's newest entry with the
// replicas of the placement that have answered.
func (v *clusterView) lacksUnarchivedEntries(group uint32) bool {
	var backlogs []*nodepb.ArchiveBacklog
	for _, storeID := range v.groups[group].StoreIds {
		if backlog, hasReplica := v.backlogs[storeID][group]; hasReplica {
			backlogs = append(backlogs, backlog)
		}
	}
	slices.SortFunc(backlogs, func(a, b *nodepb.ArchiveBacklog) int { return cmp.Compare(a.GetFirstSequence(), b.GetFirstSequence()) })
	var available, newest uint64
	for _, backlog := range backlogs {
		if newest = max(newest, backlog.GetLastSequence()); !backlog.GetLacksNextEntry() || backlog.GetFirstSequence() <= available+1 {
			available = max(available, backlog.GetLastSequence())
		}
	}
	return available < newest
}
