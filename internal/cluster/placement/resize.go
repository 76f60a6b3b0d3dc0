package placement

import (
	"context"
	"maps"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
)

// SetVotersPerZone commits the setting, toward which the controller then resizes the groups.
func (m *Manager) SetVotersPerZone(ctx context.Context, request *tessalyv1.SetVotersPerZoneRequest) (*nodepb.Topology, error) {
	return m.submitRequest(ctx, request, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_SetVotersPerZone{SetVotersPerZone: request}})
}

func setVotersPerZone(next *nodepb.Topology, votersPerZone uint32) error {
	if err := ValidateVotersPerZone(int(votersPerZone)); err != nil {
		return apierror.New(reasonInvalid, "%v", err)
	}
	if err := requireStoresPerZone(next.Nodes, int(votersPerZone)); err != nil {
		return apierror.New(reasonPrecondition, "%v", err)
	}
	if int(votersPerZone) == GetVotersPerZone(next) {
		return nil
	}
	next.VotersPerZone = votersPerZone
	return nil
}

// checkDrain refuses a drain that would cost a group more than the drained voter. Only the zone rule takes further ones.
func checkDrain(current, next *nodepb.Topology) error {
	votersPerZone := GetVotersPerZone(next)
	if remainingCount := CountPossibleVoters(next.Nodes, votersPerZone); remainingCount >= GroupZoneCount &&
		remainingCount < CountPossibleVoters(current.Nodes, votersPerZone)-1 {
		return apierror.New(reasonPrecondition, "the drain would leave store_counts=%v, of which two zones are no majority at voters_per_zone=%d: "+
			"add a store first, or run 'tessaly cluster set-voters-per-zone' with a lower value",
			mapZones(next.Nodes).countByZone(listUsableStores(next.Nodes)), votersPerZone)
	}
	return nil
}

// planResizes makes the changes of a placement that replacing one store cannot: to another number of voters, or from one zone
// with several voters to another.
func (p *movePlanner) planResizes() {
	for index, placed := range p.view.groups {
		group := uint32(index)
		if p.view.leaders[group] == nil || p.isMoving(group) || p.capacity <= 0 {
			continue
		}
		resized := p.resizePlacement(group)
		for _, storeID := range subtractIDs(placed.StoreIds, resized) {
			p.recordMove(move{group: group, from: p.view.stores[storeID].node})
		}
		for _, storeID := range subtractIDs(resized, placed.StoreIds) {
			p.recordMove(move{group: group, to: p.view.stores[storeID].node})
			p.capacity--
		}
	}
}

// resizePlacement returns the stores that the group should have next.
func (p *movePlanner) resizePlacement(group uint32) []uint64 {
	zones, placed := p.view.zones, p.view.groups[group].StoreIds
	ranked := slices.SortedStableFunc(slices.Values(placed), func(a, b uint64) int { return p.replicaCounts[a] - p.replicaCounts[b] })
	ranked = moveToFront(ranked, func(storeID uint64) bool { return slices.Contains(p.view.leaders[group].VoterIds, storeID) })
	ranked = moveToFront(ranked, func(storeID uint64) bool { return p.isReliable(storeID) && !p.mustLeave(storeID) })
	if lowered := zones.selectVoters(ranked, p.votersPerZone); len(lowered) < len(placed) && zones.hasAllZones(lowered) {
		return lowered
	}
	retained := slices.DeleteFunc(slices.Clone(ranked), p.mustLeave)
	if len(retained) == GroupZoneCount*p.votersPerZone {
		return placed
	}
	if grown := p.findLargestPlacement(group, retained); len(grown) > len(retained) && zones.hasAllZones(grown) {
		return grown
	}
	// A drain waits for a spare store that is unfit for now, but not in a zone that has none.
	spareCounts := zones.countByZone(slices.DeleteFunc(subtractIDs(p.usableIDs, placed), p.mustLeave))
	for _, storeID := range placed {
		if p.view.stores[storeID].node.GetDraining() && spareCounts[zones[storeID]] == 0 {
			if reduced := zones.selectVoters(subtractIDs(ranked, []uint64{storeID}), p.votersPerZone); zones.hasAllZones(reduced) &&
				len(reduced) == len(placed)-1 {
				return reduced
			}
		}
	}
	return placed
}

// findLargestPlacement adds reliable stores to the staying ones. It gives up one of the group's zones only if another holds more.
func (p *movePlanner) findLargestPlacement(group uint32, retained []uint64) []uint64 {
	zones, spareIDs := p.view.zones, p.listTargets(group, p.isReliable)
	largest := zones.fillPlacement(retained, spareIDs, p.votersPerZone, p.replicaCounts)
	for _, zone := range slices.Sorted(maps.Keys(zones.countByZone(retained))) {
		isInZone := func(storeID uint64) bool { return zones[storeID] == zone }
		keptIDs, otherIDs := slices.DeleteFunc(slices.Clone(retained), isInZone), slices.DeleteFunc(slices.Clone(spareIDs), isInZone)
		if moved := zones.fillPlacement(keptIDs, otherIDs, p.votersPerZone, p.replicaCounts); len(moved) > len(largest) && zones.hasAllZones(moved) {
			largest = moved
		}
	}
	return largest
}
