package placement

import (
	"context"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// askSeeds asks the seeds for the topology while this node reaches no other store, until ctx ends.
func (m *Manager) askSeeds(ctx context.Context) {
	transport.Seeds{Addresses: m.options.Seeds, Credentials: m.options.Credentials, Logger: m.options.Logger}.Run(ctx, m.reachesOtherStore, m.askSeed)
}

func (m *Manager) reachesOtherStore() bool {
	for name, peer := range m.options.Monitor.Peers() {
		if name != m.options.Self.Name && peer.Report.GetNode().GetStoreId() != 0 && peer.Report.GetTopologyVersion() != 0 {
			return true
		}
	}
	return false
}

func (m *Manager) askSeed(ctx context.Context, connection *transport.Connection) error {
	report, err := nodepb.NewMembershipServiceClient(connection).Probe(ctx, &nodepb.ProbeRequest{TopologyVersion: m.options.Topology.Get().GetVersion()})
	if err != nil {
		return err
	}
	return m.options.Topology.Update(report.Topology)
}
