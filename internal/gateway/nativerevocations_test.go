package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/topology"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// The gateway has no shard, so an attempt to send a wildcard ID, for which such a store would charge its quota, gives another error.
func TestRevocationByDigestDuringAnUpgradeCoversLaterTokensOrFails(t *testing.T) {
	g := &Gateway{}
	g.shards.Store(new([]*shard))
	g.options.Topology = topology.NewCache()
	require.NoError(t, g.options.Topology.Update(&nodepb.Topology{Version: 1, Nodes: []*nodepb.Node{{Name: "c1", StoreId: 1, FormatLevel: logentry.WildcardFormatLevel - 1}}}))
	digestID, _ := token.IdentifySecret("secret")
	revocation := &secretRevocation{digestID: digestID, mayBeNative: true, hasTombstone: true}
	call := &writeCall{ctx: t.Context(), writeSender: writeSender{gateway: g, principal: &nodepb.Principal{Operator: true}}}
	call.revokeWildcardIDs([]*secretRevocation{revocation})
	call.secrets = []*secretRevocation{revocation}
	results := []*tessalyv1.WriteResult{{}}
	require.NoError(t, call.reportSecrets(results, nil))
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, results[0].GetError().GetReason())
	require.Contains(t, results[0].GetError().GetMessage(), `store="c1" has format_level=2`)

	require.NoError(t, g.options.Topology.Update(&nodepb.Topology{Version: 2, Nodes: []*nodepb.Node{
		{Name: "c1", StoreId: 1, FormatLevel: logentry.WildcardFormatLevel}, {Name: "gateway-c1", Gateway: true, FormatLevel: logentry.AliasFormatLevel},
	}}))
	require.NoError(t, g.checkWildcardsEnforced())
}
