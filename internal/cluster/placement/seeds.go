package placement

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/base/dial"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	seedInterval = 250 * time.Millisecond
	seedTimeout  = 2 * time.Second
)

// askSeeds asks one seed after another for the topology while this node reaches no other store, until ctx ends.
func (m *Manager) askSeeds(ctx context.Context) {
	hasLogged := false
	for attempt := 0; len(m.options.Seeds) > 0; attempt++ {
		if address := m.options.Seeds[attempt%len(m.options.Seeds)]; m.reachesOtherStore() {
			hasLogged = false
		} else if err := m.askSeed(ctx, address); err != nil && !hasLogged && ctx.Err() == nil {
			hasLogged = true
			m.options.Logger.Warn("a seed has not answered, and will be retried", "seed", address, "error", err)
		}
		if !wakeup.Sleep(ctx, seedInterval) {
			return
		}
	}
}

func (m *Manager) reachesOtherStore() bool {
	for name, peer := range m.options.Monitor.Peers() {
		if name != m.options.Self.Name && peer.Report.GetNode().GetStoreId() != 0 && peer.Report.GetTopologyVersion() != 0 {
			return true
		}
	}
	return false
}

// askSeed opens a connection of its own, so that each call tries another address of a host name. It accepts any node certificate.
func (m *Manager) askSeed(ctx context.Context, address string) error {
	connection, err := transport.DialAddress(m.options.Credentials, "", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, dial.ExtendTimeout(address, seedTimeout))
	defer cancel()
	report, err := nodepb.NewMembershipServiceClient(connection).Probe(ctx, &nodepb.ProbeRequest{TopologyVersion: m.options.Topology.Get().GetVersion()})
	if err != nil {
		return err
	}
	return m.options.Topology.Update(report.Topology)
}
