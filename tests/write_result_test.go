package tests

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRevocationReportsThatNothingMatched(t *testing.T) {
	const mistypedName = ledgerAccount + "x"
	c := startCluster(t, devcluster.Options{ShardCount: 3})
	issued := c.createAccountWithToken(ledgerAccount)
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "imported-secret"))
	_, unissuedID := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
	revokeSecret := func(secret string) client.Operation {
		return client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)}
	}
	for index, test := range []struct{ mistyped, matching client.Operation }{
		{revokeSecret("mistyped-secret"), revokeSecret("imported-secret")},
		{revokeSecret("mistyped-secret"), revokeSecret(issued.Token)},
		{client.RevokeToken{TokenID: unissuedID}, client.RevokeToken{TokenID: issued.TokenID}},
		{client.RevokeAccountTokens{Account: mistypedName}, client.RevokeAccountTokens{Account: ledgerAccount}},
		{client.RevokePrefix{Prefix: "paymnets/"}, client.RevokePrefix{Prefix: "payments/"}},
		{client.RevokeAccount{Name: mistypedName}, client.RevokeAccount{Name: ledgerAccount}},
	} {
		for expected, operation := range map[bool]client.Operation{true: test.mistyped, false: test.matching} {
			for callIndex := range 2 {
				result, err := c.writeWithRequestID(c.operator, fmt.Sprintf("%d-%t", index, expected), operation)
				require.NoError(t, err)
				assert.Equal(t, expected, result.MatchedNothing, "operation=%#v call_index=%d", operation, callIndex)
			}
		}
	}

	runner := c.newRunner()
	for expected, args := range map[string][]string{
		"no token has the ID " + unissuedID: {"token", "revoke", unissuedID},
		"no account has the name first":     {"token", "revoke", "--yes", "--account", "first"},
		`no account has the prefix "x/"`:    {"token", "revoke", "--yes", "--prefix", "x/"},
		"no account has the name second":    {"account", "revoke", "--yes", "second"},
	} {
		stdout, _ := runner.runText(exitSuccess, args...)
		assert.Contains(t, stdout, "Nothing matched: "+expected)
		var document map[string]any
		runner.decodeJSON(&document, exitSuccess, args...)
		assert.Equal(t, true, document["matched_nothing"], "args=%v", args)
	}

	// The revocation of an admin account sets the internal fields of its result.
	c.commitWrite(client.CreateAccount{Name: "admin", Scopes: []string{"tessaly:write"}})
	caller, publicFields := c.openProtocolCaller("a1", c.getOperatorFiles()), []string{"account_uid", "commit_time", "import_outcome", "revision", "token", "token_id"}
	for name, expected := range map[string][]string{"admin": publicFields, "amdin": append([]string{"matched_nothing"}, publicFields...)} {
		document := caller.callJSON(http.StatusOK, http.MethodPost, fmt.Sprintf("/v1/accounts/%s:revoke", name), "{}")
		assert.ElementsMatch(t, expected, slices.Collect(maps.Keys(document)))
	}
}
