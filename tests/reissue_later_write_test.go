package tests

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestReissueFollowsRestoredAccountsAndLaterDocuments(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{})
	updated, replaced := s.createAccountWithToken("updated", "read"), s.createAccountWithToken("replaced", "read")
	restored, replacedLater := s.createAccountWithToken("restored", "read"), s.createAccountWithToken("replaced-later", "read")
	s.writeAsSuspect(client.DeleteAccount{Name: "restored"})
	s.commitWrite(client.CreateAccount{Name: "restored"})
	for _, name := range []string{"updated", "replaced", "replaced-later", "restored"} {
		s.writeAsSuspect(client.RevokeAccount{Name: name})
	}
	s.restorePrefix("restored", restored.CommitTime)
	replaceAccount := func(name string) {
		_, err := s.operator.WriteBatch(s.ctx, []client.Operation{client.DeleteAccount{Name: name}, client.CreateAccount{Name: name, Scopes: []string{"read"}}})
		require.NoError(t, err)
	}
	replaceAccount("replaced")
	s.listRevocations()
	replaceAccount("replaced-later")
	s.commitWrite(client.UpdateToken{TokenID: updated.TokenID, Document: []byte("later")})

	secrets := s.reissueTokens(exitFailure)
	assert.NotContains(t, secrets, updated.TokenID)
	s.requireValid(secrets[restored.TokenID].Token)
	assert.NotContains(t, secrets, replaced.TokenID)
	assert.NotContains(t, secrets, replacedLater.TokenID)
}

// An account that another program has recreated, such as the reissue of 3c33107, counts as replaced until the operator edits the list.
func TestListSkipsAnAccountThatNoReissueRecreated(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{})
	victim := s.createAccountWithToken("app", "read")
	s.writeAsSuspect(client.RevokeAccount{Name: "app"})
	_, err := s.operator.WriteBatch(s.ctx, []client.Operation{client.DeleteAccount{Name: "app"}, client.CreateAccount{Name: "app", Scopes: []string{"read"}}})
	require.NoError(t, err)
	s.listRevocations()
	secrets := s.reissueTokens(exitSuccess)
	require.NotContains(t, secrets, victim.TokenID)

	// The runbook's remedy also removes the revisions, since the old tokens may be swept meanwhile.
	list, err := os.ReadFile(s.listPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(s.listPath, regexp.MustCompile(`,"(skip_reason|revision)":"?\w+"?`).ReplaceAll(list, nil), 0o600))
	s.requireValid(s.reissueTokens(exitSuccess)[victim.TokenID].Token)
}
