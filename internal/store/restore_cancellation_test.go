package store

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// removeAdminTokenInJob leaves the job open, and returns a write that was authenticated just before the step.
func removeAdminTokenInJob(t *testing.T, leader *testNode) *nodepb.WriteRequest {
	scopes := []string{"tessaly:write"}
	creation, issuance := buildCreateAccount("admin", nil), buildIssueToken("admin")
	creation.GetCreateAccount().Scopes, issuance.GetIssueToken().Scopes = scopes, scopes
	account := leader.write(creation)
	id, err := token.ParseID(leader.write(issuance).GetTokenId())
	require.NoError(t, err)
	leader.openRestoreJob(0, account.GetCommitTime())
	request := buildRequest(t, buildCreateAccount("account", nil))
	request.Principal = &nodepb.Principal{Name: registry.TokenPrincipalPrefix + id.String(), Account: "admin", Scopes: scopes}
	request.AuthorizationDeadline = time.Now().Add(registry.AuthorizationLifetime).UnixNano()

	removal := &nodepb.RestoreStep_RemoveToken{RemoveToken: &nodepb.TokenRemoval{AccountUid: account.GetAccountUid(), TokenId: id[:]}}
	response, err := leader.connectRestoreApplyService().ApplyRestoreSteps(newContext(t), &nodepb.ApplyRestoreStepsRequest{
		JobId: testJobID, Steps: []*nodepb.RestoreStep{{Account: "admin", TargetUid: account.GetAccountUid(), Action: removal}},
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.GetJobs()[0].GetReport().GetTokensRemoved())
	return request
}

type jobCanceller interface {
	CancelRestoreJob(context.Context, *nodepb.CancelRestoreJobRequest, ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error)
	GetRestoreJobs(context.Context, *nodepb.GetRestoreJobsRequest, ...grpc.CallOption) (*nodepb.RestoreJobsResponse, error)
}

func TestNoWriteCommitsAfterTheEndOfACancelledRestoreThatRemovedItsAdminToken(t *testing.T) {
	for caller, timeout := range map[string]time.Duration{"gateway": time.Minute, "vault": time.Minute, "interrupted": 200 * time.Millisecond} {
		t.Run(caller, func(t *testing.T) {
			leader := startCluster(t, nil).waitForLeader(0)
			var service jobCanceller = nodepb.NewRestoreControlServiceClient(leader.cluster.connect(nil, leader))
			if caller == "vault" {
				service = leader.connectRestoreApplyService()
			}
			request, ctx := removeAdminTokenInJob(t, leader), newContext(t)
			var job *logentry.RestoreJobRow
			for job.GetState() != tessalyv1.RestoreState_RESTORE_STATE_CANCELLED {
				callCtx, cancel := context.WithTimeout(ctx, timeout)
				response, err := service.CancelRestoreJob(callCtx, &nodepb.CancelRestoreJobRequest{JobId: testJobID})
				if cancel(); err != nil {
					response, err = service.GetRestoreJobs(ctx, &nodepb.GetRestoreJobsRequest{JobId: testJobID})
				}
				require.NoError(t, err)
				job = response.GetJobs()[0]
			}
			_, err := leader.shards.Write(ctx, request)
			require.ErrorContains(t, err, "checked the credential too long ago")
			require.Greater(t, job.GetCloseTime(), request.GetAuthorizationDeadline())
		})
	}
}
