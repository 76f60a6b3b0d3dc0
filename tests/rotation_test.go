package tests

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The rotating principal may not read.
func TestRotationKeepsTheLifetime(t *testing.T) {
	const lifetime = 90 * 24 * time.Hour
	c := startCluster(t, devcluster.Options{})
	adminToken := c.createAccountWithToken("services/rotator", "tessaly:write:payments/", "tessaly:revoke:payments/").Token
	rotator := c.openClient(func(options *client.Options) { options.AdminToken = adminToken })
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	for name, rotate := range map[string]func(c *testCluster, tokenID string) string{
		"command": func(c *testCluster, tokenID string) string {
			return c.newRunner().runJSON(exitSuccess, "token", "rotate", tokenID).TokenID
		},
		"client": func(c *testCluster, tokenID string) string {
			result, err := rotator.Write(c.ctx, client.RotateToken{TokenID: tokenID})
			require.NoError(c.t, err)
			return result.TokenID
		},
		"client batch": func(c *testCluster, tokenID string) string {
			_, unknownID := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
			results, _ := rotator.WriteBatch(c.ctx, []client.Operation{client.RotateToken{TokenID: unknownID}, &client.RotateToken{TokenID: tokenID}})
			require.Equal(c.t, client.ReasonNotFound, client.ReasonOf(results[0].Err))
			require.NoError(c.t, results[1].Err)
			return results[1].TokenID
		},
		"json": func(c *testCluster, tokenID string) string {
			result := c.openTokenCaller("a1", "Bearer "+adminToken).sendUntilAnswered(http.MethodPost, "/v1/tokens/"+tokenID+":rotate", "")
			var output struct {
				TokenID string `json:"token_id"`
			}
			require.NoError(c.t, json.Unmarshal([]byte(result.body), &output))
			return output.TokenID
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := c.withTest(t)
			record, err := c.operator.GetToken(c.ctx, rotate(c, c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: lifetime}).TokenID))
			require.NoError(t, err)
			require.WithinDuration(t, record.CreateTime.Add(lifetime), record.ExpireTime, time.Minute)
		})
	}

	// The read for a rotation discloses only the times, and only inside the prefix.
	caller := c.openTokenCaller("a1", "Bearer "+adminToken)
	inside := c.commitWrite(client.IssueToken{Account: ledgerAccount, Document: []byte("confidential")}).TokenID
	result := caller.sendUntilAnswered(http.MethodGet, "/v1/tokens/"+inside+"?times_only=true", "")
	require.Regexp(t, `"account": ?"",.*"document": ?"",.*"create_time"`, result.body)
	for _, target := range []string{inside, c.createAccountWithToken("search/indexer").TokenID + "?times_only=true"} {
		require.Equal(t, http.StatusForbidden, caller.sendUntilAnswered(http.MethodGet, "/v1/tokens/"+target, "").statusCode)
	}
}
