package store

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
)

// The gateway has accepted the certificate, as it did when a call in progress began.
func TestOperatorThatTheStoresDenyCannotOpenOrCancelARestore(t *testing.T) {
	var isDenied atomic.Bool
	leader := startCluster(t, func(options *Options) {
		options.IsDenied = func(entry string) bool { return isDenied.Load() && entry == "serial:1" }
	}).waitForLeader(0)
	service, stolen := nodepb.NewRestoreControlServiceClient(leader.cluster.connect(nil, leader)), proto.CloneOf(operator)
	stolen.DenyEntries = []string{"serial:1"}
	targetTime := leader.write(buildCreateAccount("account", nil)).GetCommitTime()
	openJob := func(jobID, prefix string) (*nodepb.RestoreJobsResponse, error) {
		return service.OpenRestoreJob(newContext(t), &nodepb.OpenRestoreJobRequest{
			Principal: stolen, JobId: jobID, Specification: &tessalyv1.RestoreSpecification{Range: &tessalyv1.KeyRange{Prefix: prefix}, TargetTime: targetTime},
		})
	}
	response, err := openJob("earlier", "app/")
	require.NoError(t, err)
	require.Nil(t, response.GetError())

	isDenied.Store(true)
	_, err = openJob("later", "other/")
	require.ErrorContains(t, err, "deny list")
	_, err = service.CancelRestoreJob(newContext(t), &nodepb.CancelRestoreJobRequest{Principal: stolen, JobId: "earlier"})
	require.ErrorContains(t, err, "deny list")
}
