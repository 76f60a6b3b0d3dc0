package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/cluster/topology"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

// With a node of the first release, the step revokes no wildcard ID.
func TestRevocationByDigestDuringAnUpgradeCoversLaterTokensOrFails(t *testing.T) {
	g := &Gateway{}
	g.options.Topology = topology.NewCache()
	require.NoError(t, g.options.Topology.Update(&nodepb.Topology{Version: 1, Nodes: []*nodepb.Node{{Name: "c1", FormatLevel: logentry.AliasFormatLevel - 1}}}))
	digestID, _ := token.IdentifySecret("secret")
	revocation := &secretRevocation{digestID: digestID, mayBeNative: true, hasTombstone: true}
	call := &writeCall{writeSender: writeSender{gateway: g, principal: &nodepb.Principal{Operator: true}}}
	call.revokeWildcardIDs(t.Context(), []*secretRevocation{revocation})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, revocation.nativeErr) })
}
