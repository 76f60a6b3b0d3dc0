package tests

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// No store knows the request for which the client generated the ID, as if that were still in transit.
func TestRequestIDOfTheGoClientIsRejectedForOtherRecords(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	names := c.createAccountOnEveryShard()
	admin := c.openAdminClient("a1", c.createAccountWithToken("services/admin", "tessaly:write", "tessaly:revoke").Token)
	cancelled, cancel := context.WithCancel(c.ctx)
	cancel()
	_, err := admin.Write(cancelled, client.DeleteAccount{Name: names[0]})
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.NotEmpty(t, failure.RequestID)
	deleteAccount := func(name string) error {
		_, err := callUntilAnswered(c, func() (client.WriteResult, error) {
			return admin.Write(c.ctx, client.DeleteAccount{Name: name}, client.WithRequestID(failure.RequestID))
		})
		return err
	}
	require.Equal(t, client.ReasonRequestIDReused, client.ReasonOf(deleteAccount(names[1])))
	require.NoError(t, deleteAccount(names[0]))
}
