package placement

import (
	"context"
	"slices"
)

// listGroupsShortOfSpace returns the groups whose reachable stores are no majority without those that are
// low on disk space. Replicas grow alike, so further writes would fill those disks and end the quorum.
func listGroupsShortOfSpace(view *clusterView) []uint32 {
	var groups []uint32
	for group, placed := range view.groups {
		var lowCount, usableCount int
		for _, storeID := range placed.StoreIds {
			if store := view.stores[storeID]; store.lowOnSpace {
				lowCount++
			} else if store.unreachableFor == 0 {
				usableCount++
			}
		}
		if lowCount > 0 && usableCount <= len(placed.StoreIds)/2 {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

func (m *Manager) trackDiskSpace(_ context.Context, view *clusterView) error {
	m.groupsShortOfSpace.Store(new(listGroupsShortOfSpace(view)))
	return nil
}

// IsShortOfSpace reports whether the group's quorum needs a store that is low on disk space. It does not block.
func (m *Manager) IsShortOfSpace(group uint32) bool {
	groups := m.groupsShortOfSpace.Load()
	return groups != nil && slices.Contains(*groups, group)
}
