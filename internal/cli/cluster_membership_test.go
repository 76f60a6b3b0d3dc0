package cli

import (
	"cmp"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
)

// repeatingCluster removes its only member, and answers as it does to a repeated attempt.
type repeatingCluster struct {
	tessalyv1.ClusterServiceClient
	// status becomes nextStatus one call late, as on a node that learns of a change from the others.
	status, nextStatus *tessalyv1.ClusterStatus
}

func (c *repeatingCluster) GetClusterStatus(context.Context, *tessalyv1.GetClusterStatusRequest, ...grpc.CallOption) (*tessalyv1.ClusterStatus, error) {
	current := c.status
	c.status = cmp.Or(c.nextStatus, current)
	return current, nil
}

func (c *repeatingCluster) RemoveNode(context.Context, *tessalyv1.RemoveNodeRequest, ...grpc.CallOption) (*tessalyv1.ChangeMembershipResponse, error) {
	c.nextStatus = &tessalyv1.ClusterStatus{TopologyVersion: c.status.TopologyVersion + 1}
	return nil, apierror.New(client.ReasonNotFound, "not a member")
}

func TestDrainReportsThatItWaitsForATarget(t *testing.T) {
	source, target := []string{"a1", "b1", "c1"}, []string{"a2", "b1", "c1"}
	shard := &tessalyv1.GroupStatus{Leader: "b1", Placement: source, Voters: source}
	status := &tessalyv1.ClusterStatus{Metadata: &tessalyv1.GroupStatus{Leader: "b1", Placement: target, Voters: target}, Shards: []*tessalyv1.GroupStatus{shard}}
	require.Contains(t, describeRemainingDrain(status, "a1"), "store.minimum_free_space")
	shard.Placement = target
	require.Equal(t, "node a1: 1 groups remain", describeRemainingDrain(status, "a1"))
	shard.Voters = target
	require.Empty(t, describeRemainingDrain(status, "a1"))
}

func TestRemovalSucceedsIfAnUnansweredAttemptCommitted(t *testing.T) {
	cluster := &repeatingCluster{status: &tessalyv1.ClusterStatus{TopologyVersion: 4, Nodes: []*tessalyv1.NodeStatus{{Name: "a2"}}}}
	response, err := removeMember(t.Context(), cluster, "a2")
	require.NoError(t, err)
	require.EqualValues(t, 5, response.TopologyVersion)
	_, err = removeMember(t.Context(), cluster, "a2")
	require.ErrorContains(t, err, "not a member")
}
