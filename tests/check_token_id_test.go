package tests

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The ID of an imported token cannot be computed from its secret, so only the gateway can name it.
func TestValidCheckNamesItsTokenIDOnEveryInterface(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	issued := c.createAccountWithToken(ledgerAccount, "ledger:read")
	imported := c.requireImport(client.ImportImported, describeImport(ledgerAccount, "imported-secret"))
	callers := map[string]protocolCaller{
		"gateway": c.openProtocolCaller("a1", c.getOperatorFiles()),
		"agent":   c.startAgent(filepath.Join(t.TempDir(), "s"), "tessaly:check"),
	}
	for secret, expected := range map[string]string{issued.Token: issued.TokenID, "imported-secret": imported.TokenID} {
		require.NotEmpty(t, expected)
		require.Equal(t, expected, c.checkUntilAnswered(c.operator, secret).TokenID)
		require.Equal(t, expected, c.newRunner().withStdin(secret).runJSON(exitSuccess, "token", "check").TokenID)
		for name, caller := range callers {
			subrequest := caller.sendUntilAnswered(http.MethodGet, "/v1/auth", "", "Authorization", "Bearer "+secret)
			require.Equal(t, expected, subrequest.header.Get("Tessaly-Token-Id"), name)

			var answer struct {
				TokenID string `json:"token_id"`
				JTI     string `json:"jti"`
			}
			check := caller.sendUntilAnswered(http.MethodPost, "/v1/check", fmt.Sprintf(`{"token": %q}`, secret))
			require.NoError(t, json.Unmarshal([]byte(check.body), &answer))
			require.Equal(t, expected, answer.TokenID, name)
			introspection := caller.sendUntilAnswered(http.MethodPost, "/oauth2/introspect", encodeTokenForm(secret), "Content-Type", formContentType)
			require.NoError(t, json.Unmarshal([]byte(introspection.body), &answer))
			require.Equal(t, expected, answer.JTI, name)
		}
	}
}
