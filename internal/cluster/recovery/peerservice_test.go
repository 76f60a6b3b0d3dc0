package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/topology"
)

// Such a recovery would start only when the decider returns, although its shards may serve again by then.
func TestIsolatedDeciderStoresNoRecoveryAlone(t *testing.T) {
	credentials := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "a1"})
	m := NewManager(Options{Self: &nodepb.Node{Name: "a1"}, Topology: topology.NewCache(), Credentials: credentials})
	m.dialPeer = func(string) (nodepb.RecoveryPeerServiceClient, error) { return nil, errors.New("unreachable") }
	next := buildTopology(testEpoch)
	next.ClusterId = credentials.Identity().ClusterID

	_, err := (&peerService{manager: m}).ReplaceTopology(t.Context(), &nodepb.ReplaceTopologyRequest{Topology: next, Recipients: []string{"b1", "c1"}})
	require.ErrorContains(t, err, "none of nodes [b1 c1] has confirmed")
	require.Nil(t, m.options.Topology.Get())
	// Only the replies may have been lost.
	_, err = m.waitForPeersTopology(t.Context())
	require.ErrorContains(t, err, "may have started")
	require.NoError(t, m.checkOfferOutcome(inventory{{Node: &nodepb.Node{Name: "b1"}}}))
}

func TestNodeThatWasPausedStoresNoOutdatedRecovery(t *testing.T) {
	credentials := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: "a1"})
	m := NewManager(Options{Self: &nodepb.Node{Name: "a1"}, Topology: topology.NewCache(), Credentials: credentials, Monitor: peers.NewMonitor(peers.Options{Clock: new(clock.Clock)})})
	next := buildTopology(testEpoch)
	next.ClusterId = credentials.Identity().ClusterID
	replaceTopology := func(deadline time.Time) error {
		_, err := (&peerService{manager: m}).ReplaceTopology(t.Context(), &nodepb.ReplaceTopologyRequest{Topology: next, Deadline: deadline.UnixNano()})
		return err
	}

	require.ErrorContains(t, replaceTopology(time.Now().Add(-time.Second)), "is older than")
	require.Nil(t, m.options.Topology.Get())
	require.NoError(t, replaceTopology(time.Now().Add(time.Hour)))
}
