package placement

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// proposalTimeout bounds the wait for one topology proposal.
	proposalTimeout = 2 * time.Second
	// changeTimeout bounds a membership change with its retries.
	changeTimeout = 8 * time.Second
	// backlogProbeTimeout bounds the wait for the stores' backlogs. It is below a client's timeout for one attempt.
	backlogProbeTimeout = time.Second
)

var errNotBootstrapped = apierror.New(reasonPrecondition, "the cluster is not bootstrapped: run 'tessaly cluster bootstrap'")

// AddNode asks a running node to describe itself, and makes it a member.
func (m *Manager) AddNode(ctx context.Context, request *tessalyv1.AddNodeRequest) (*nodepb.Topology, error) {
	if err := pki.ValidateName("name", request.Name); err != nil {
		return nil, apierror.New(reasonInvalid, "add node: %v", err)
	}
	identity, err := m.identifyRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	report, err := m.ProbeNewNode(ctx, request)
	if err != nil {
		return nil, apierror.New(reasonUnavailable, "add node: node %q is unreachable: %v", request.Name, err)
	}
	if report.TopologyVersion == 0 {
		return nil, apierror.New(reasonUnavailable, "add node: node %q has not reached the cluster: list members under [peers] in its configuration", request.Name)
	}
	return m.submitChange(ctx, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_AddNode{AddNode: report.Node}, Request: identity})
}

// ProbeNewNode asks a node that need not be a member to describe itself.
func (m *Manager) ProbeNewNode(ctx context.Context, request *tessalyv1.AddNodeRequest) (*nodepb.ProbeResponse, error) {
	if request.NodeAddress == "" {
		return m.options.Monitor.Probe(ctx, request.Name)
	}
	connection, err := transport.DialAddress(m.options.Credentials, request.Name, request.NodeAddress)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return nodepb.NewMembershipServiceClient(connection).Probe(ctx, &nodepb.ProbeRequest{})
}

// DrainNode starts or cancels the move of a store's replicas.
func (m *Manager) DrainNode(ctx context.Context, request *tessalyv1.DrainNodeRequest) (*nodepb.Topology, error) {
	return m.submitRequest(ctx, request, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_DrainNode{DrainNode: request}})
}

// RemoveNode removes a member that has no replicas.
func (m *Manager) RemoveNode(ctx context.Context, request *tessalyv1.RemoveNodeRequest) (*nodepb.Topology, error) {
	// A leader of the previous release would report success.
	if current := m.options.Topology.Get(); current != nil && !topology.IsUpgraded(current) && findNode(current, request.Name) == nil {
		return nil, newUnknownNodeError(request.Name)
	}
	return m.submitRequest(ctx, request, &nodepb.TopologyChange{Change: &nodepb.TopologyChange_RemoveNode{RemoveNode: request}})
}

// submitRequest is submitChange for an operator's call.
func (m *Manager) submitRequest(ctx context.Context, request proto.Message, change *nodepb.TopologyChange) (committed *nodepb.Topology, err error) {
	if change.Request, err = m.identifyRequest(ctx, request); err != nil {
		return nil, err
	}
	return m.submitChange(ctx, change)
}

// submitChange sends a change to the metadata group's leader, through elections if need be.
func (m *Manager) submitChange(ctx context.Context, change *nodepb.TopologyChange) (*nodepb.Topology, error) {
	if m.options.Topology.Get() == nil {
		return nil, errNotBootstrapped
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for {
		committed, err := m.sendChange(ctx, change)
		if err == nil {
			return committed, m.options.Topology.Update(committed)
		}
		if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded {
			return nil, err
		}
		if !wakeup.Sleep(ctx, 5*pollInterval) {
			return nil, err
		}
	}
}

func (m *Manager) sendChange(ctx context.Context, change *nodepb.TopologyChange) (*nodepb.Topology, error) {
	for name, peer := range m.options.Monitor.Peers() {
		if led := peer.Report.GetLedGroups(); len(led) == 0 || led[0].Group != MetadataGroup {
			continue
		}
		client, err := m.dialMembership(name)
		if err != nil {
			return nil, err
		}
		return client.ChangeTopology(ctx, change)
	}
	return nil, apierror.New(reasonUnavailable, "change topology: no reachable store leads the metadata group")
}

// commitChange evaluates the change again after each proposal, because another may have won its version.
func (m *Manager) commitChange(ctx context.Context, change *nodepb.TopologyChange) (*nodepb.Topology, error) {
	var backlogs map[uint64]map[uint32]*nodepb.ArchiveBacklog
	if removesStore(m.options.Topology.Get(), change) {
		backlogs = m.collectBacklogs(ctx)
	}
	m.proposalMutex.Lock()
	defer m.proposalMutex.Unlock()
	for proposed := false; ; proposed = true {
		replica, term := m.findMetadataLeader()
		if replica == nil && !proposed {
			return nil, apierror.New(reasonUnavailable, "change topology: node %q does not lead the metadata group", m.options.Self.Name)
		}
		view := m.buildView()
		view.backlogs = backlogs
		next, err := evaluateChange(view, change, m.options.Monitor.GetMajority().ReadForWrites().Earliest)
		if next == nil || proto.Equal(next, view.topology) {
			return next, err
		}
		if replica == nil {
			return nil, apierror.New(reasonUnavailable, "change topology: node %q lost the leadership of the metadata group", m.options.Self.Name)
		}
		if err := m.proposeTopology(ctx, replica, term, next); err != nil {
			return nil, err
		}
		m.options.Logger.Info("proposed a membership change", "topology_version", next.Version, "change", change.String())
	}
}

// findMetadataLeader returns nil unless this store leads the metadata group and has applied its whole log.
func (m *Manager) findMetadataLeader() (replica *multiraft.Replica, term uint64) {
	if m.options.Host == nil {
		return nil, 0
	}
	if replica = m.options.Host.Replica(MetadataGroup); replica == nil {
		return nil, 0
	}
	state := replica.Status()
	if !state.IsLeader || state.AppliedIndex < state.LastIndex {
		return nil, 0
	}
	return replica, state.Term
}

// proposeTopology increments next.Version, proposes next, and waits until that version is decided.
func (m *Manager) proposeTopology(ctx context.Context, replica *multiraft.Replica, term uint64, next *nodepb.Topology) error {
	if epoch := next.Metadata.GetEpoch(); term < epoch {
		return apierror.New(reasonUnavailable, "propose topology: term=%d precedes the metadata group's epoch=%d", term, epoch)
	}
	next.Version++
	data, err := (&nodepb.MetadataEntry{Topology: next}).MarshalVT()
	if err == nil {
		_, err = replica.Propose(term, data)
	}
	if err != nil {
		return apierror.New(reasonUnavailable, "propose topology_version=%d: %v", next.Version, err)
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	for m.options.Topology.Get().Version < next.Version {
		if !wakeup.Sleep(ctx, pollInterval) {
			return apierror.New(reasonUnavailable, "topology_version=%d was not committed within %s", next.Version, proposalTimeout)
		}
	}
	return nil
}

// moveReplicas is the placement controller. It acts only on the metadata group's leader.
func (m *Manager) moveReplicas(ctx context.Context, _ *clusterView) error {
	m.proposalMutex.Lock()
	defer m.proposalMutex.Unlock()
	replica, term := m.findMetadataLeader()
	view := m.buildView()
	if m.outages.observe(view, m.options.Clock.Monotonic(), m.options.ReplaceStoreAfter); replica == nil {
		return nil
	}
	if next := cmp.Or(finishRecoveries(view), pruneLostStores(view)); next != nil {
		return m.proposeTopology(ctx, replica, term, next)
	}
	needed := planMoves(view, m.options.ReplaceStoreAfter)
	if len(needed) == 0 {
		return nil
	}
	view.spaces = m.collectSpaces(ctx, view)
	moves := planMoves(view, m.options.ReplaceStoreAfter)
	if target := needed[0].to; len(moves) == 0 && view.stores[target.GetStoreId()].hasTopology {
		return fmt.Errorf("a replica of group=%d would take node %q below store.minimum_free_space", needed[0].group, target.Name)
	} else if len(moves) == 0 {
		return nil
	}
	for _, planned := range moves {
		m.options.Logger.Info("moving a replica", "group", planned.group, "from", planned.from.GetName(), "to", planned.to.GetName())
	}
	return m.proposeTopology(ctx, replica, term, applyMoves(view.topology, moves))
}
