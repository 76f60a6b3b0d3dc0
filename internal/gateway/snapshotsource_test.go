package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

func TestSnapshotLoadAvoidsAStalledStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{router: router{options: Options{Clock: new(clock.Clock), Topology: topology.NewCache(), Zone: "a"}}}
		require.NoError(t, g.options.Topology.Update(&nodepb.Topology{
			Version: 1, Nodes: []*nodepb.Node{{Name: "a1", StoreId: 1, Zone: "a"}, {Name: "b1", StoreId: 2, Zone: "b"}},
			Shards: []*nodepb.GroupPlacement{{StoreIds: []uint64{1, 2}}},
		}))
		sessions := map[uint64]*session{1: {gateway: g, storeID: 1, zone: "a"}, 2: {gateway: g, storeID: 2, zone: "b"}}
		g.sessions.Store(&sessions)
		loader, target := &snapshotLoader{router: &g.router}, newShard(0, new(prober))
		listZones := func() (zones []string) {
			for _, store := range sessions {
				store.lastMessageTime.Store(int64(g.options.Clock.Monotonic()))
			}
			for _, source := range loader.listSources(target, 0) {
				zones = append(zones, source.zone)
			}
			return zones
		}
		require.Equal(t, []string{"a"}, listZones())
		loader.recordStall(sessions[1])
		require.Equal(t, []string{"b"}, listZones())
		loader.recordStall(sessions[2])
		require.Equal(t, []string{"a", "b"}, listZones())
		time.Sleep(stalledSourceAvoidance)
		require.Equal(t, []string{"a"}, listZones())
	})
}
