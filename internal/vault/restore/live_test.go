package restore

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/nodepb"
)

// emptyRowsClient has no live rows. Like gRPC's, its stream ends with the context of the call.
type emptyRowsClient struct {
	nodepb.RestoreApplyServiceClient
}

type emptyRowsStream struct {
	nodepb.RestoreApplyService_ReadLiveRowsClient
	ctx context.Context
}

func (emptyRowsClient) ReadLiveRows(ctx context.Context, _ *nodepb.ReadLiveRowsRequest, _ ...grpc.CallOption) (nodepb.RestoreApplyService_ReadLiveRowsClient, error) {
	return emptyRowsStream{ctx: ctx}, nil
}

func (s emptyRowsStream) Recv() (*nodepb.SnapshotChunk, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	return nil, io.EOF
}

func TestLiveStreamWaitsForANewLeader(t *testing.T) {
	attemptCount := 0
	stream, err := openLiveStream(t.Context(), func(uint32) (Leader, bool) {
		attemptCount++
		return Leader{Client: emptyRowsClient{}}, attemptCount > 2
	}, new(nodepb.ReadLiveRowsRequest))
	require.NoError(t, err)
	require.NoError(t, stream.advance(), "the stream must outlive the retries")
}
