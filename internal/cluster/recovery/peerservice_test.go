package recovery

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/cluster/topology"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

// Such a recovery starts only when the decider returns, although its shards may serve again by then.
func TestIsolatedDeciderStoresNoRecoveryAlone(t *testing.T) {
	credentials := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "a1"})
	m := NewManager(Options{Topology: topology.NewCache(), Credentials: credentials})
	m.dialPeer = func(string) (nodepb.RecoveryPeerServiceClient, error) { return nil, errors.New("unreachable") }
	next := buildTopology(testEpoch)
	next.ClusterId = credentials.Identity().ClusterID

	_, err := (&peerService{manager: m}).ReplaceTopology(t.Context(), &nodepb.ReplaceTopologyRequest{Topology: next, Recipients: []string{"b1", "c1"}})
	require.Equal(t, err == nil, m.options.Topology.Get() != nil)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Nil(t, m.options.Topology.Get()) })
}
