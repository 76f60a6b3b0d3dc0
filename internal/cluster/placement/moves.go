package placement

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
)

// maxConcurrentMoves bounds the replicas of the cluster that move at one time.
const maxConcurrentMoves = 4

// move replaces one store in the placement of a group.
type move struct {
	group    uint32
	from, to *nodepb.Node
}

// movePlanner plans the moves of one topology version.
type movePlanner struct {
	view          *clusterView
	replaceAfter  time.Duration
	replicaCounts map[uint64]int
	moves         []move
	// capacity is the number of further moves that may start.
	capacity int
}

// outageTracker holds the monotonic time since which each store has failed without becoming stable again.
type outageTracker map[uint64]time.Duration

// observe sets storeView.unstableFor, so that a store is replaced although it answers some probes between its crashes.
func (o outageTracker) observe(view *clusterView, now time.Duration) {
	for storeID, store := range view.stores {
		startTime, isTracked := o[storeID]
		switch {
		case store.stable || !store.hasReport && store.unreachableFor == 0:
			delete(o, storeID)
		case isTracked:
			store.unstableFor = now - startTime
			view.stores[storeID] = store
		case store.unreachableFor > 0:
			o[storeID] = now - store.unreachableFor
		}
	}
}

// planMoves returns the moves to start now: first off stores that are draining or have been unreachable
// for replaceAfter, then toward even replica counts. It moves only groups that have a leader.
func planMoves(view *clusterView, replaceAfter time.Duration) []move {
	planner := &movePlanner{view: view, replaceAfter: replaceAfter, replicaCounts: map[uint64]int{}, capacity: maxConcurrentMoves}
	for _, shard := range view.topology.Shards {
		for _, storeID := range shard.StoreIds {
			planner.replicaCounts[storeID]++
		}
	}
	for group := range view.groups {
		planner.capacity -= planner.countRunningMoves(uint32(group))
	}
	planner.planEvacuations()
	planner.planBalancing()
	return planner.moves
}

// countRunningMoves leaves out a move onto a store that has since failed, which cannot finish.
func (p *movePlanner) countRunningMoves(group uint32) int {
	led, placed := p.view.leaders[group], p.view.groups[group].StoreIds
	joining := subtractIDs(placed, led.GetVoterIds())
	isUnsettled := func(storeID uint64) bool { return p.canReceive(storeID) && !p.view.stores[storeID].hasSettled(group) }
	switch {
	// An unknown leader may be changing, or may have reported before it had this topology.
	case led.GetSettled(), led == nil && !slices.ContainsFunc(placed, isUnsettled):
		return 0
	case len(joining) == 0 || len(led.GetVoterIds()) == 0:
		return 1
	default:
		return len(slices.DeleteFunc(joining, func(storeID uint64) bool { return !p.canReceive(storeID) }))
	}
}

func (p *movePlanner) canReceive(storeID uint64) bool {
	store := p.view.stores[storeID]
	return store.stable && !store.diskStalled
}

func (p *movePlanner) planEvacuations() {
	for group, placed := range p.view.groups {
		if p.view.leaders[uint32(group)] == nil {
			continue
		}
		for _, storeID := range placed.StoreIds {
			store := p.view.stores[storeID]
			isDead := p.replaceAfter > 0 && store.unreachableFor > 0 && max(store.unreachableFor, store.unstableFor) >= p.replaceAfter
			if !isDead && !store.node.GetDraining() {
				continue
			}
			if target := p.selectTarget(uint32(group), storeID); target != nil {
				p.addMove(move{uint32(group), store.node, target})
				break
			}
		}
	}
}

// planBalancing moves a replica only if that narrows the difference between two stores, so it ends.
func (p *movePlanner) planBalancing() {
	if len(p.view.leaders) < len(p.view.groups) {
		return
	}
	for shard, placed := range p.view.topology.Shards {
		group := uint32(shard) + 1
		isMoving := slices.ContainsFunc(p.moves, func(planned move) bool { return planned.group == group })
		if isMoving || !p.view.leaders[group].GetSettled() || !p.areStable(placed.StoreIds) {
			continue
		}
		for _, storeID := range placed.StoreIds {
			if target := p.selectTarget(group, storeID); target != nil && p.replicaCounts[storeID]-p.replicaCounts[target.StoreId] >= 2 {
				p.addMove(move{group, p.view.stores[storeID].node, target})
				break
			}
		}
	}
}

func (p *movePlanner) selectTarget(group uint32, sourceID uint64) *nodepb.Node {
	return selectStore(p.view.topology, subtractIDs(p.view.groups[group].StoreIds, []uint64{sourceID}), p.replicaCounts, func(node *nodepb.Node) bool {
		return node.StoreId != sourceID && p.canReceive(node.StoreId) && p.hasSpaceFor(node.StoreId, group)
	})
}

// addMove needs no capacity to redirect a move that has some, so that moves onto a store cannot block its drain.
func (p *movePlanner) addMove(planned move) {
	voters := p.view.leaders[planned.group].GetVoterIds()
	switch {
	case len(voters) > 0 && !slices.Contains(voters, planned.from.StoreId) && p.canReceive(planned.from.StoreId):
	case p.capacity <= 0:
		return
	default:
		p.capacity--
	}
	p.moves = append(p.moves, planned)
	if planned.group != MetadataGroup {
		p.replicaCounts[planned.from.StoreId]--
		p.replicaCounts[planned.to.StoreId]++
	}
}

func (p *movePlanner) areStable(storeIDs []uint64) bool {
	return !slices.ContainsFunc(storeIDs, func(storeID uint64) bool { return !p.view.stores[storeID].stable })
}

// applyMoves returns a copy of current with the moves in its placement.
func applyMoves(current *nodepb.Topology, moves []move) *nodepb.Topology {
	next := proto.CloneOf(current)
	groups := ListGroups(next)
	for _, planned := range moves {
		replaceStore(groups[planned.group], planned.from.StoreId, planned.to.StoreId)
	}
	return next
}

func replaceStore(placed *nodepb.GroupPlacement, oldID, newID uint64) {
	if index := slices.Index(placed.StoreIds, oldID); index >= 0 {
		placed.StoreIds[index] = newID
	}
}
