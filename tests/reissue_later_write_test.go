package tests

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestReissueFollowsRestoredAccountsAndLaterDocuments(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{})
	updated, replaced := s.createAccountWithToken("updated", "read"), s.createAccountWithToken("replaced", "read")
	restored := s.createAccountWithToken("restored", "read")
	s.writeAsSuspect(client.DeleteAccount{Name: "restored"})
	s.commitWrite(client.CreateAccount{Name: "restored"})
	for _, name := range []string{"updated", "replaced", "restored"} {
		s.writeAsSuspect(client.RevokeAccount{Name: name})
	}
	s.restorePrefix("restored", restored.CommitTime)
	_, err := s.operator.WriteBatch(s.ctx, []client.Operation{client.DeleteAccount{Name: "replaced"}, client.CreateAccount{Name: "replaced", Scopes: []string{"read"}}})
	require.NoError(t, err)
	s.listRevocations()
	s.commitWrite(client.UpdateToken{TokenID: updated.TokenID, Document: []byte("later")})

	secrets := s.reissueTokens(exitFailure)
	assert.NotContains(t, secrets, updated.TokenID)
	s.requireValid(secrets[restored.TokenID].Token)
	knownbug.ExpectFailure(t, func(expected assert.TestingT) {
		_, isReissued := secrets[replaced.TokenID]
		assert.False(expected, isReissued, "an operator has replaced the token's account")
	})
}
