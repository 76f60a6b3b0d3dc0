package tests

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// generateUnsentRequestID returns the ID that writer generates for operation.
func (c *testCluster) generateUnsentRequestID(writer *client.Client, operation client.Operation) string {
	cancelled, cancel := context.WithCancel(c.ctx)
	cancel()
	_, err := writer.Write(cancelled, operation)
	var failure *client.Error
	require.ErrorAs(c.t, err, &failure)
	require.NotEmpty(c.t, failure.RequestID)
	return failure.RequestID
}

// No store knows the request for which the client generated the ID, as if that were still in transit.
func TestRequestIDOfTheGoClientIsRejectedForOtherRecords(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	names := c.createAccountOnEveryShard()
	admin := c.openAdminClient("a1", c.createAccountWithToken("services/admin", "tessaly:write", "tessaly:revoke").Token)
	requestID := c.generateUnsentRequestID(admin, client.DeleteAccount{Name: names[0]})
	deleteAccount := func(name string) error {
		_, err := callUntilAnswered(c, func() (client.WriteResult, error) {
			return admin.Write(c.ctx, client.DeleteAccount{Name: name}, client.WithRequestID(requestID))
		})
		return err
	}
	require.Equal(t, client.ReasonRequestIDReused, client.ReasonOf(deleteAccount(names[1])))
	require.NoError(t, deleteAccount(names[0]))
}

func TestRepeatWithoutTheTagOfItsRequestIDHasNoEffect(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	adminToken, creation := c.createAccountWithToken("services/admin", "tessaly:write").Token, client.CreateAccount{Name: ledgerAccount}
	admin := c.openAdminClient("a1", adminToken)
	requestID := c.generateUnsentRequestID(admin, creation)
	service, ctx := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")), metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+adminToken)
	createAccount := func(requestID string) error {
		_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
			return service.CreateAccount(ctx, &tessalyv1.CreateAccountRequest{Name: ledgerAccount, RequestId: requestID})
		})
		return err
	}
	require.NoError(t, createAccount(requestID))
	c.commitWrite(client.DeleteAccount{Name: ledgerAccount})

	truncatedID, _, _ := strings.Cut(requestID, ".")
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(createAccount(truncatedID)))
	_, err := admin.Write(c.ctx, creation, client.WithRequestID(truncatedID))
	require.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err))
	require.NoError(t, createAccount(requestID))
	_, err = callUntilAnswered(c, func() (client.Account, error) { return c.operator.GetAccount(c.ctx, ledgerAccount) })
	require.Equal(t, client.ReasonNotFound, client.ReasonOf(err))
}
