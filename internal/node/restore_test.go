package node_test

import (
	"encoding/json"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/pki"
)

// connectAsOperator returns a connection to a gateway with the operator's certificate.
func (c *testCluster) connectAsOperator(name string) *grpc.ClientConn {
	operator, err := pki.Load(pki.Files{
		LiveCAFile: c.directory.CAFile(), CertificateFile: c.directory.OperatorCertificateFile(), KeyFile: c.directory.OperatorKeyFile(),
	})
	require.NoError(c.t, err)
	connection, err := grpc.NewClient(c.loadConfig(name).Listen.GRPCAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(operator.ClientConfig(pki.RoleNode, name))), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, connection.Close()) })
	return connection
}

func buildOpenRequest(jobID, prefix string, blockedPrincipals ...string) *tessalyv1.OpenRestoreRequest {
	return &tessalyv1.OpenRestoreRequest{JobId: jobID, Specification: &tessalyv1.RestoreSpecification{
		Range: &tessalyv1.KeyRange{Prefix: prefix}, TargetTime: timestamppb.Now(), BlockedPrincipals: blockedPrincipals,
	}}
}

func TestRestoreService(t *testing.T) {
	c := startTestCluster(t)
	connection := c.connectAsOperator("a1")
	first, second := tessalyv1.NewRestoreServiceClient(connection), tessalyv1.NewRestoreServiceClient(c.connectAsOperator("b1"))

	t.Run("an unset field widens no range", func(t *testing.T) {
		for _, keyRange := range []*tessalyv1.KeyRange{nil, {}, {Start: "pay/"}, {End: "pay/"}} {
			request := buildOpenRequest("", "")
			request.Specification.Range = keyRange
			_, err := first.OpenRestore(t.Context(), request)
			require.Equal(t, codes.InvalidArgument, status.Code(err), "range=%v", keyRange)
			request.AllowUnboundedRange = true
			job, err := first.OpenRestore(t.Context(), request)
			require.NoError(t, err)
			_, err = first.CancelRestore(t.Context(), &tessalyv1.CancelRestoreRequest{JobId: job.GetJobId()})
			require.NoError(t, err)
		}
	})

	t.Run("a fence blocks a principal on every shard until an operator cancels", func(t *testing.T) {
		c.runSuccessfully("account", "create", "automation", "--scope", "tessaly:write")
		var admin struct {
			Token   string
			TokenID string `json:"token_id"`
		}
		require.NoError(t, json.Unmarshal([]byte(c.runSuccessfully("token", "issue", "automation", "--scope", "tessaly:write", "--json")), &admin))
		adminContext := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+admin.Token)
		requireCreations := func(expected codes.Code) {
			for index := range 4 * shardCount {
				_, err := tessalyv1.NewRegistryServiceClient(connection).CreateAccount(adminContext, &tessalyv1.CreateAccountRequest{Name: fmt.Sprint("pay/", index)})
				require.Equal(t, expected, status.Code(err), "error: %v", err)
			}
		}
		request := buildOpenRequest("", "pay/", "token:"+admin.TokenID)
		_, err := first.OpenRestore(adminContext, request)
		require.Equal(t, codes.PermissionDenied, status.Code(err))

		opened, err := first.OpenRestore(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, tessalyv1.RestoreState_RESTORE_STATE_OPEN, opened.GetState())
		requireCreations(codes.PermissionDenied)
		_, err = first.CancelRestore(adminContext, &tessalyv1.CancelRestoreRequest{JobId: opened.GetJobId()})
		require.Equal(t, codes.PermissionDenied, status.Code(err))

		request.JobId = opened.GetJobId()
		repeated, err := second.OpenRestore(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, opened.GetOpenTime().AsTime(), repeated.GetOpenTime().AsTime())

		_, err = second.CancelRestore(t.Context(), &tessalyv1.CancelRestoreRequest{JobId: opened.GetJobId()})
		require.NoError(t, err)
		cancelled, err := first.GetRestore(t.Context(), &tessalyv1.GetRestoreRequest{JobId: opened.GetJobId()})
		require.NoError(t, err)
		require.Equal(t, tessalyv1.RestoreState_RESTORE_STATE_CANCELLED, cancelled.GetState())
		require.NotNil(t, cancelled.GetCloseTime())
		requireCreations(codes.OK)
	})

	t.Run("exactly one of concurrent overlapping jobs opens", func(t *testing.T) {
		var group sync.WaitGroup
		results := make([]codes.Code, 4)
		for index, client := range []tessalyv1.RestoreServiceClient{first, second, first, second} {
			group.Go(func() {
				_, err := client.OpenRestore(t.Context(), buildOpenRequest(fmt.Sprint("job-", index), "web/"))
				results[index] = status.Code(err)
			})
		}
		group.Wait()
		require.ElementsMatch(t, []codes.Code{codes.OK, codes.FailedPrecondition, codes.FailedPrecondition, codes.FailedPrecondition}, results)
		list, err := first.ListRestores(t.Context(), &tessalyv1.ListRestoresRequest{})
		require.NoError(t, err)
		require.Len(t, list.GetRestores(), 1)
		require.Equal(t, tessalyv1.RestoreState_RESTORE_STATE_OPEN, list.GetRestores()[0].GetState())
	})

	t.Run("an unknown job cannot be cancelled", func(t *testing.T) {
		_, err := first.CancelRestore(t.Context(), &tessalyv1.CancelRestoreRequest{JobId: "mistyped"})
		require.Equal(t, codes.NotFound, status.Code(err))
	})
}
