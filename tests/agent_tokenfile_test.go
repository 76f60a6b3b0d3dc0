package tests

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/client/middleware"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

func TestAgentReplacesARevokedTokenThatAProtectedServiceRefuses(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	issuer, tokenFile := startLoopbackIssuer(t), filepath.Join(t.TempDir(), "token")
	c.createAccountWithToken(ledgerAccount, "read")
	c.createFederationRule("ledger", issuer)
	c.startAgentWithFlags(loopbacktest.ReserveAddress(t), "--config", c.writeAgentProfile("tessaly:check"), "--token-audience", "ledger",
		"--identity-file", writeTemporaryFile(t, issuer.signAssertion(nil)+"\r\n"), "--token-file", tokenFile)

	requirement, err := client.NewRequirement([]string{"read"}, "ledger")
	require.NoError(t, err)
	service := httptest.NewServer(middleware.New(c.operator, requirement).Handler(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(response).Flush()
		<-request.Context().Done()
	})))
	defer service.Close()
	openStream := func(secret string, expectedStatus int) (body io.ReadCloser) {
		c.waitUntil(func() error {
			request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, service.URL, nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+secret)
			response, err := service.Client().Do(request)
			if err != nil {
				return err
			}
			t.Cleanup(func() { _ = response.Body.Close() })
			require.Contains(t, []int{expectedStatus, http.StatusServiceUnavailable}, response.StatusCode)
			body = response.Body
			return expectTrue(response.StatusCode == expectedStatus, "status=%d", response.StatusCode)
		})
		return body
	}

	var secret string
	for round := range 3 {
		previous := secret
		c.waitUntil(func() error {
			content, err := os.ReadFile(tokenFile)
			require.NoError(t, err)
			secret = string(content)
			return expectTrue(secret != previous, "the token file still has the revoked token")
		})
		stream := openStream(secret, http.StatusOK)
		if round == 1 {
			require.NoError(t, c.KillNodes("a1"))
		}
		tokenID, err := client.ComputeTokenID(secret)
		require.NoError(t, err)
		c.commitWrite(client.RevokeToken{TokenID: tokenID})
		_, err = io.ReadAll(stream)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		openStream(secret, http.StatusUnauthorized)
	}
}

// Behind a load balancer, the addresses that the gateways advertise are unreachable.
func TestTokenIsObtainedThroughTheAddressOfTheProfile(t *testing.T) {
	c := startCluster(t, devcluster.Options{DisableVault: true, ConfigOverrides: map[string]any{
		"advertise.grpc_address": loopbacktest.ReserveAddress(t), "advertise.http_address": loopbacktest.ReserveAddress(t),
	}})
	issuer, tokenFile := startLoopbackIssuer(t), filepath.Join(t.TempDir(), "token")
	c.createAccountWithToken(ledgerAccount, "read", "write")
	c.createFederationRule("ledger", issuer)
	c.startAgentWithFlags(loopbacktest.ReserveAddress(t), "--config", c.writeAgentProfile("tessaly:check"), "--token-scope", "read",
		"--identity-file", writeTemporaryFile(t, issuer.signAssertion(nil)), "--token-file", tokenFile)

	secret, err := os.ReadFile(tokenFile)
	require.NoError(t, err)
	result, err := c.operator.Check(c.ctx, string(secret))
	require.NoError(t, err)
	require.True(t, result.Valid)
	require.Equal(t, []string{"read"}, result.Scopes)
}
