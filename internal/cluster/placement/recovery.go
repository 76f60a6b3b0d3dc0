package placement

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// minVoterCount voters of distinct zones keep every commit in two zones. A group has so few only while it waits for a third.
const minVoterCount = 2

// Recovery describes the groups to re-form.
type Recovery struct {
	// Epoch exceeds every topology version, Raft term and Raft index so far.
	Epoch uint64
	// Reachable holds the running nodes' descriptions of themselves. Each becomes or stays a member.
	Reachable []*nodepb.Node
	// Groups holds the lost shards by group.
	Groups map[uint32]LostGroup
	// KeepsPlacement leaves unreachable stores in the placement. They are no voters of the epoch, and join it when they return.
	KeepsPlacement bool
	StartedBy      string
	// VotersPerZone is the setting of a rebuilt cluster. Zero selects the default for its nodes.
	VotersPerZone uint32
}

// LostGroup says how a group obtains its first state.
type LostGroup struct {
	// SurvivorID is the store with the newest replica, or zero.
	SurvivorID uint64
	// HolderIDs are the stores with a replica, newest log first. Unless the placement is kept, they are preferred as voters.
	HolderIDs []uint64
	// The remaining fields are those of nodepb.PendingRecovery.
	AwaitsVault, IsTrusted, RequiresNewestLog bool
	ContradictedTime                          int64
	OperatorEpoch                             uint64
}

// listKeptStores returns the survivor, and then the holders that are not draining. Whether a holder's replica stays is decided
// when it joins the epoch, by the hashes of the histories.
func (g LostGroup) listKeptStores(reachable []*nodepb.Node) []uint64 {
	if g.SurvivorID == 0 {
		return nil
	}
	drainingIDs := subtractIDs(g.HolderIDs, listUsableStores(reachable))
	return append([]uint64{g.SurvivorID}, subtractIDs(g.HolderIDs, drainingIDs)...)
}

// NewUnplacedTopology returns the topology of a cluster that has lost every node.
func NewUnplacedTopology(clusterID string, shardCount uint32) *nodepb.Topology {
	unplaced := &nodepb.Topology{ClusterId: clusterID, ShardCount: shardCount, Metadata: new(nodepb.GroupPlacement)}
	for range shardCount {
		unplaced.Shards = append(unplaced.Shards, new(nodepb.GroupPlacement))
	}
	return unplaced
}

// PlanRecovery returns a topology that places the lost groups on reachable stores, in a new epoch. The metadata group
// always gets that epoch too, because it has not committed the result and must not commit a rival to it.
func PlanRecovery(current *nodepb.Topology, recovery Recovery) (*nodepb.Topology, error) {
	next := proto.CloneOf(current)
	next.Version = recovery.Epoch
	reachable, err := admitNodes(next, recovery.listAdmittedNodes(current))
	if err != nil {
		return nil, err
	}
	if err := checkFormatLevel(current, next); err != nil {
		return nil, err
	}
	if err := ValidateLayout(reachable, next.ShardCount); err != nil && !recovery.KeepsPlacement {
		return nil, apierror.New(reasonPrecondition, "among the reachable nodes, %v; start replacements first", err)
	}
	if len(current.Nodes) == 0 {
		if err := setVotersPerZone(next, cmp.Or(recovery.VotersPerZone, selectDefaultVotersPerZone(next))); err != nil {
			return nil, err
		}
	} else if actual := GetVotersPerZone(current); recovery.VotersPerZone != 0 && int(recovery.VotersPerZone) != actual {
		return nil, apierror.New(reasonPrecondition, "the cluster has voters_per_zone=%d, not %d", actual, recovery.VotersPerZone)
	}
	if !recovery.KeepsPlacement {
		next.LostStoreIds = nil
		for _, node := range next.Nodes {
			if node.StoreId != 0 && !slices.Contains(reachable, node) {
				next.LostStoreIds = append(next.LostStoreIds, node.StoreId)
			}
		}
	}
	lostGroups := map[uint32]LostGroup{MetadataGroup: {}}
	maps.Copy(lostGroups, recovery.Groups)
	groups, replicaCounts, seedCounts := ListGroups(next), map[uint64]int{}, map[uint64]int{}
	for group, placed := range groups {
		if _, isLost := lostGroups[uint32(group)]; !isLost {
			for _, storeID := range placed.StoreIds {
				replicaCounts[storeID]++
			}
		}
	}
	for _, group := range slices.Sorted(maps.Keys(lostGroups)) {
		placed, lost := groups[group], lostGroups[group]
		if recovery.KeepsPlacement {
			if placed.BootstrapStoreIds, placed.StoreIds = keepVoters(next, reachable, lost.SurvivorID, placed.StoreIds); len(placed.BootstrapStoreIds) < minVoterCount {
				return nil, apierror.New(reasonPrecondition, "group=%d: the reachable stores are in one zone, expected at least %d", group, minVoterCount)
			}
		} else {
			placed.StoreIds = placeGroup(reachable, GetVotersPerZone(next), lost.listKeptStores(reachable), replicaCounts, seedCounts)
			placed.BootstrapStoreIds = slices.Clone(placed.StoreIds)
		}
		placed.Epoch = recovery.Epoch
		placed.Recovery = &nodepb.PendingRecovery{
			AwaitsVault: lost.AwaitsVault, Trusted: lost.IsTrusted, RequiresNewestLog: lost.RequiresNewestLog, ContradictedTime: lost.ContradictedTime, StartedBy: recovery.StartedBy,
			OperatorEpoch: lost.OperatorEpoch,
		}
	}
	return next, nil
}

// listAdmittedNodes leaves out a former store if the placement is kept, because its replacement is then expected to return. The
// exceptions are a former store that has a group's newest log, and one that is needed as the second voter.
func (r Recovery) listAdmittedNodes(current *nodepb.Topology) []*nodepb.Node {
	omittedIDs := current.FormerStoreIds
	for _, lost := range r.Groups {
		omittedIDs = subtractIDs(omittedIDs, []uint64{lost.SurvivorID})
	}
	admitted := slices.DeleteFunc(slices.Clone(r.Reachable), func(node *nodepb.Node) bool { return slices.Contains(omittedIDs, node.StoreId) })
	zones := map[string]bool{}
	for _, node := range admitted {
		if node.StoreId != 0 {
			zones[node.Zone] = true
		}
	}
	if !r.KeepsPlacement || len(zones) < minVoterCount {
		return r.Reachable
	}
	return admitted
}

// keepVoters returns the survivor, if there is one, and the reachable stores of placedIDs as voters, with other stores
// only if those are too few. The placement also has the other stores of placedIDs.
func keepVoters(current *nodepb.Topology, reachable []*nodepb.Node, survivorID uint64, placedIDs []uint64) (voters, placement []uint64) {
	zones, votersPerZone := mapZones(reachable), GetVotersPerZone(current)
	candidates := append([]uint64{survivorID}, placedIDs...)
	voters = zones.selectVoters(candidates, votersPerZone)
	for _, node := range reachable {
		if len(voters) < minVoterCount {
			candidates = append(candidates, node.StoreId)
			voters = zones.selectVoters(candidates, votersPerZone)
		}
	}
	return voters, mapZones(current.Nodes).selectVoters(slices.Concat(voters, placedIDs), votersPerZone)
}

// admitNodes adds or updates members, and returns them in name order. That includes a former store that answers in the place
// of its replacement, because it may have the newest log.
func admitNodes(next *nodepb.Topology, nodes []*nodepb.Node) (members []*nodepb.Node, err error) {
	for _, node := range nodes {
		next.FormerStoreIds = subtractIDs(next.FormerStoreIds, []uint64{node.StoreId})
		if findNode(next, node.Name) == nil {
			err = addNode(next, node)
		} else {
			err = updateNode(newClusterView(next, nil, 0, 0), next, node)
		}
		if err != nil {
			return nil, err
		}
		members = append(members, findNode(next, node.Name))
	}
	slices.SortFunc(members, compareNames)
	return slices.Compact(members), nil
}

// finishRecoveries returns a topology in which the groups that have committed an entry in their new epoch are no
// longer pending, or nil if there is no such group.
func finishRecoveries(view *clusterView) (next *nodepb.Topology) {
	for group, placed := range view.groups {
		if placed.Recovery != nil && view.leaders[uint32(group)].GetAppliedIndex() > placed.Epoch {
			if next == nil {
				next = proto.CloneOf(view.topology)
			}
			ListGroups(next)[group].Recovery = nil
		}
	}
	return next
}

// pruneLostStores returns a topology in which the stores that have returned or left are no longer lost, or nil if there is none.
func pruneLostStores(view *clusterView) *nodepb.Topology {
	isFound := func(storeID uint64) bool { return view.stores[storeID].hasReport || view.stores[storeID].node == nil }
	if !slices.ContainsFunc(view.topology.LostStoreIds, isFound) {
		return nil
	}
	next := proto.CloneOf(view.topology)
	next.LostStoreIds = slices.DeleteFunc(next.LostStoreIds, isFound)
	return next
}

// WriteMetadataState makes the closed state machine at path continue from applied, with the node's topology.
func WriteMetadataState(path string, applied multiraft.AppliedState) error {
	return (&metadataState{path: path}).recordApplied(applied)
}
