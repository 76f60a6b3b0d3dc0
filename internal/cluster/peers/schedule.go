package peers

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	minProbeInterval = 200 * time.Millisecond
	// intervalPerPeer lengthens the interval in a large cluster, to at most 33 probes per second.
	intervalPerPeer = 30 * time.Millisecond
	// intervalPerGroupPeer applies instead to the stores that share a group with this node, whose reports decide
	// leader transfers.
	intervalPerGroupPeer = 10 * time.Millisecond
	// minBootstrapProbeInterval replaces minProbeInterval until the node has a topology.
	minBootstrapProbeInterval = 50 * time.Millisecond
)

// schedule holds the pauses between two probes of one peer. It is immutable.
type schedule struct {
	interval time.Duration
	// groupPeerInterval applies to the names in groupPeers. It is at most interval.
	groupPeerInterval time.Duration
	groupPeers        map[string]bool
}

// planSchedule returns the schedule of the node ownName. configuredPeerCount matters only while current is nil: all
// nodes with one topology must have the same interval, because a recovery waits for the others' GetMaxTopologyAge.
func planSchedule(current *nodepb.Topology, ownName string, configuredPeerCount int) *schedule {
	if current == nil {
		return &schedule{interval: max(time.Duration(configuredPeerCount)*intervalPerPeer, minBootstrapProbeInterval)}
	}
	groupPeers := listGroupPeers(current, ownName)
	return &schedule{
		interval:          max(time.Duration(len(current.Nodes))*intervalPerPeer, minProbeInterval),
		groupPeerInterval: max(time.Duration(len(groupPeers))*intervalPerGroupPeer, minProbeInterval),
		groupPeers:        groupPeers,
	}
}

// listGroupPeers returns the names of the stores of every group that is placed on the node ownName.
func listGroupPeers(current *nodepb.Topology, ownName string) map[string]bool {
	names := map[uint64]string{}
	for _, node := range current.Nodes {
		names[node.StoreId] = node.Name
	}
	groupPeers := map[string]bool{}
	for _, placed := range append([]*nodepb.GroupPlacement{current.Metadata}, current.Shards...) {
		if slices.ContainsFunc(placed.GetStoreIds(), func(storeID uint64) bool { return names[storeID] == ownName }) {
			for _, storeID := range placed.StoreIds {
				groupPeers[names[storeID]] = true
			}
		}
	}
	return groupPeers
}

func (s *schedule) getInterval(name string) time.Duration {
	if s.groupPeers[name] {
		return s.groupPeerInterval
	}
	return s.interval
}
