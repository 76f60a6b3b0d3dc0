package tests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRepeatedReissueFailsTheReplacementsThatARestoreHasRemoved(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{ShardCount: 1})
	victim := s.createAccountWithToken("app", "read")
	s.writeAsSuspect(client.RevokeToken{TokenID: victim.TokenID})
	s.listRevocations()
	replacement := s.reissueTokens(exitSuccess)[victim.TokenID]
	s.restorePrefix("app", victim.CommitTime)
	s.requireInvalid(replacement.Token, client.InvalidUnknown)
	require.Equal(t, replacement, s.reissueTokens(exitFailure)[victim.TokenID])

	s.secretsPath += ".new"
	s.requireValid(s.reissueTokens(exitSuccess)[victim.TokenID].Token)
}
