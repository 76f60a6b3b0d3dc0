package placement

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

const (
	// maxReportDelay is how long after its next probe was due a report still counts. It discards the reports that a
	// process held when it was paused.
	maxReportDelay = 3 * time.Second
	// minReachableDuration keeps leaders and replicas away from a store that restarts repeatedly.
	minReachableDuration = 3 * time.Second
)

// clusterView is what one node knows at one instant. The planning functions are pure functions of it.
type clusterView struct {
	topology *nodepb.Topology
	groups   []*nodepb.GroupPlacement
	stores   map[uint64]storeView
	zones    zoneMap
	// leaders holds, by group, the report of the leader that has applied the most. A group is absent if
	// no reachable store with the same topology version leads it.
	leaders map[uint32]*nodepb.LedGroup
	// backlogs holds ProbeResponse.Backlogs of each store that has answered. It is set only to evaluate a store's removal.
	backlogs map[uint64]map[uint32]*nodepb.ArchiveBacklog
	// spaces holds ProbeResponse.Space by store ID. It is set only to plan moves.
	spaces map[uint64]*nodepb.StoreSpace
}

type storeView struct {
	node *nodepb.Node
	// hasReport means that the store has answered a recent probe.
	hasReport bool
	// stable means reachable for at least minReachableDuration.
	stable         bool
	unreachableFor time.Duration
	acceptsLeaders bool
	lowOnSpace     bool
	outOfSpace     bool
	diskStalled    bool
	// unstableFor is how long the store has failed without becoming stable. It, stalledFor and isCrashLooping are set only to plan moves.
	unstableFor, stalledFor time.Duration
	isCrashLooping          bool
	// leaderCount is the length of ledShardGroups, which excludes the metadata group.
	leaderCount    int
	ledShardGroups []uint32
	// hasTopology means that the store has reported with the view's topology version, to which unsettledGroups refers.
	hasTopology     bool
	unsettledGroups []uint32
}

func newClusterView(current *nodepb.Topology, probed map[string]peers.Peer, now, probeInterval time.Duration) *clusterView {
	view := &clusterView{topology: current, groups: ListGroups(current), stores: map[uint64]storeView{}, leaders: map[uint32]*nodepb.LedGroup{}}
	view.zones = mapZones(current.GetNodes())
	for _, node := range current.GetNodes() {
		if node.StoreId == 0 {
			continue
		}
		store := storeView{node: node}
		peer, found := probed[node.Name]
		switch {
		case !found || now-peer.ProbedAt > probeInterval+maxReportDelay:
		case peer.Report == nil:
			store.unreachableFor = now - peer.Since
		case peer.Report.Node.GetStoreId() == node.StoreId:
			store.hasReport, store.stable = true, now-peer.Since >= minReachableDuration
			store.acceptsLeaders, store.lowOnSpace = peer.Report.AcceptsLeaders, peer.Report.LowOnSpace
			store.outOfSpace, store.diskStalled = peer.Report.OutOfSpace, peer.Report.DiskStalled
			store.hasTopology, store.unsettledGroups = peer.Report.TopologyVersion == current.Version, peer.Report.UnsettledGroups
			store.ledShardGroups = view.addLedGroups(peer.Report)
			store.leaderCount = len(store.ledShardGroups)
		}
		view.stores[node.StoreId] = store
	}
	return view
}

func (v *clusterView) addLedGroups(report *nodepb.ProbeResponse) (shardGroups []uint32) {
	for _, led := range report.LedGroups {
		if led.Group != MetadataGroup {
			shardGroups = append(shardGroups, led.Group)
		}
		if report.TopologyVersion == v.topology.Version && led.AppliedIndex >= v.leaders[led.Group].GetAppliedIndex() {
			v.leaders[led.Group] = led
		}
	}
	return shardGroups
}

// hasSettled reports whether the store, which must be in the group's placement, has durably recorded that it votes and that no
// store outside the placement does.
func (s storeView) hasSettled(group uint32) bool {
	return s.hasTopology && !slices.Contains(s.unsettledGroups, group)
}

// isPlacementDurable reports whether any majority of the group's placement can elect a leader after a power loss, without
// the earlier voters.
func (v *clusterView) isPlacementDurable(group uint32) bool {
	return multiraft.Configuration{Voters: v.groups[group].StoreIds}.HasQuorum(func(storeID uint64) bool { return v.stores[storeID].hasSettled(group) })
}

// hasOnlyPlacedMembers reports whether the group's leader has removed every store outside the placement.
func (v *clusterView) hasOnlyPlacedMembers(group uint32) bool {
	return v.leaders[group] != nil && len(subtractIDs(v.leaders[group].MemberIds, v.groups[group].StoreIds)) == 0
}

// describeLedGroup reports a leader's replica for ProbeResponse.
func describeLedGroup(status multiraft.Status, placed []uint64) *nodepb.LedGroup {
	configuration := status.Configuration
	members := slices.Concat(configuration.Voters, configuration.OutgoingVoters, configuration.Learners)
	slices.Sort(members)
	var laggingIDs, slowLearnerIDs []uint64
	for _, follower := range status.Followers {
		if !follower.CaughtUp {
			laggingIDs = append(laggingIDs, follower.StoreID)
		}
		if follower.IsLearner && follower.IsSlow() {
			slowLearnerIDs = append(slowLearnerIDs, follower.StoreID)
		}
	}
	return &nodepb.LedGroup{
		LaggingIds:     laggingIDs,
		SlowLearnerIds: slowLearnerIDs,
		Group:          status.Group,
		AppliedIndex:   status.AppliedIndex,
		MemberIds:      slices.Compact(members),
		VoterIds:       configuration.Voters,
		Settled:        !configuration.IsJoint() && len(configuration.Learners) == 0 && haveSameIDs(configuration.Voters, placed),
	}
}

func haveSameIDs(a, b []uint64) bool { return len(a) == len(b) && len(subtractIDs(a, b)) == 0 }

// subtractIDs returns the IDs of a that are not in b.
func subtractIDs(a, b []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(a), func(id uint64) bool { return slices.Contains(b, id) })
}

// moveToFront returns the IDs with the preferred ones first, and otherwise in the same order.
func moveToFront(storeIDs []uint64, isPreferred func(storeID uint64) bool) []uint64 {
	others := slices.DeleteFunc(slices.Clone(storeIDs), isPreferred)
	return append(subtractIDs(storeIDs, others), others...)
}
