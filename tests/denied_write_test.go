package tests

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// Some of the operations are denied by the caller's scopes alone, and the others by the state of a shard.
func TestDeniedWritesAreCountedAndLeaveNoHistory(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	require.NoError(t, c.SetBalancingSuspended(c.ctx, true))
	adminToken := c.createAccountWithToken("admins/revoker", "tessaly:revoke:search/", "tessaly:write:admins/")
	outside := c.createAccountWithToken(ledgerAccount)
	admin, principal := c.openAdminClient("a1", adminToken.Token), "token:"+adminToken.TokenID
	readLogBytes := func() float64 { return c.readMetric("b1", "tessaly_raft_log_live_bytes") }
	initialBytes := readLogBytes()

	const batchCount, batchSize = 10, 2000
	for range batchCount {
		operations := []client.Operation{client.RevokeToken{TokenID: outside.TokenID}, client.IssueToken{Account: "admins/revoker"}}
		for index := len(operations); index < batchSize; index++ {
			operations = append(operations, client.DeleteAccount{Name: fmt.Sprintf("payments/%d", index)})
		}
		results, err := admin.WriteBatch(c.ctx, operations)
		require.Error(t, err)
		require.Len(t, results, batchSize)
		for _, result := range results {
			require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(result.Err), "error=%v", result.Err)
		}
	}
	// The bound leaves room for the entries of idle shards. A stored denial took 190 bytes.
	require.Less(t, readLogBytes()-initialBytes, 10.0*batchCount*batchSize)
	series := fmt.Sprintf("tessaly_gateway_denied_operations_total{principal=%q}", principal)
	require.EqualValues(t, batchCount*batchSize, c.readMetric("a1", series))

	_, readErr := admin.GetAccount(c.ctx, ledgerAccount)
	require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(readErr))
	require.EqualValues(t, batchCount*batchSize+1, c.readMetric("a1", series))
	require.Equal(t, 1, strings.Count(c.readLog("a1"), "principal="+principal), "the log has one line per principal and minute")
	c.requireValid(outside.Token)
}
