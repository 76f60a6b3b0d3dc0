package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestReplicaWithAStalledDiskIsReadLast(t *testing.T) {
	g, sessions := buildGateway(), map[uint64]*session{}
	require.NoError(t, g.options.Topology.Update(&nodepb.Topology{Version: 1, Shards: []*nodepb.GroupPlacement{{StoreIds: []uint64{1, 2, 3}}}}))
	for storeID, zone := range map[uint64]string{1: "a", 2: "b", 3: "c"} {
		sessions[storeID] = &session{gateway: g, storeID: storeID, zone: zone}
		sessions[storeID].lastMessageTime.Store(1 << 62)
	}
	g.sessions.Store(&sessions)
	for stalledID, expected := range map[uint64][]uint64{0: {2, 1, 3}, 1: {2, 3, 1}, 2: {1, 3, 2}} {
		g.options.Zone, g.options.HasStalledDisk = "b", func(storeID uint64) bool { return storeID == stalledID }
		var actual []uint64
		for _, replica := range g.listReplicas(g.getShards()[0]) {
			actual = append(actual, replica.storeID)
		}
		require.Equal(t, expected, actual, "stalled_id=%d", stalledID)
	}
}
