package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxConcurrentMoves bounds the replicas of the cluster that move at one time.
	maxConcurrentMoves = 4
	// minCrashLoopFailureCount exceeds the restarts of ordinary maintenance.
	minCrashLoopFailureCount = 5
)

// move replaces one store in the placement of a group. Without from it only adds one, and without to it only removes one.
type move struct {
	group    uint32
	from, to *nodepb.Node
}

// movePlanner plans the moves of one topology version.
type movePlanner struct {
	view          *clusterView
	replaceAfter  time.Duration
	votersPerZone int
	// usableIDs lists the stores that are not draining.
	usableIDs []uint64
	// isSlow holds the stores that some leader would not promote.
	isSlow        map[uint64]bool
	replicaCounts map[uint64]int
	moves         []move
	// capacity is the number of further moves that may start.
	capacity int
}

// outage is a series of failures of one store. Its times are monotonic.
type outage struct {
	// startTime is that of the first failure, and unstableTime that of the first one since the store was last stable.
	startTime, unstableTime, lastFailureTime time.Duration
	// failureCount counts the failures that followed a stable period.
	failureCount int
	isUnstable   bool
	// stallTime is set while every report has had a stalled disk since.
	stallTime time.Duration
}

// outageTracker holds the outage of each store, which is zero unless it has failed recently.
type outageTracker map[uint64]outage

// observe sets storeView.unstableFor, stalledFor and isCrashLooping, so that a failed store is replaced although it answers probes.
// An outage ends once the store has been reachable for replaceAfter.
func (o outageTracker) observe(view *clusterView, now, replaceAfter time.Duration) {
	maps.DeleteFunc(o, func(storeID uint64, _ outage) bool { return view.stores[storeID].node == nil })
	for storeID, store := range view.stores {
		current := o[storeID]
		if store.unreachableFor > 0 {
			current.recordFailure(now-store.unreachableFor, now)
		} else if store.stable || !store.hasReport {
			current.isUnstable = false
		}
		if !current.isUnstable && now-current.lastFailureTime >= replaceAfter {
			current = outage{stallTime: current.stallTime}
		}
		if store.diskStalled {
			current.stallTime = cmp.Or(current.stallTime, now)
			store.stalledFor = now - current.stallTime
		} else if store.hasReport {
			current.stallTime = 0
		}
		store.unstableFor = current.lastFailureTime - current.unstableTime
		store.isCrashLooping = current.failureCount >= minCrashLoopFailureCount && current.lastFailureTime-current.startTime >= replaceAfter
		o[storeID], view.stores[storeID] = current, store
	}
}

func (o *outage) recordFailure(failureTime, now time.Duration) {
	if o.failureCount == 0 {
		o.startTime = failureTime
	}
	if !o.isUnstable {
		o.failureCount++
		o.isUnstable, o.unstableTime = true, failureTime
	}
	o.lastFailureTime = now
}

// planMoves returns the moves to start now: first off stores that are draining, in a crash loop or
// unreachable for replaceAfter, then toward the configured number of voters, then toward even replica counts. It moves only
// groups that have a leader.
func planMoves(view *clusterView, replaceAfter time.Duration) []move {
	planner := &movePlanner{
		view: view, replaceAfter: replaceAfter, votersPerZone: GetVotersPerZone(view.topology), usableIDs: listUsableStores(view.topology.Nodes),
		isSlow: map[uint64]bool{}, replicaCounts: map[uint64]int{}, capacity: maxConcurrentMoves,
	}
	for _, shard := range view.topology.Shards {
		for _, storeID := range shard.StoreIds {
			planner.replicaCounts[storeID]++
		}
	}
	for _, led := range view.leaders {
		for _, storeID := range led.SlowLearnerIds {
			planner.isSlow[storeID] = true
		}
	}
	for group := range view.groups {
		planner.capacity -= planner.countRunningMoves(uint32(group))
	}
	planner.planEvacuations()
	planner.planResizes()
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
	return store.stable && !store.diskStalled && !store.lowOnSpace && !p.isSlow[storeID]
}

func (p *movePlanner) isReliable(storeID uint64) bool {
	return p.canReceive(storeID) && !p.view.stores[storeID].isCrashLooping
}

// blocksOtherMove reports whether the store joins the group with a full or stalled disk, while the group lacks a voter or another
// joining store waits for it.
func (p *movePlanner) blocksOtherMove(group uint32, storeID uint64) bool {
	store, placed, voters := p.view.stores[storeID], p.view.groups[group].StoreIds, p.view.leaders[group].GetVoterIds()
	joining := subtractIDs(placed, voters)
	return len(voters) > 0 && (store.lowOnSpace || store.diskStalled) && slices.Contains(joining, storeID) &&
		(len(voters) < len(placed) || slices.ContainsFunc(joining, p.canReceive))
}

// mustLeave reports whether the store is draining, or has been unreachable or had a stalled disk for replaceAfter.
func (p *movePlanner) mustLeave(storeID uint64) bool {
	store := p.view.stores[storeID]
	isDown := store.unreachableFor > 0 && max(store.unreachableFor, store.unstableFor) >= p.replaceAfter
	return store.node.GetDraining() || p.replaceAfter > 0 && (isDown || store.stalledFor >= p.replaceAfter)
}

func (p *movePlanner) isMoving(group uint32) bool {
	return slices.ContainsFunc(p.moves, func(planned move) bool { return planned.group == group })
}

func (p *movePlanner) planEvacuations() {
	for group, placed := range p.view.groups {
		if p.view.leaders[uint32(group)] == nil {
			continue
		}
		for _, storeID := range placed.StoreIds {
			store, mustLeave := p.view.stores[storeID], p.mustLeave(storeID)
			if !mustLeave && !store.isCrashLooping && !p.blocksOtherMove(uint32(group), storeID) {
				continue
			}
			replacements := p.listReplacements(uint32(group), storeID, p.isReliable)
			if len(replacements) == 0 && mustLeave {
				replacements = p.listReplacements(uint32(group), storeID, p.canReceive)
			}
			if len(replacements) > 0 {
				p.addMoves(replacements[0])
				break
			}
		}
	}
}

// planBalancing moves replicas only if that lowers the sum of the squared replica counts, so it ends.
func (p *movePlanner) planBalancing() {
	if len(p.view.leaders) < len(p.view.groups) {
		return
	}
	for shard, placed := range p.view.topology.Shards {
		group := uint32(shard) + 1
		if p.isMoving(group) || !p.view.leaders[group].GetSettled() || !p.areStable(placed.StoreIds) {
			continue
		}
		for _, storeID := range placed.StoreIds {
			replacements := p.listReplacements(group, storeID, p.isReliable)
			if index := slices.IndexFunc(replacements, p.improvesBalance); index >= 0 {
				p.addMoves(replacements[index])
				break
			}
		}
	}
}

func (p *movePlanner) improvesBalance(moves []move) bool {
	difference := 0
	for _, planned := range moves {
		difference += p.replicaCounts[planned.from.StoreId] - p.replicaCounts[planned.to.StoreId]
	}
	return difference > len(moves)
}

// listTargets returns the eligible stores outside the group's placement that have space for it, the least loaded first.
func (p *movePlanner) listTargets(group uint32, isEligible func(storeID uint64) bool) []uint64 {
	targetIDs := slices.DeleteFunc(subtractIDs(p.usableIDs, p.view.groups[group].StoreIds), func(storeID uint64) bool {
		return !isEligible(storeID) || !p.hasSpaceFor(storeID, group)
	})
	slices.SortStableFunc(targetIDs, func(a, b uint64) int { return p.replicaCounts[a] - p.replicaCounts[b] })
	return targetIDs
}

// listReplacements returns the ways to take the source out of the group's placement that the zone rule allows, the smallest first.
// One is the least loaded store that can replace it. The others move all of the group's stores in its zone to another zone,
// because a group with several voters per zone cannot change zones one store at a time.
func (p *movePlanner) listReplacements(group uint32, sourceID uint64, isEligible func(storeID uint64) bool) (replacements [][]move) {
	zones, placed, targetIDs := p.view.zones, p.view.groups[group].StoreIds, p.listTargets(group, isEligible)
	addReplacement := func(sourceIDs, targetIDs []uint64) bool {
		moved := zones.selectVoters(slices.Concat(subtractIDs(placed, sourceIDs), targetIDs), p.votersPerZone)
		if len(moved) < len(placed) || !zones.hasAllZones(moved) {
			return false
		}
		var moves []move
		for index, storeID := range sourceIDs {
			moves = append(moves, move{group, p.view.stores[storeID].node, p.view.stores[targetIDs[index]].node})
		}
		replacements = append(replacements, moves)
		return true
	}
	for _, targetID := range targetIDs {
		if addReplacement([]uint64{sourceID}, []uint64{targetID}) {
			break
		}
	}
	sourceIDs, usedZones := zones.selectZone(placed, zones[sourceID]), zones.countByZone(placed)
	for _, targetID := range targetIDs {
		if zone := zones[targetID]; len(sourceIDs) > 1 && usedZones[zone] == 0 {
			usedZones[zone]++
			if zoneIDs := zones.selectZone(targetIDs, zone); len(zoneIDs) >= len(sourceIDs) {
				addReplacement(sourceIDs, zoneIDs[:len(sourceIDs)])
			}
		}
	}
	return replacements
}

// addMoves adds all of one group's moves or none. It needs no capacity to redirect a move that has some, so that moves onto a
// store cannot block its drain.
func (p *movePlanner) addMoves(moves []move) {
	voters := p.view.leaders[moves[0].group].GetVoterIds()
	newMoves := slices.DeleteFunc(slices.Clone(moves), func(planned move) bool {
		return len(voters) > 0 && !slices.Contains(voters, planned.from.StoreId) && p.canReceive(planned.from.StoreId)
	})
	if len(newMoves) == len(moves) && p.capacity <= 0 {
		return
	}
	p.capacity -= len(newMoves)
	for _, planned := range moves {
		p.recordMove(planned)
	}
}

func (p *movePlanner) recordMove(planned move) {
	p.moves = append(p.moves, planned)
	if planned.group != MetadataGroup {
		p.replicaCounts[planned.from.GetStoreId()]--
		p.replicaCounts[planned.to.GetStoreId()]++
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
		switch placed := groups[planned.group]; {
		case planned.to == nil:
			placed.StoreIds = subtractIDs(placed.StoreIds, []uint64{planned.from.GetStoreId()})
		case planned.from == nil:
			placed.StoreIds = append(placed.StoreIds, planned.to.StoreId)
		default:
			replaceStore(placed, planned.from.StoreId, planned.to.StoreId)
		}
	}
	return next
}

func replaceStore(placed *nodepb.GroupPlacement, oldID, newID uint64) {
	if index := slices.Index(placed.StoreIds, oldID); index >= 0 {
		placed.StoreIds[index] = newID
	}
}
