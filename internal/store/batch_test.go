package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

func TestWriteThatItsGatewayHeldTooLongHasNoEffect(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	request := buildRequest(t, buildCreateAccount("payments", nil))
	request.ArrivalTime = time.Now().Add(-2 * registry.MaxWriteDelay).UnixNano()
	_, err := leader.shards.Write(newContext(t), request)
	requireCode(t, codes.DeadlineExceeded, err)

	request.RequestId, request.ArrivalTime = "another", time.Now().UnixNano()
	response, err := leader.shards.Write(newContext(t), request)
	require.NoError(t, err)
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED, response.GetResults()[0].GetError().GetReason())
}
