package placement

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
)

// A machine that has been replaced under its name still has that name's certificate. If it could register its data directory
// again, it would evict the replacement's voters.

// CheckNotReplaced returns an error if another data directory has taken this store's name. Only a member is given replicas, which
// also shows a replacement that Topology.FormerStoreIds does not list.
func (m *Manager) CheckNotReplaced() error {
	self, current := m.options.Self, m.options.Topology.Get()
	memberID := findNode(current, self.Name).GetStoreId()
	if self.StoreId == 0 || memberID == self.StoreId {
		return nil
	}
	if slices.Contains(current.GetFormerStoreIds(), self.StoreId) || memberID != 0 && m.options.Host.HasHadReplica() {
		return newFormerStoreError(self)
	}
	return nil
}

// requireNoOtherProcess refuses a node's update while another process answers at the member's address. While none does, a new
// data directory must answer at a new address, so that a replaced machine cannot take the name of a replacement that is down.
func (m *Manager) requireNoOtherProcess(ctx context.Context, updated *nodepb.Node) error {
	report, err := m.options.Monitor.Probe(ctx, updated.Name)
	if report != nil && !proto.Equal(report.Node, updated) {
		return apierror.New(reasonPrecondition, "node %q is running with store_id=%016x node_address=%q: stop one of the two processes",
			updated.Name, report.Node.GetStoreId(), report.Node.GetNodeAddress())
	}
	current := m.options.Topology.Get()
	if memberID := findNode(current, updated.Name).GetStoreId(); report != nil || memberID == 0 || memberID == updated.StoreId {
		return nil
	}
	// An entry in [peers] overrides the advertised address.
	if !slices.Contains(m.options.ConfiguredMembers, updated.Name) {
		if current.FormerAddresses[updated.NodeAddress] == updated.Name {
			return apierror.New(reasonPrecondition, "the machine of node %q with node_address=%q has been replaced: "+
				"stop this process, or list that address under [peers] of the other stores", updated.Name, updated.NodeAddress)
		}
		ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
		defer cancel()
		report, err = m.ProbeNewNode(ctx, &tessalyv1.AddNodeRequest{Name: updated.Name, NodeAddress: updated.NodeAddress})
	}
	if !proto.Equal(report.GetNode(), updated) {
		return apierror.New(reasonPrecondition, "node %q with store_id=%016x does not answer at the address that node %q dials for it (%v): "+
			"stop this process if its machine has been replaced, or correct [peers]", updated.Name, updated.StoreId, m.options.Self.Name, err)
	}
	return nil
}

// recordFormerAddress notes that a store's replacement has another node address.
func recordFormerAddress(next *nodepb.Topology, replaced, replacement *nodepb.Node) {
	if next.FormerAddresses == nil {
		next.FormerAddresses = map[string]string{}
	}
	next.FormerAddresses[replaced.NodeAddress] = replaced.Name
	delete(next.FormerAddresses, replacement.NodeAddress)
}

func newFormerStoreError(node *nodepb.Node) error {
	return apierror.New(reasonPrecondition, "the data directory of node %q with store_id=%016x has been replaced: "+
		"stop this process, or start it with an empty directory if it is to replace the current store", node.Name, node.StoreId)
}
