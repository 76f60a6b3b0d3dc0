package tests

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestWorkloadRevokesInvalidTokens(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	plain, caller := c.createAccountWithToken(ledgerAccount), c.openWorkloadCaller("b1")
	secret := c.commitWrite(client.IssueToken{Account: ledgerAccount, ClientSecret: true}).Token
	grant := encodeClientGrant(ledgerAccount, secret)
	revoke := func(text string) int {
		return caller.postOAuthForm("/oauth2/revoke", encodeTokenForm(text)+"&client_secret="+secret).statusCode
	}

	const importedSecret = "secret-of-another-system-0123456789"
	digest := sha256.Sum256([]byte(importedSecret))
	c.requireImport(client.ImportImported, client.ImportedToken{Account: ledgerAccount, SHA256: hex.EncodeToString(digest[:]), ExpireTime: time.Now().Add(time.Hour)})
	for _, validToken := range []string{plain.Token, importedSecret, `"` + importedSecret + `"`, "Authorization: Bearer " + importedSecret} {
		require.Equal(t, http.StatusBadRequest, revoke(validToken))
	}
	for _, invalidText := range []string{plain.Token[:len(plain.Token)-1], "unknown-secret-of-another-system"} {
		require.Equal(t, http.StatusOK, revoke(invalidText))
	}

	marked := caller.obtainToken(grant)
	require.Equal(t, http.StatusOK, revoke("\uFEFF"+marked.AccessToken+"\n"))
	c.requireInvalid(marked.AccessToken, client.InvalidRevoked)

	deleted := caller.obtainToken(grant)
	c.commitWrite(client.DeleteToken{TokenID: deleted.TokenID})
	require.Equal(t, http.StatusOK, revoke(deleted.AccessToken))
	c.requireInvalid(deleted.AccessToken, client.InvalidRevoked)

	expiring := caller.obtainToken(grant + "&expires_in=600")
	c.stepClocks(20 * time.Minute)
	require.Equal(t, http.StatusOK, caller.postOAuthForm("/oauth2/revoke", encodeTokenForm(expiring.AccessToken)).statusCode)
}
