package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
)

func TestAttemptsOfAnOperatorCallShareARequestIDAndHaveATime(t *testing.T) {
	for name, test := range map[string]struct {
		call     func(*client.Client) error
		expected tessalyv1.ErrorReason
	}{
		"drain": {expected: client.ReasonNotFound, call: func(c *client.Client) error {
			_, err := tessalyv1.NewClusterServiceClient(c.Connection()).DrainNode(t.Context(), new(tessalyv1.DrainNodeRequest))
			return err
		}},
		"rule revocation": {expected: client.ReasonNotFound, call: func(c *client.Client) error {
			_, err := c.RevokeFederationRule(t.Context(), "ledger")
			return err
		}},
		// No shard records this rejection, so the first attempt may still succeed.
		"restore cancellation": {expected: client.ReasonUnavailable, call: func(c *client.Client) error {
			_, err := c.CancelRestore(t.Context(), "job")
			return err
		}},
	} {
		cluster, attempts := startMockCluster(t, "a", "b"), make(chan metadata.MD, 100)
		cluster.setHandler(func(ctx context.Context, callIndex int, request proto.Message) (proto.Message, error) {
			received, _ := metadata.FromIncomingContext(ctx)
			if revocation, isRevocation := request.(*tessalyv1.RevokeFederationRuleRequest); isRevocation {
				received.Set(tessalyv1.RequestIDMetadataKey, revocation.GetRequestId())
			}
			if attempts <- received; callIndex == 0 {
				return nil, apierror.New(client.ReasonUnavailable, "no leader")
			}
			return nil, apierror.New(client.ReasonNotFound, "absent")
		})
		require.Equal(t, test.expected, client.ReasonOf(test.call(cluster.openClient(t))), name)
		first, second := <-attempts, <-attempts
		require.NotEmpty(t, first.Get(tessalyv1.RequestIDMetadataKey)[0], name)
		require.Equal(t, first.Get(tessalyv1.RequestIDMetadataKey), second.Get(tessalyv1.RequestIDMetadataKey), name)
		require.Len(t, second.Get(tessalyv1.AttemptTimeMetadataKey), 1, name)
	}
}
