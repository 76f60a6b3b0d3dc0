package workload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// rebuiltRegistry refuses the request IDs that do not show a time after rebuildTime.
type rebuiltRegistry struct {
	registryService
	rebuildTime time.Time
}

func (r rebuiltRegistry) BatchWrite(_ context.Context, request *tessalyv1.BatchWriteRequest, _ ...grpc.CallOption) (*tessalyv1.BatchWriteResponse, error) {
	if requestid.GetPrefixTime(request.RequestId) <= r.rebuildTime.UnixNano() {
		return nil, apierror.New(client.ReasonUnavailable, lostRequestIDsMessage)
	}
	return &tessalyv1.BatchWriteResponse{Results: []*tessalyv1.WriteResult{{}}}, nil
}

func TestShardThatHasLostRequestIDsAcceptsDatedOnes(t *testing.T) {
	destination := &gateway{name: "a1", registry: rebuiltRegistry{rebuildTime: time.Now().Add(-time.Hour)}}
	load := &Workload{recorder: history.NewRecorder()}
	sendWrite := func() *history.Event {
		return load.attemptWrite(t.Context(), destination, protocolBatch, history.CreateAccount, history.Request{ID: load.generateRequestID(), Account: "a"})
	}
	require.Contains(t, sendWrite().Detail, lostRequestIDsMessage)
	load.DateRequestIDs()
	require.Equal(t, history.OK, sendWrite().Outcome)
}
