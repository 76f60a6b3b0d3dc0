package placement

import (
	"context"

	"github.com/tessaly/registry/internal/nodepb"
)

// collectSpaces returns clusterView.spaces.
func (m *Manager) collectSpaces(ctx context.Context, view *clusterView) map[uint64]*nodepb.StoreSpace {
	spaces := map[uint64]*nodepb.StoreSpace{}
	for _, report := range m.probeStores(ctx, &nodepb.ProbeRequest{DescribeSpace: true}, func(storeID uint64) bool { return view.stores[storeID].hasReport }) {
		spaces[report.GetNode().GetStoreId()] = report.GetSpace()
	}
	return spaces
}

// estimateReplicaBytes returns the largest size that a store has reported for the group.
func (v *clusterView) estimateReplicaBytes(group uint32) (size int64) {
	for _, space := range v.spaces {
		size = max(size, space.GetReplicaBytes()[group])
	}
	return size
}

// hasSpaceFor reports whether the store stays above its reserve with a replica of the group, and those that are already moving to it.
func (p *movePlanner) hasSpaceFor(storeID uint64, group uint32) bool {
	space := p.view.spaces[storeID]
	if space == nil {
		return !p.view.stores[storeID].lowOnSpace
	}
	countMissingBytes := func(group uint32) int64 { return p.view.estimateReplicaBytes(group) - space.ReplicaBytes[group] }
	requiredBytes := countMissingBytes(group)
	for _, joined := range p.view.stores[storeID].unsettledGroups {
		requiredBytes += countMissingBytes(joined)
	}
	for _, planned := range p.moves {
		if planned.to.GetStoreId() == storeID {
			requiredBytes += countMissingBytes(planned.group)
		}
	}
	// Without this topology, the store has not listed all groups that are moving to it.
	return p.view.stores[storeID].hasTopology && requiredBytes <= space.SpareBytes
}
