package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// planLifetime bounds the time until a node stores a planned topology.
const planLifetime = 5 * peerTimeout

// assessment is the condition of the cluster before a recovery.
type assessment struct {
	// topology has version zero if no node has one.
	topology *nodepb.Topology
	answers  inventory
	// members are the reachable members in name order, and newNodes those to add.
	members, newNodes []*nodepb.Node
	// decider is set only in a rebuild.
	decider    *nodepb.Node
	plan       *tessalyv1.RecoveryPlan
	lostGroups map[uint32]placement.LostGroup
	// confirmedVersion is the topology version of the plan that the operator has confirmed, or nil.
	confirmedVersion *uint64
}

// isRecoveredSincePlan reports whether the group's epoch started after the confirmed plan. A client repeats a slow call, and
// the repeat must not judge the group that the first attempt is re-forming.
func (a *assessment) isRecoveredSincePlan(placed *nodepb.GroupPlacement) bool {
	return a.confirmedVersion != nil && placed.GetEpoch() > *a.confirmedVersion
}

func (m *Manager) startRecovery(ctx context.Context, request *tessalyv1.StartRecoveryRequest, operator string) (*tessalyv1.RecoveryPlan, error) {
	a, err := m.assessCluster(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(a.plan.Shards) == 0 && !a.plan.MetadataLost {
		return a.plan, nil
	}
	next, err := m.planTopology(a, placement.Recovery{
		Reachable: slices.Concat(a.members, a.newNodes), Groups: a.lostGroups, StartedBy: operator, VotersPerZone: request.VotersPerZone,
	})
	if err != nil {
		return a.plan, err
	}
	a.plan.VotersPerZone = uint32(placement.GetVotersPerZone(next))
	var witnessErr error
	if err := m.requirePossibleWitnesses(a, slices.Collect(maps.Keys(a.lostGroups))); err != nil && !request.WitnessStopped {
		witnessErr, a.plan.WitnessRefusal = err, err.Error()
	}
	if request.ValidateOnly {
		return a.plan, nil
	}
	for _, lost := range a.plan.Shards {
		if !slices.Contains(request.ConfirmedShards, lost.Shard) {
			return nil, apierror.New(reasonPrecondition, "shard=%d is lost, but is not among confirmed_shards=%v", lost.Shard, request.ConfirmedShards)
		}
	}
	if witnessErr != nil {
		return nil, witnessErr
	}
	return a.plan, m.startEpoch(ctx, a, next, "operator", operator, "plan", a.plan.String())
}

// planTopology chooses the epoch, which is the version of the result.
func (m *Manager) planTopology(a *assessment, recovery placement.Recovery) (*nodepb.Topology, error) {
	// No history commits an entry every microsecond, so the time exceeds every term, index and version so far,
	// those of stores that did not answer included.
	recovery.Epoch = uint64(m.options.Monitor.GetMajority().ReadForWrites().Earliest / int64(time.Microsecond))
	if newest := a.findHighestCounter(); recovery.Epoch <= newest {
		return nil, apierror.New(reasonPrecondition, "the clocks give epoch=%d, expected more than %d: correct the stores' clocks", recovery.Epoch, newest)
	}
	for shard, placed := range a.topology.Shards {
		if lost, isLost := recovery.Groups[store.GetGroup(uint32(shard))]; isLost {
			lost.ContradictedTime = m.findContradictedTime(uint32(shard), placed)
			recovery.Groups[store.GetGroup(uint32(shard))] = lost
		}
	}
	return placement.PlanRecovery(a.topology, recovery)
}

// findContradictedTime returns nodepb.PendingRecovery.ContradictedTime for a recovery that follows, or replaces, placed's.
func (m *Manager) findContradictedTime(shard uint32, placed *nodepb.GroupPlacement) int64 {
	earliest := placed.GetRecovery().GetContradictedTime()
	for _, contradiction := range m.options.Topology.ListContradictions(shard) {
		earliest = min(cmp.Or(earliest, contradiction.CommitTime), contradiction.CommitTime)
	}
	return earliest
}

// startEpoch installs the result of planTopology, and logs that with the given attributes.
func (m *Manager) startEpoch(ctx context.Context, a *assessment, next *nodepb.Topology, attributes ...any) error {
	if err := m.installTopology(ctx, a, next); err != nil {
		return err
	}
	m.options.Logger.Warn("started a recovery", append(attributes, "epoch", next.Version)...)
	m.waitForSpread(ctx, a, next.Version)
	return nil
}

// waitForSpread waits briefly until the reachable nodes have the epoch's topology, so that the operator's next
// command sees the recovery on any of them.
func (m *Manager) waitForSpread(ctx context.Context, a *assessment, epoch uint64) {
	ctx, cancel := context.WithTimeout(ctx, 2*peerTimeout)
	defer cancel()
	names := listNames(slices.Concat(a.members, a.newNodes))
	for {
		answers, _ := m.inspectNodes(ctx, names)
		if !slices.ContainsFunc(answers, func(answer *nodepb.InspectGroupsResponse) bool { return answer.TopologyVersion < epoch }) || !waitForNextStep(ctx) {
			return
		}
	}
}

func listNames(nodes []*nodepb.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

func (m *Manager) assessCluster(ctx context.Context, request *tessalyv1.StartRecoveryRequest) (*assessment, error) {
	a := &assessment{topology: m.options.Topology.Get(), plan: new(tessalyv1.RecoveryPlan), lostGroups: map[uint32]placement.LostGroup{}, confirmedVersion: request.PlanTopologyVersion}
	inspect := m.inspectMembers
	if a.topology == nil {
		inspect = m.inspectEmptyCluster
	}
	if err := inspect(ctx, a, request.ShardCount); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(request.NewNodes)) {
		report, err := m.options.Placement.ProbeNewNode(ctx, &tessalyv1.AddNodeRequest{Name: name, NodeAddress: request.NewNodes[name]})
		if err != nil {
			return nil, apierror.New(reasonUnavailable, "new node %q is unreachable: %v", name, err)
		}
		a.newNodes = append(a.newNodes, report.Node)
	}
	return a, a.findLostGroups(request.WithoutVault, m.options.Topology.IsContradicted)
}

// inspectEmptyCluster requires every configured node, as a bootstrap does, so that empty nodes cannot form a second
// cluster beside one that is down.
func (m *Manager) inspectEmptyCluster(ctx context.Context, a *assessment, shardCount uint32) (err error) {
	if shardCount < 1 || shardCount > token.MaxShardCount {
		return apierror.New(reasonInvalid, "no node has a topology, so this is a rebuild: shard_count=%d, expected the lost cluster's, 1 to %d", shardCount, token.MaxShardCount)
	}
	a.members, a.decider, err = m.options.Placement.ProbeConfiguredMembers(ctx)
	if m.options.Topology.Get() != nil {
		return apierror.New(reasonUnavailable, "a peer has supplied a topology meanwhile")
	}
	a.topology = placement.NewUnplacedTopology(m.options.Credentials.Identity().ClusterID, shardCount)
	return err
}

func (m *Manager) inspectMembers(ctx context.Context, a *assessment, shardCount uint32) error {
	if shardCount != 0 && shardCount != a.topology.ShardCount {
		return apierror.New(reasonPrecondition, "the cluster has shard_count=%d, not %d", a.topology.ShardCount, shardCount)
	}
	a.answers, a.plan.UnreachableNodes = m.inspectReconnectedNodes(ctx, listNames(a.topology.Nodes))
	for _, answer := range a.answers {
		if answer.TopologyVersion > a.topology.Version {
			return apierror.New(reasonUnavailable, "node %q has topology_version=%d, expected at most %d", answer.Node.GetName(), answer.TopologyVersion, a.topology.Version)
		}
		a.members = append(a.members, answer.Node)
	}
	return nil
}

// findLostGroups selects the groups that lack a quorum, and the shards whose history an observer contradicts.
func (a *assessment) findLostGroups(withoutVault bool, isContradicted func(shard uint32) bool) error {
	a.plan.TopologyVersion = new(a.topology.Version)
	a.plan.MetadataLost = !a.isRecoveredSincePlan(a.topology.Metadata) && a.answers.isLost(placement.MetadataGroup, a.topology.Metadata, withoutVault)
	needsVault := !withoutVault && slices.ContainsFunc(a.answers, (*nodepb.InspectGroupsResponse).GetExpectsVault)
	seedCounts := map[uint64]int{}
	for shard, placed := range a.topology.Shards {
		group := store.GetGroup(uint32(shard))
		if a.isRecoveredSincePlan(placed) || !a.answers.isLost(group, placed, withoutVault) && !isContradicted(uint32(shard)) {
			continue
		}
		// A seed sends its shard's snapshots, so stores with equal logs take turns.
		holders := a.answers.listHolders(group, seedCounts)
		survivor := holders.findSurvivor(group).GetNode()
		seedCounts[survivor.GetStoreId()]++
		lost := placement.LostGroup{SurvivorID: survivor.GetStoreId(), AwaitsVault: needsVault || survivor == nil}
		for _, holder := range holders {
			lost.HolderIDs = append(lost.HolderIDs, holder.Node.GetStoreId())
		}
		a.lostGroups[group] = lost
		a.plan.AwaitsVault = a.plan.AwaitsVault || a.lostGroups[group].AwaitsVault
		a.plan.Shards = append(a.plan.Shards, &tessalyv1.LostShard{Shard: uint32(shard), Survivor: survivor.GetName()})
	}
	hasSurvivor := func(lost *tessalyv1.LostShard) bool { return lost.Survivor != "" }
	if withoutVault && len(a.plan.Shards) > 0 && !slices.ContainsFunc(a.plan.Shards, hasSurvivor) {
		return apierror.New(reasonPrecondition, "shard=%d has no surviving replica, so it needs the vault", a.plan.Shards[0].Shard)
	}
	return nil
}

// findHighestCounter returns the highest known topology version, Raft term or Raft index.
func (a *assessment) findHighestCounter() uint64 {
	highest := a.topology.Version
	for _, answer := range a.answers {
		for _, replica := range answer.Replicas {
			highest = max(highest, replica.Term, replica.LastIndex)
		}
	}
	return highest
}

// installTopology lets one node decide between concurrent recoveries and bootstraps: in a rebuild the one that a bootstrap
// would use, and otherwise the first reachable member store by name. If no member store is reachable, this node decides.
func (m *Manager) installTopology(ctx context.Context, a *assessment, next *nodepb.Topology) error {
	decider := m.options.Self
	if index := slices.IndexFunc(a.members, func(node *nodepb.Node) bool { return node.StoreId != 0 }); index >= 0 {
		decider = a.members[index]
	}
	decider = cmp.Or(a.decider, decider)
	request := &nodepb.ReplaceTopologyRequest{ExpectedVersion: a.topology.Version, Topology: next}
	request.Deadline = m.options.Monitor.GetMajority().Read().Latest + int64(planLifetime)
	// The decider of a rebuild may know no other node's address. Every node probes it, and none can form a cluster without it.
	if a.decider == nil {
		request.Recipients = slices.DeleteFunc(listNames(a.members), func(name string) bool { return name == decider.Name })
	}
	client, err := m.dialPeer(decider.Name)
	if err != nil {
		return err
	}
	if _, err := client.ReplaceTopology(ctx, request); err != nil {
		return err
	}
	return m.options.Topology.Update(next)
}

// offerTopology succeeds once one of the request's recipients has its topology, or if there is no recipient. A recovery that only
// one crashed, paused or isolated node knew of would stop its shards when that node returns, although they may serve again by then.
func (m *Manager) offerTopology(ctx context.Context, request *nodepb.ReplaceTopologyRequest) error {
	if request.Deadline != 0 && m.options.Monitor.GetMajority().Read().Earliest > request.Deadline {
		return fmt.Errorf("the plan for epoch=%d is older than %s", request.Topology.GetVersion(), planLifetime)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), peerTimeout)
	defer cancel()
	errs := make([]error, len(request.Recipients))
	var calls sync.WaitGroup
	for index, name := range request.Recipients {
		calls.Go(func() {
			client, err := m.dialPeer(name)
			if err == nil {
				_, err = client.ReplaceTopology(ctx, &nodepb.ReplaceTopologyRequest{ExpectedVersion: request.ExpectedVersion, Topology: request.Topology, Deadline: request.Deadline})
			}
			if errs[index] = err; err == nil {
				cancel()
			}
		})
	}
	if calls.Wait(); len(errs) == 0 || slices.Contains(errs, nil) {
		return nil
	}
	m.unconfirmedOffer.Store(proto.CloneOf(request))
	return fmt.Errorf("none of nodes %v has confirmed epoch=%d: %w", request.Recipients, request.Topology.GetVersion(), errs[0])
}

// checkOfferOutcome fails if the recipients of an offer may have stored it without this node, and none of them has answered since.
func (m *Manager) checkOfferOutcome(answers inventory) error {
	offer := m.unconfirmedOffer.Load()
	isRecipient := func(answer *nodepb.InspectGroupsResponse) bool {
		return slices.Contains(offer.GetRecipients(), answer.Node.GetName())
	}
	if epoch := offer.GetTopology().GetVersion(); m.options.Topology.Get().GetVersion() < epoch && !slices.ContainsFunc(answers, isRecipient) {
		return apierror.New(reasonUnavailable, "nodes %v are unreachable, and may have started epoch=%d", offer.Recipients, epoch)
	}
	return nil
}
