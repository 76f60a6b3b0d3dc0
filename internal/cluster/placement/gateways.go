package placement

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
)

// A restricted gateway adds and removes itself. Membership decides no check and no lease: a shard's leader waits for a
// holder's lease whether or not that is a member. See journal/gateway-membership.md.

const (
	// The metadata leader probes a restricted gateway after gatewayProbeInterval without an answer, and removes it after deadGatewayTimeout.
	gatewayProbeInterval = 3 * time.Second
	deadGatewayTimeout   = 20 * time.Second
	gatewayProbeTimeout  = 2 * time.Second
	leaveTimeout         = time.Second
)

// authorizeGatewayChange lets the holder of a gateway certificate change only its own membership, and only as a restricted gateway.
func (m *Manager) authorizeGatewayChange(ctx context.Context, name string, change *nodepb.TopologyChange) error {
	described := cmp.Or(change.GetAddNode(), change.GetUpdateNode())
	isOwnDescription := described.GetName() == name && described.GetRestricted() && described.GetGateway() &&
		described.GetStoreId() == 0 && described.GetMaxTokenLifetime() == 0 && !described.GetDraining()
	if !isOwnDescription && change.GetRemoveNode().GetName() != name {
		return apierror.New(reasonDenied, "gateway %q may change only its own membership", name)
	} else if described == nil {
		return nil
	}
	// Two processes with one name would replace each other's addresses forever.
	if running := m.probeGateway(ctx, name); change.GetUpdateNode() != nil && running != nil && !proto.Equal(running, described) {
		return apierror.New(reasonPrecondition, "gateway %q is running with node_address=%q: stop one of the two processes", name, running.NodeAddress)
	}
	return nil
}

// probeGateway returns the description of the process at a member's address, or nil.
func (m *Manager) probeGateway(ctx context.Context, name string) *nodepb.Node {
	client, err := m.dialMembership(name)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, gatewayProbeTimeout)
	defer cancel()
	report, _ := client.Probe(ctx, &nodepb.ProbeRequest{TopologyVersion: m.options.Topology.Get().GetVersion()}) // It may be down.
	return report.GetNode()
}

// removeDeadGateways acts only on the metadata group's leader. A gateway that was only cut off adds itself again.
func (m *Manager) removeDeadGateways(ctx context.Context, view *clusterView) (err error) {
	previous, now := m.gatewayContacts, m.options.Clock.Monotonic()
	m.gatewayContacts = map[string]time.Duration{}
	if replica, _ := m.findMetadataLeader(); replica == nil {
		return nil
	}
	var probes sync.WaitGroup
	hasAnswered := make([]bool, len(view.topology.Nodes))
	for index, member := range view.topology.Nodes {
		if member.Restricted {
			if m.gatewayContacts[member.Name] = cmp.Or(previous[member.Name], now); now-m.gatewayContacts[member.Name] >= gatewayProbeInterval {
				probes.Go(func() { hasAnswered[index] = m.probeGateway(ctx, member.Name) != nil })
			}
		}
	}
	probes.Wait()
	for index, member := range view.topology.Nodes {
		if hasAnswered[index] {
			m.gatewayContacts[member.Name] = now
		} else if member.Restricted && now-m.gatewayContacts[member.Name] >= deadGatewayTimeout {
			delete(m.gatewayContacts, member.Name)
			_, removalErr := m.commitChange(ctx, newRemoval(member.Name))
			err = errors.Join(err, removalErr)
		}
	}
	return err
}

// leaveCluster removes a restricted gateway that is stopping. If that fails, removeDeadGateways does it later.
func (m *Manager) leaveCluster(ctx context.Context) {
	self := m.options.Self
	// Another process may have the name by now.
	if member := findNode(m.options.Topology.Get(), self.Name); !self.Restricted || member == nil || !isDescribedBy(member, self) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	if _, err := m.submitChange(ctx, newRemoval(self.Name)); err != nil {
		m.options.Logger.Warn("the gateway stays a member until the stores remove it", "error", err)
	}
}

func newRemoval(name string) *nodepb.TopologyChange {
	return &nodepb.TopologyChange{Change: &nodepb.TopologyChange_RemoveNode{RemoveNode: &tessalyv1.RemoveNodeRequest{Name: name}}}
}
