package tests

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestOAuthRevocationOfASavedTokenTakesEffectOrFails(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	secret, caller := c.createAccountWithToken(ledgerAccount).Token, c.openProtocolCaller("a1", c.getOperatorFiles())
	revokeToken := func(text string) (statusCode int) {
		return caller.sendUntilAnswered(http.MethodPost, "/oauth2/revoke", encodeTokenForm(text), "Content-Type", formContentType).statusCode
	}
	for index, text := range []string{`"` + secret + `"`, "Bearer " + secret, secret + "\n" + secret, "imported-secret\n", "my_tsr_token=" + secret, "tsr_" + secret} {
		assert.Equal(t, http.StatusBadRequest, revokeToken(text), "index=%d", index)
	}
	c.requireValid(secret)
	assert.Equal(t, http.StatusOK, revokeToken("\uFEFF"+secret+"\r\n"))
	c.requireInvalid(secret, tessalyv1.InvalidReason_INVALID_REASON_REVOKED)

	repeated := caller.sendUntilAnswered(http.MethodPost, "/oauth2/revoke", encodeTokenForm(secret), "Content-Type", formContentType)
	assert.Contains(t, repeated.header.Get("Content-Type"), "application/json")
	assert.JSONEq(t, "{}", repeated.body)
}

func TestOAuthRevokesAnImportedSecretWithTextAroundIt(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	issued, caller := c.createAccountWithToken(ledgerAccount), c.openProtocolCaller("a1", c.getOperatorFiles())
	revokeToken := func(text string) (statusCode int) {
		return caller.sendUntilAnswered(http.MethodPost, "/oauth2/revoke", encodeTokenForm(text), "Content-Type", formContentType).statusCode
	}
	longest := strings.Repeat("s", token.MaxImportedLength)
	for secret, text := range map[string]string{
		"first": " first", "second": "\ufeffsecond ", "third": `"third"`, "fourth": `bearer  "fourth"`, "'fifth'": "'fifth'", longest: "Bearer " + longest,
	} {
		c.requireImport(client.ImportImported, describeImport(ledgerAccount, secret))
		assert.Equal(t, http.StatusOK, revokeToken(text))
		c.requireInvalid(secret, client.InvalidRevoked)
	}
	assert.Equal(t, http.StatusBadRequest, revokeToken(issued.TokenID))

	for secret, texts := range map[string][]string{
		"c2l4dGg=":  {"Authorization: Bearer c2l4dGg=", "token=c2l4dGg=", `{"token": "c2l4dGg="}`, "c2l4dGg=,", "tsr_key=c2l4dGg=", strings.Repeat("a ", 50) + "c2l4dGg="},
		`"seventh"`: {`Bearer "seventh"`},
		"\teighth":  {"\"\teighth\""},
	} {
		c.requireImport(client.ImportImported, describeImport(ledgerAccount, secret))
		for index, text := range texts {
			assert.Equal(t, http.StatusBadRequest, revokeToken(text), "index=%d", index)
		}
		c.requireValid(secret)
	}
	assert.Equal(t, http.StatusOK, revokeToken("Authorization: Bearer unknown="))
}
