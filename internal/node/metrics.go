package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/tessaly/registry/internal/base/buildinfo"
	"github.com/tessaly/registry/internal/pki/pkimetrics"
)

func (n *node) registerMetrics() {
	newGauge := func(name, help string, read func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	n.metrics.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(),
		buildinfo.NewCollector(),
		pkimetrics.NewCollector(n.credentials),
		newGauge("tessaly_clock_offset_seconds", "This node's wall clock minus the majority's.",
			func() float64 { return n.monitor.GetMajority().MeasureOffset().Seconds() }),
		newGauge("tessaly_topology_version", "The newest topology version that this node has seen.",
			func() float64 { return float64(n.topology.Get().GetVersion()) }),
		newGauge("tessaly_node_problems", "The number of problems that 'tessaly cluster status' lists for this node.",
			func() float64 { return float64(len(n.listProblems())) }),
		newGauge("tessaly_unreachable_peers", "The number of members whose last probe failed.",
			func() float64 { return float64(n.countUnreachablePeers()) }),
	)
	if n.store != nil {
		n.metrics.MustRegister(
			newGauge("tessaly_store_free_bytes", "The free space of the data directory's disk.",
				func() float64 { return float64(n.store.GetFreeBytes()) }),
			newGauge("tessaly_store_minimum_free_bytes", "The free space that is kept for revocations, store.minimum_free_space.",
				func() float64 { return float64(n.config.Store.MinimumFreeSpace) }),
			newGauge("tessaly_store_leader_targets", "The number of other stores that are reachable and accept leaders.",
				func() float64 { return float64(n.placement.CountLeaderTargets()) }),
		)
	}
}

func (n *node) countUnreachablePeers() (count int) {
	for name, peer := range n.monitor.Peers() {
		if _, isMember := n.topology.NodeByName(name); isMember && peer.Report == nil {
			count++
		}
	}
	return count
}
