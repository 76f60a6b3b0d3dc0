package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestIndexIsNotCurrentOnceItsHistoryIsInDoubt(t *testing.T) {
	for name, change := range map[string]func(*Gateway, *shard) error{
		"reload": func(_ *Gateway, target *shard) error {
			target.reloadLocked(false)
			return target.install(index.New(1), 2, freshness.Position{}, 0)
		},
		"contradiction": func(g *Gateway, _ *shard) error {
			return g.options.Topology.RecordContradictions("gateway:other", []*nodepb.Contradiction{{Witness: "gateway:other", CommitTime: 1}})
		},
		"epoch": func(g *Gateway, _ *shard) error {
			return g.options.Topology.Update(&nodepb.Topology{Version: 2, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{Epoch: 2}}})
		},
	} {
		g := buildGateway()
		require.NoError(t, g.options.Topology.Update(&nodepb.Topology{Version: 1, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{}}}))
		target := g.getShards()[0]
		require.NoError(t, target.install(index.New(1), 1, freshness.Position{}, 0))
		proof := indexProof{target.holder}
		require.True(t, g.isIndexCurrent(target, proof), name)
		require.NoError(t, change(g, target), name)
		require.False(t, g.isIndexCurrent(target, proof), name)
		target.unloadLocked()
	}
}
