package restore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// earlierReleaseLeader has a finished job with a block, and leaves it unchanged.
type earlierReleaseLeader struct {
	nodepb.RestoreApplyServiceClient
}

func (earlierReleaseLeader) GetRestoreJobs(context.Context, *nodepb.GetRestoreJobsRequest, ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	return &nodepb.RestoreJobsResponse{Jobs: []*logentry.RestoreJobRow{{State: tessalyv1.RestoreState_RESTORE_STATE_FINISHED, FenceSequence: 1, Blocking: true}}}, nil
}

func (l earlierReleaseLeader) CancelRestoreJob(ctx context.Context, _ *nodepb.CancelRestoreJobRequest, _ ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	return l.GetRestoreJobs(ctx, nil)
}

func TestIgnoredEndOfABlockIsRepeated(t *testing.T) {
	find := FindLeaderFunc(func(uint32) (Leader, bool) { return Leader{Client: earlierReleaseLeader{}}, true })
	require.False(t, find.tryEndBlocks(t.Context(), &vaultv1.RestoreApproval{FenceSequences: []uint64{1}}))
}
