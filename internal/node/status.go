package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/buildinfo"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
	"github.com/tessaly/registry/internal/transport"
)

// peerStatusTimeout bounds the wait for one node's status. It is below a client's timeout for one attempt.
const peerStatusTimeout = time.Second

type nodeStatusService struct {
	nodepb.UnimplementedNodeStatusServiceServer
	node *node
}

func (s *nodeStatusService) GetNodeStatus(context.Context, *tessalyv1.GetNodeStatusRequest) (*tessalyv1.NodeStatus, error) {
	return s.node.buildNodeStatus(), nil
}

// describeMember returns the part of a status that the topology knows.
func describeMember(member *nodepb.Node) *tessalyv1.NodeStatus {
	described := &tessalyv1.NodeStatus{
		Name: member.Name, Zone: member.Zone, StoreId: member.StoreId, Draining: member.Draining,
		NodeAddress: member.NodeAddress, GrpcAddress: member.GrpcAddress, HttpAddress: member.HttpAddress,
	}
	if member.Gateway {
		described.Roles = append(described.Roles, config.RoleGateway)
	}
	if member.StoreId != 0 {
		described.Roles = append(described.Roles, config.RoleStore)
	}
	return described
}

func (n *node) buildNodeStatus() *tessalyv1.NodeStatus {
	result := describeMember(n.self)
	member, _ := n.topology.NodeByName(n.self.Name)
	result.Draining = member.GetDraining()
	result.Reachable = true
	result.Ready = len(n.listReadinessProblems()) == 0
	result.Problems = n.listProblems()
	result.TopologyVersion = n.topology.Get().GetVersion()
	result.ClockOffsetSeconds = n.monitor.GetMajority().MeasureOffset().Seconds()
	result.Process = n.buildProcessStatus()
	if n.gateway != nil {
		state := n.gateway.Status()
		result.Gateway = &tessalyv1.GatewayStatus{
			Ready: state.Ready, TokenCount: state.TokenCount, AccountCount: state.AccountCount,
			IndexBytes: state.IndexBytes, LeasedShardCount: state.LeasedShardCount,
		}
	}
	if n.store != nil {
		result.Store = n.buildStoreStatus()
	}
	return result
}

// buildProcessStatus leaves the resident size at zero on a system without /proc.
func (n *node) buildProcessStatus() *tessalyv1.ProcessStatus {
	result := &tessalyv1.ProcessStatus{Version: buildinfo.GetVersion(), UptimeSeconds: (n.clock.Monotonic() - n.startTime).Seconds()}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		result.CpuSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	if process, err := procfs.Self(); err == nil {
		if stat, err := process.Stat(); err == nil {
			result.ResidentBytes = uint64(stat.ResidentMemory())
		}
	}
	return result
}

func (n *node) buildStoreStatus() *tessalyv1.StoreStatus {
	host := n.host.Status()
	result := &tessalyv1.StoreStatus{LogBytes: uint64(host.LogBytes), DiskStalled: host.DiskStalled}
	result.UnresponsiveStores = placement.NameStores(n.topology, n.host.ListUnresponsivePeers())
	result.LacksVaultMajority = n.store.LacksVaultMajority()
	shards, isWaiting := n.describeShards(), map[uint32]bool{}
	for _, waiting := range n.store.ListColdStartWaits(0) {
		for _, shard := range waiting {
			isWaiting[store.GetGroup(shard)] = true
		}
	}
	for _, replica := range n.host.Replicas() {
		state := replica.Status()
		if shard, found := shards[state.Group]; found {
			state.AppliedIndex = shard.AppliedIndex
		}
		// During a change of voters, the outgoing ones still count towards a quorum.
		voters := slices.Concat(state.Configuration.Voters, slices.DeleteFunc(slices.Clone(state.Configuration.OutgoingVoters), func(storeID uint64) bool {
			return slices.Contains(state.Configuration.Voters, storeID)
		}))
		result.Replicas = append(result.Replicas, &tessalyv1.ReplicaStatus{
			Group: state.Group, Leading: state.IsLeader, Term: state.Term, Verified: state.HasVerifiedLog(),
			FirstIndex: state.FirstIndex, LastIndex: state.LastIndex, CommitIndex: state.CommitIndex, AppliedIndex: state.AppliedIndex,
			Leader:        placement.NameStore(n.topology, state.LeaderID),
			Voters:        placement.NameStores(n.topology, voters),
			Learners:      placement.NameStores(n.topology, state.Configuration.Learners),
			AwaitedStores: placement.NameStores(n.topology, state.AwaitedStores),
			LaggingStores: placement.NameStores(n.topology, state.ListLaggingFollowers()),

			InColdStartWait: isWaiting[state.Group],
		})
	}
	return result
}

// buildClusterStatus asks every member, or before the bootstrap every configured peer, at once.
func (n *node) buildClusterStatus(ctx context.Context) *tessalyv1.ClusterStatus {
	current := n.topology.Get()
	members := current.GetNodes()
	if current == nil {
		addresses := n.listDialAddresses()
		for _, name := range slices.Sorted(maps.Keys(addresses)) {
			members = append(members, &nodepb.Node{Name: name, NodeAddress: addresses[name]})
		}
	}
	result := &tessalyv1.ClusterStatus{
		ClusterId: n.credentials.Identity().ClusterID, TopologyVersion: current.GetVersion(), Nodes: make([]*tessalyv1.NodeStatus, len(members)),
		ReportedBy: n.self.Name,
	}
	var calls sync.WaitGroup
	var unarchivedDrains []string
	calls.Go(func() { unarchivedDrains = n.placement.ListUnarchivedDrains(ctx) })
	for index, member := range members {
		calls.Go(func() {
			var err error
			if result.Nodes[index], err = n.fetchNodeStatus(ctx, member.Name); err != nil {
				result.Nodes[index] = describeMember(member)
				result.Nodes[index].Problems = []string{"unreachable: " + status.Convert(err).Message()}
			}
			result.Nodes[index].Draining = member.Draining // The node may have an earlier topology.
		})
	}
	calls.Wait()
	for _, described := range result.Nodes {
		if (!described.Reachable || described.GetStore().GetDiskStalled()) && slices.Contains(unarchivedDrains, described.Name) {
			described.MayKeepUnarchivedEntries = true
			described.Problems = append(described.Problems, "it may have the only entries that the vault has not archived")
		}
	}
	if current != nil {
		groups := n.summarizeGroups(placement.ListGroups(current), result.Nodes)
		result.Metadata, result.Shards = groups[placement.MetadataGroup], groups[placement.MetadataGroup+1:]
		result.VotersPerZone, result.FaultTolerance = uint32(placement.GetVotersPerZone(current)), placement.AssessFaultTolerance(result)
		reportLaggingVoters(result.Nodes)
		reportBrokenLinks(result.Nodes, groups)
	}
	return result
}

func (n *node) fetchNodeStatus(ctx context.Context, name string) (*tessalyv1.NodeStatus, error) {
	if name == n.self.Name {
		return n.buildNodeStatus(), nil
	}
	connection, err := n.pool.DialNode(name, transport.LaneControl)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	return nodepb.NewNodeStatusServiceClient(connection).GetNodeStatus(ctx, &tessalyv1.GetNodeStatusRequest{})
}

// reportLaggingVoters adds a problem to each store that could not take a failed voter's part at once.
func reportLaggingVoters(nodes []*tessalyv1.NodeStatus) {
	newest := placement.FindNewestReplicas(nodes)
	for _, reported := range nodes {
		var lagging []int
		for _, replica := range reported.GetStore().GetReplicas() {
			if leader := newest[replica.Group]; leader.Leading && slices.Contains(leader.Voters, reported.Name) && placement.IsCatchingUp(reported.Name, replica, leader) {
				lagging = append(lagging, int(replica.Group))
			}
		}
		if len(lagging) > 0 {
			reported.Problems = append(reported.Problems, describeCatchUp(lagging))
		}
	}
}

func describeCatchUp(groups []int) string {
	return describeGroups(groups) + ": the store is still catching up"
}

// reportBrokenLinks adds a problem to each store that has no other, but that another voter of its groups lists as unresponsive. A
// former voter's list does not count, because no store reports to it.
func reportBrokenLinks(nodes []*tessalyv1.NodeStatus, groups []*tessalyv1.GroupStatus) {
	for _, reported := range nodes {
		var names []string
		for _, other := range nodes {
			hasBothVoters := func(group *tessalyv1.GroupStatus) bool {
				return slices.Contains(group.Voters, reported.Name) && slices.Contains(group.Voters, other.Name)
			}
			if slices.Contains(other.GetStore().GetUnresponsiveStores(), reported.Name) && slices.ContainsFunc(groups, hasBothVoters) {
				names = append(names, other.Name)
			}
		}
		if len(names) > 0 && len(reported.Problems) == 0 {
			reported.Problems = []string{fmt.Sprintf("its links to stores %v are broken or slow", names)}
		}
	}
}

// summarizeGroups describes each group by its newest replica.
func (n *node) summarizeGroups(placements []*nodepb.GroupPlacement, nodes []*tessalyv1.NodeStatus) []*tessalyv1.GroupStatus {
	newest := placement.FindNewestReplicas(nodes)
	groups := make([]*tessalyv1.GroupStatus, len(placements))
	for group, placed := range placements {
		replica := newest[uint32(group)]
		groups[group] = &tessalyv1.GroupStatus{
			Term: replica.GetTerm(), Voters: replica.GetVoters(), Learners: replica.GetLearners(), AppliedIndex: replica.GetAppliedIndex(),
			Placement: placement.NameStores(n.topology, placed.StoreIds),
		}
		if replica.GetLeading() {
			groups[group].Leader = replica.Leader
		}
	}
	return groups
}
