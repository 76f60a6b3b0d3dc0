package tests

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// A call with an earlier call's request ID is what a delayed attempt of that call looks like to a node.
func TestDelayedOperatorCallsUndoNothing(t *testing.T) {
	c := startCluster(t, devcluster.Options{DisableVault: true, ShardCount: 1, NodesPerZone: 2})
	cluster := tessalyv1.NewClusterServiceClient(c.dialGateway("b1"))
	callUntilDecided := func(requestID string, call func(context.Context) error) (reason tessalyv1.ErrorReason) {
		c.waitUntil(func() error {
			err := call(metadata.AppendToOutgoingContext(c.ctx, "tessaly-request-id", requestID))
			reason = apierror.ReasonOf(err)
			return expectTrue(reason != client.ReasonUnavailable, "%v", err)
		})
		return reason
	}
	drain := func(name string, cancels bool) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := cluster.DrainNode(ctx, &tessalyv1.DrainNodeRequest{Name: name, Cancel: cancels})
			return err
		}
	}
	require.Zero(t, callUntilDecided("needless", drain("a1", true)))
	require.Zero(t, callUntilDecided("first", drain("a1", false)))
	require.Zero(t, callUntilDecided("needless", drain("a1", true)))
	// Only a drained a1 makes this fail.
	require.Equal(t, client.ReasonFailedPrecondition, callUntilDecided("last-store", drain("a2", false)))

	require.Zero(t, callUntilDecided("cancellation", drain("a1", true)))
	require.Equal(t, client.ReasonFailedPrecondition, callUntilDecided("last-store", drain("a2", false)))
	require.Zero(t, callUntilDecided("first", drain("a1", false)))
	require.Zero(t, callUntilDecided("other-store", drain("a2", false)))

	expired := metadata.AppendToOutgoingContext(c.ctx, tessalyv1.AttemptTimeMetadataKey, strconv.FormatInt(time.Now().Add(-time.Hour).UnixNano(), 10))
	_, err := cluster.SetVotersPerZone(expired, &tessalyv1.SetVotersPerZoneRequest{VotersPerZone: 1})
	require.Equal(t, client.ReasonAttemptExpired, apierror.ReasonOf(err), "%v", err)
	restore := client.Restore{Range: client.KeyRange{Prefix: "payments/"}, TargetTime: time.Now().Add(-time.Minute)}
	_, err = tessalyv1.NewRestoreServiceClient(c.dialGateway("b1")).OpenRestore(expired, &tessalyv1.OpenRestoreRequest{Specification: restore.BuildSpecification()})
	require.Equal(t, client.ReasonAttemptExpired, apierror.ReasonOf(err), "%v", err)
}
