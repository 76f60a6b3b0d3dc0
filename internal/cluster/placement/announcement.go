package placement

import (
	"context"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// announceTopology probes the next member, and sends it the topology if it has none, or is a gateway with an earlier one. Its
// [peers] may list no current store. Only the metadata leader does this: it has a quorum, so it is not a forgotten machine of
// a cluster that is being rebuilt.
func (m *Manager) announceTopology(ctx context.Context, view *clusterView) error {
	if replica, _ := m.findMetadataLeader(); replica == nil {
		return nil
	}
	m.announcementCount++
	member := view.topology.Nodes[m.announcementCount%len(view.topology.Nodes)]
	report, _ := m.options.Monitor.Probe(ctx, member.Name) // The member may be down.
	isOutdatedGateway := member.StoreId == 0 && report.GetTopologyVersion() < view.topology.Version
	if report == nil || report.TopologyVersion != 0 && !isOutdatedGateway {
		return nil
	}
	connection, err := m.options.Pool.DialNode(member.Name, transport.LaneControl)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	request := &nodepb.ReplaceTopologyRequest{ExpectedVersion: report.TopologyVersion, Topology: view.topology}
	_, _ = nodepb.NewRecoveryPeerServiceClient(connection).ReplaceTopology(ctx, request) // The member may have got it from a peer meanwhile.
	return nil
}
