package tests

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// A vault below format level 5 wrote lists without the kind and the parent of a token.
func TestReissueRefusesALineThatLacksItsTokensRestrictions(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{})
	plain := s.createAccountWithToken("apps/ledger", "read")
	secret := s.commitWrite(client.IssueToken{Account: "apps/ledger", ClientSecret: true})
	parent := s.commitWrite(client.IssueToken{Account: "apps/ledger", ClientSecret: true})
	child := s.commitWrite(client.IssueToken{Account: "apps/ledger", ParentID: parent.TokenID})
	for _, revoked := range []client.WriteResult{plain, secret, child} {
		s.writeAsSuspect(client.RevokeToken{TokenID: revoked.TokenID})
	}
	s.listRevocations()
	list, err := os.ReadFile(s.listPath)
	require.NoError(t, err)
	restrictions := regexp.MustCompile(`,"client_secret":true|,"parent_token_id":"[^"]+"`)
	require.Len(t, restrictions.FindAll(list, -1), 2)
	require.NoError(t, os.WriteFile(s.listPath, restrictions.ReplaceAll(list, nil), 0o600))

	secrets := s.reissueTokens(exitFailure)
	require.Len(t, secrets, 1)
	s.requireValid(secrets[plain.TokenID].Token)
}
