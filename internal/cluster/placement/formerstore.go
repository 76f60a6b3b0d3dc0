package placement

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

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

// requireNoOtherProcess refuses a node's update while another process answers at the member's address.
func (m *Manager) requireNoOtherProcess(ctx context.Context, updated *nodepb.Node) error {
	if report, _ := m.options.Monitor.Probe(ctx, updated.Name); report != nil && !proto.Equal(report.Node, updated) {
		return apierror.New(reasonPrecondition, "node %q is running with store_id=%016x node_address=%q: stop one of the two processes",
			updated.Name, report.Node.GetStoreId(), report.Node.GetNodeAddress())
	}
	return nil
}

func newFormerStoreError(node *nodepb.Node) error {
	return apierror.New(reasonPrecondition, "the data directory of node %q with store_id=%016x has been replaced: "+
		"stop this process, or start it with an empty directory if it is to replace the current store", node.Name, node.StoreId)
}
