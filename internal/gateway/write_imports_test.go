package gateway

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

func TestAliasesAreRefusedUntilEveryNodeIsUpgraded(t *testing.T) {
	cache, err := topology.OpenCache(filepath.Join(t.TempDir(), "topology"))
	require.NoError(t, err)
	g := &Gateway{router: router{options: Options{Topology: cache}}}
	publish := func(version uint64, level uint32) {
		require.NoError(t, cache.Update(&nodepb.Topology{
			Version: version, ClusterId: "cluster", ShardCount: 1, Shards: []*nodepb.GroupPlacement{{}}, Metadata: &nodepb.GroupPlacement{},
			Nodes: []*nodepb.Node{{Name: "a1", FormatLevel: logentry.FormatLevel}, {Name: "b1", FormatLevel: level}},
		}))
	}
	publish(1, 0)
	require.ErrorContains(t, g.checkFormatLevel(logentry.AliasFormatLevel), `node="b1"`)
	publish(2, logentry.FormatLevel)
	require.NoError(t, g.checkFormatLevel(logentry.AliasFormatLevel))
}
