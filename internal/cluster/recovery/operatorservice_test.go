package recovery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/peers"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
)

type mockPeer struct {
	nodepb.RecoveryPeerServiceClient
	response *nodepb.InspectGroupsResponse
}

func (p mockPeer) InspectGroups(context.Context, *nodepb.InspectGroupsRequest, ...grpc.CallOption) (*nodepb.InspectGroupsResponse, error) {
	return p.response, nil
}

// buildTopology returns one store with one shard. An epoch of zero means that it has had no recovery.
func buildTopology(epoch uint64) *nodepb.Topology {
	return &nodepb.Topology{
		Version: max(epoch, 1), ShardCount: 1, Nodes: []*nodepb.Node{{Name: "a1", StoreId: 1}},
		Metadata: new(nodepb.GroupPlacement), Shards: []*nodepb.GroupPlacement{{Epoch: epoch}},
	}
}

// newTestManager returns a manager that knows of no recovery, and whose peer answers with response.
func newTestManager(t *testing.T, response *nodepb.InspectGroupsResponse) *Manager {
	m := NewManager(Options{
		Topology: topology.NewCache(), Monitor: new(peers.Monitor),
		AuthorizeOperator: func(context.Context) (pki.Identity, error) { return pki.Identity{}, nil },
	})
	m.dialPeer = func(string) (nodepb.RecoveryPeerServiceClient, error) { return mockPeer{response: response}, nil }
	require.NoError(t, m.options.Topology.Update(buildTopology(0)))
	return m
}

func TestStatusWaitsForTheTopologyOfARecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestManager(t, &nodepb.InspectGroupsResponse{TopologyVersion: testEpoch})
		timer := time.AfterFunc(peerTimeout, func() { assert.NoError(t, m.options.Topology.Update(buildTopology(testEpoch))) })
		defer timer.Stop()
		status, err := m.GetOperatorService().GetRecovery(t.Context(), new(tessalyv1.GetRecoveryRequest))
		require.NoError(t, err)
		require.Len(t, status.GetShards(), 1)
		require.EqualValues(t, testEpoch, status.GetShards()[0].GetEpoch())
	})
}

func TestStatusIsUnavailableWhileTheTopologyIsOutdated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestManager(t, &nodepb.InspectGroupsResponse{TopologyVersion: testEpoch})
		_, err := m.GetOperatorService().GetRecovery(t.Context(), new(tessalyv1.GetRecoveryRequest))
		require.Equal(t, reasonUnavailable, apierror.ReasonOf(err))
	})
}
