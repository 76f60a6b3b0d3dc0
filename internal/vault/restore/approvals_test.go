package restore

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestUnreadableApprovalIsReportedAndCanBeRepeated(t *testing.T) {
	options := Options{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, saveApproval(options.Directory, &vaultv1.RestoreApproval{FormatVersion: approvalFormatVersion, JobId: "intact"}))
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, "damaged.json"), []byte(`{"job_id": "dam`), 0o600))
	manager, err := NewManager(options)
	require.NoError(t, err)
	require.NotNil(t, manager.GetApproval("intact").GetApproval())
	require.Nil(t, manager.GetApproval("damaged").GetApproval())
	require.Contains(t, manager.GetApproval("damaged").GetProblems()[0], "damaged.json")

	require.NoError(t, manager.recordApproval(&vaultv1.RestoreApproval{FormatVersion: approvalFormatVersion, JobId: "damaged"}))
	require.Empty(t, manager.GetApproval("damaged").GetProblems())
}

// observingLeader calls observe before each read of a job.
type observingLeader struct {
	*mockJobLeader
	observe func()
}

func (l observingLeader) GetRestoreJobs(ctx context.Context, request *nodepb.GetRestoreJobsRequest, _ ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error) {
	l.observe()
	return l.mockJobLeader.GetRestoreJobs(ctx, request)
}

func TestTargetTimeIsKeptWhileItsApprovalIsValidated(t *testing.T) {
	shard, targetTime := archiveStates(t, registrytest.Rows{}, registrytest.Rows{})
	var manager *Manager
	var keptTime time.Time
	leader := observingLeader{newMockJobLeader(shard, targetTime, nil), func() { keptTime = manager.FindOldestTargetTime() }}
	manager, err := NewManager(Options{
		Archive: historytest.OpenArchive(t, historytest.NewOptions(t), 1), Directory: t.TempDir(), Clock: new(historytest.Clock),
		FindLeader: func(uint32) (Leader, bool) { return Leader{Client: leader}, true },
	})
	require.NoError(t, err)
	request := &vaultv1.ApproveRestoreRequest{JobId: "job", Specification: leader.job.GetSpecification()}
	leader.job.Specification = nil
	require.ErrorContains(t, manager.ApproveRestore(t.Context(), request, "operator"), "has specification")
	require.True(t, keptTime.Equal(targetTime), "kept_time=%s", keptTime)
	require.Zero(t, manager.FindOldestTargetTime())
}
