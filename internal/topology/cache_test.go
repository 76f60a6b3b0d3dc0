package topology_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

func buildTopology(version, storeID uint64) *nodepb.Topology {
	return &nodepb.Topology{Version: version, ClusterId: "c", ShardCount: 1, Nodes: []*nodepb.Node{{Name: "a1", StoreId: storeID}, {Name: "g1"}}}
}

func TestHighestVersionWins(t *testing.T) {
	cache := topology.NewCache()
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := cache.Wait(canceled)
	require.ErrorIs(t, err, context.Canceled)

	_, replaced := cache.Watch()
	for _, update := range []*nodepb.Topology{nil, buildTopology(2, 20), buildTopology(2, 21), buildTopology(1, 10)} {
		require.NoError(t, cache.Update(update))
	}
	<-replaced
	node, found := cache.NodeByStoreID(20)
	require.True(t, found)
	require.Equal(t, "a1", node.Name)
	_, found = cache.NodeByStoreID(0)
	require.False(t, found, "a gateway has no store ID")

	foreign := buildTopology(3, 30)
	foreign.ClusterId = "other"
	require.ErrorContains(t, cache.Update(foreign), `cluster_id="other"`)
	require.EqualValues(t, 2, cache.Get().Version)
}

func TestFileSurvivesRestartAndDetectsDamage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "topology")
	cache, err := topology.OpenCache(path)
	require.NoError(t, err)
	require.Nil(t, cache.Get())
	require.NoError(t, cache.Update(buildTopology(7, 70)))

	reopened, err := topology.OpenCache(path)
	require.NoError(t, err)
	require.True(t, proto.Equal(buildTopology(7, 70), reopened.Get()))

	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := range intact {
		flipped := append([]byte{}, intact...)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, intact[:index]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			_, err := topology.OpenCache(path)
			require.ErrorContains(t, err, path)
		}
	}
}
