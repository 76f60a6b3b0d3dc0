package placement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// bootstrapTimeout bounds the wait for the first leaders.
	bootstrapTimeout = 30 * time.Second
	pollInterval     = 20 * time.Millisecond
	// campaignTimeout is how long a store tries to win the first elections that the plan assigns to it.
	campaignTimeout = 2 * time.Second
)

// Bootstrap forms a cluster of this node and its configured peers unless one of them already belongs to
// a cluster, and waits until every group has a leader. A request field of zero accepts any value.
//
// One node decides (see selectDecider): it keeps the first plan that reaches it, and the others learn the
// plan from probes. Every node must be reachable, so that empty nodes cannot form a second cluster beside one
// that is down.
func (m *Manager) Bootstrap(ctx context.Context, request *tessalyv1.BootstrapRequest) (*tessalyv1.BootstrapResponse, error) {
	shardCount, votersPerZone, created := request.ShardCount, request.VotersPerZone, false
	if err := ValidateVotersPerZone(int(cmp.Or(votersPerZone, 1))); err != nil {
		return nil, apierror.New(reasonInvalid, "bootstrap: %v", err)
	}
	if m.options.Topology.Get() == nil {
		var err error
		if created, err = m.proposeFirstTopology(ctx, cmp.Or(shardCount, DefaultShardCount), votersPerZone); err != nil {
			return nil, err
		}
	}
	current := m.options.Topology.Get()
	if shardCount != 0 && shardCount != current.ShardCount {
		return nil, apierror.New(reasonPrecondition, "the cluster is already bootstrapped with shard_count=%d, not %d", current.ShardCount, shardCount)
	}
	if votersPerZone != 0 && int(votersPerZone) != GetVotersPerZone(current) {
		return nil, apierror.New(reasonPrecondition, "the cluster is already bootstrapped with voters_per_zone=%d, not %d: "+
			"change it with 'tessaly cluster set-voters-per-zone'", GetVotersPerZone(current), votersPerZone)
	}
	ctx, cancel := context.WithTimeout(ctx, bootstrapTimeout)
	defer cancel()
	for view := m.buildView(); len(view.leaders) < len(view.groups); view = m.buildView() {
		if !wakeup.Sleep(ctx, pollInterval) {
			return nil, apierror.New(reasonUnavailable, "%d of %d groups have a leader; see 'tessaly cluster status'", len(view.leaders), len(view.groups))
		}
	}
	return &tessalyv1.BootstrapResponse{
		ClusterId: current.ClusterId, ShardCount: current.ShardCount, NodeCount: uint32(len(current.Nodes)), AlreadyBootstrapped: !created,
		VotersPerZone: uint32(GetVotersPerZone(current)),
	}, nil
}

// proposeFirstTopology leaves a topology in the cache unless it returns an error.
func (m *Manager) proposeFirstTopology(ctx context.Context, shardCount, votersPerZone uint32) (proposed bool, err error) {
	reports, decider, err := m.collectMemberReports(ctx)
	if m.options.Topology.Get() != nil {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	planned, err := PlanCluster(m.options.Credentials.Identity().ClusterID, listReportedNodes(reports), shardCount, votersPerZone)
	if err != nil {
		return false, apierror.New(reasonPrecondition, "bootstrap: %v", err)
	}
	planned.BootstrapIncarnations = map[uint64]uint64{}
	for _, report := range reports {
		if compared := report.GetComparedShards(); compared != nil {
			planned.BootstrapIncarnations[report.GetNode().GetStoreId()] = compared.GetIncarnation()
		}
	}
	client, err := m.dialMembership(decider.Name)
	if err != nil {
		return false, err
	}
	decided, err := client.ProposeBootstrap(ctx, planned)
	if err != nil {
		return false, err
	}
	return true, m.options.Topology.Update(decided)
}

// ProbeConfiguredMembers describes this node and its configured peers, which must all be running without a topology.
// It also returns the one that decides between concurrent bootstraps and rebuilds.
func (m *Manager) ProbeConfiguredMembers(ctx context.Context) (nodes []*nodepb.Node, decider *nodepb.Node, err error) {
	reports, decider, err := m.collectMemberReports(ctx)
	return listReportedNodes(reports), decider, err
}

func listReportedNodes(reports []*nodepb.ProbeResponse) (nodes []*nodepb.Node) {
	for _, report := range reports {
		nodes = append(nodes, report.Node)
	}
	return nodes
}

func (m *Manager) collectMemberReports(ctx context.Context) (reports []*nodepb.ProbeResponse, decider *nodepb.Node, err error) {
	members := m.options.ConfiguredMembers
	reports = make([]*nodepb.ProbeResponse, len(members))
	var probes errgroup.Group
	for index, name := range members {
		probes.Go(func() error {
			report, err := m.options.Monitor.Probe(ctx, name)
			if err != nil {
				return apierror.New(reasonUnavailable, "bootstrap: node %q is unreachable: %v", name, err)
			}
			reports[index] = report
			return nil
		})
	}
	if err := probes.Wait(); err != nil {
		return nil, nil, err
	}
	decider, err = selectDecider(reports, reports[slices.Index(members, m.options.Self.Name)])
	return reports, decider, err
}

// selectDecider takes the reports of the members that own lists, in name order. No member may list another node. The lists may
// differ otherwise, so the decider is the first store among the nodes that every member lists, directly or through other
// members. Any two calls that have a member in common then select the same decider, and the probes spread its decision to all.
func selectDecider(reports []*nodepb.ProbeResponse, own *nodepb.ProbeResponse) (decider *nodepb.Node, err error) {
	lists := map[string][]string{}
	for _, report := range reports {
		name := report.Node.GetName()
		// A node with a topology reports no configured members.
		if lists[name] = report.ConfiguredMembers; len(report.ConfiguredMembers) == 0 {
			return nil, apierror.New(reasonUnavailable, "bootstrap: node %q has received a topology meanwhile", name)
		}
	}
	listerCounts := map[string]int{}
	for _, report := range reports {
		if slices.ContainsFunc(report.ConfiguredMembers, func(name string) bool { return lists[name] == nil }) {
			return nil, apierror.New(reasonPrecondition, "bootstrap: node %q has peers=%q, expected %q as on node %q, or a part of them: "+
				"call a node whose [peers] list every node", report.Node.GetName(), report.ConfiguredMembers, own.ConfiguredMembers, own.Node.GetName())
		}
		for name := range findListedNodes(lists, report.Node.GetName()) {
			listerCounts[name]++
		}
	}
	for _, report := range reports {
		if listerCounts[report.Node.GetName()] == len(reports) && (decider == nil || decider.StoreId == 0 && report.Node.GetStoreId() != 0) {
			decider = report.Node
		}
	}
	if decider == nil {
		return nil, apierror.New(reasonPrecondition, "bootstrap: the nodes have peers=%q, expected a node that all of them list", lists)
	}
	return decider, nil
}

// findListedNodes returns the transitive closure of the first node's list.
func findListedNodes(lists map[string][]string, first string) map[string]bool {
	listed := map[string]bool{first: true}
	for queue := []string{first}; len(queue) > 0; queue = queue[1:] {
		for _, name := range lists[queue[0]] {
			if !listed[name] {
				listed[name], queue = true, append(queue, name)
			}
		}
	}
	return listed
}

func (m *Manager) dialMembership(name string) (nodepb.MembershipServiceClient, error) {
	connection, err := m.options.Pool.DialNode(name, transport.LaneControl)
	if err != nil {
		return nil, apierror.New(reasonUnavailable, "%v", err)
	}
	return nodepb.NewMembershipServiceClient(connection), nil
}

// ListBootstrapVoters returns the group's first voters if the store is one of them. An empty data directory has a new store ID that
// no such list contains. The replicas of a recovered group are left to package recovery.
func ListBootstrapVoters(current *nodepb.Topology, group uint32, storeID uint64) []uint64 {
	groups := ListGroups(current)
	if int(group) >= len(groups) || groups[group].GetEpoch() != 0 || !slices.Contains(groups[group].GetBootstrapStoreIds(), storeID) {
		return nil
	}
	return groups[group].BootstrapStoreIds
}

// createInitialReplicas runs at every start, which resumes an interrupted bootstrap.
func (m *Manager) createInitialReplicas(ctx context.Context) error {
	host, storeID, current := m.options.Host, m.options.Self.StoreId, m.options.Topology.Get()
	var candidates []*multiraft.Replica
	for group := range uint32(len(ListGroups(current))) {
		voters := ListBootstrapVoters(current, group, storeID)
		if len(voters) == 0 || host.Replica(group) != nil {
			continue
		}
		if err := host.Bootstrap(group, voters); err != nil && ctx.Err() == nil {
			return fmt.Errorf("create replica: group=%d: %w", group, err)
		}
		if replica := host.Replica(group); replica != nil && voters[0] == storeID {
			candidates = append(candidates, replica)
		}
	}
	campaignUntilLed(ctx, candidates)
	return nil
}

// campaignUntilLed starts elections before the randomized timeouts would, so that the first leaders are
// the evenly spread ones of the plan.
func campaignUntilLed(ctx context.Context, replicas []*multiraft.Replica) {
	ctx, cancel := context.WithTimeout(ctx, campaignTimeout)
	defer cancel()
	for len(replicas) > 0 && wakeup.Sleep(ctx, 2*pollInterval) {
		replicas = slices.DeleteFunc(replicas, func(replica *multiraft.Replica) bool { return replica.Status().LeaderID != 0 })
		for _, replica := range replicas {
			_ = replica.Campaign() // It fails until the other voters exist, and is repeated.
		}
	}
}
