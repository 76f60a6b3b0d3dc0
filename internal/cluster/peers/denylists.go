package peers

import (
	"maps"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
)

// silentPeerDenialTimeout is how long a peer's deny list outlasts its last answer. An entry that rejects the peer itself could
// otherwise never be withdrawn.
const silentPeerDenialTimeout = time.Minute

// recordDenyList takes nil for a list that has not changed.
func (m *Monitor) recordDenyList(name string, list *nodepb.DenyList) {
	if list != nil && m.options.Credentials != nil && name != m.options.Name {
		m.options.Credentials.SetPeerDenyList(name, pki.SharedDenyList{Hash: list.Hash, Entries: list.Entries})
	}
}

// isSilentAlone reports whether the peer has been silent for silentPeerDenialTimeout, and another one answers. A node that is
// cut off keeps every entry.
func (m *Monitor) isSilentAlone(name string) bool {
	peers := m.Peers()
	if peer, isKnown := peers[name]; !isKnown || peer.Report != nil || m.options.Clock.Monotonic()-peer.Since < silentPeerDenialTimeout {
		return false
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(peers)), func(peer Peer) bool { return peer.Report != nil })
}
