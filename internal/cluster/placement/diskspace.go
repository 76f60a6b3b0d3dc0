package placement

import (
	"context"
	"slices"
)

// listGroupsShortOfSpace returns the groups whose reachable stores are no majority without those that are
// low on disk space. Replicas grow alike, so further writes would fill those disks and end the quorum.
func listGroupsShortOfSpace(view *clusterView, isLow func(storeView) bool) []uint32 {
	var groups []uint32
	for group, placed := range view.groups {
		var lowCount, usableCount int
		for _, storeID := range placed.StoreIds {
			if store := view.stores[storeID]; isLow(store) {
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

// spaceShortage lists the groups whose quorum needs a store that is low on space, or out of it.
type spaceShortage struct{ shortGroups, outGroups []uint32 }

func (m *Manager) trackDiskSpace(_ context.Context, view *clusterView) error {
	m.spaceShortage.Store(&spaceShortage{
		shortGroups: listGroupsShortOfSpace(view, func(store storeView) bool { return store.lowOnSpace }),
		outGroups:   listGroupsShortOfSpace(view, func(store storeView) bool { return store.outOfSpace }),
	})
	return nil
}

// GetSpaceShortage is the hook of the same name in store.Options.
func (m *Manager) GetSpaceShortage(group uint32) (isShort, isOut bool) {
	shortage := m.spaceShortage.Load()
	if shortage == nil {
		return false, false
	}
	return slices.Contains(shortage.shortGroups, group), slices.Contains(shortage.outGroups, group)
}
