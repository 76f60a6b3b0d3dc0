package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/nodepb"
)

// submitWithAdminToken uses the same chosen request ID in every call.
func (f *fixture) submitWithAdminToken(account, tokenName string, operation *tessalyv1.Operation) *tessalyv1.WriteResult {
	parts := f.prepareAttempt(&nodepb.Principal{Name: "token:" + tokenName, Account: account, Scopes: admin.GetScopes()}, 1, operation)
	parts[0].HasChosenId = true
	return f.submitParts(parts).Results[0]
}

func TestIdenticalRequestOfAnotherTokenIsRefusedOnlyAfterACommitOfItsAccount(t *testing.T) {
	f, update := newFixture(t), setAccountDocument("a", "document")
	require.Equal(t, notFound, f.submitWithAdminToken("job", "rejected", update).GetError().GetReason())
	f.write(createAccount("a"))
	first := f.submitWithAdminToken("job", "first", update)
	require.Nil(t, first.GetError())

	refusal := f.submitWithAdminToken("job", "second", update).GetError()
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, refusal.GetReason())
	require.Contains(t, refusal.GetMessage(), "token:first")
	require.Equal(t, first.GetRevision(), f.submitWithAdminToken("job", "first", update).GetRevision())
	require.Equal(t, first.GetRevision(), f.getAccount("a").GetRevision())

	require.Nil(t, f.submitWithAdminToken("job", "third", setAccountDocument("a", "other")).GetError())
	require.Nil(t, f.submitWithAdminToken("other-job", "fourth", update).GetError())
}

func TestRevocationOfOneTokenIsNotRefusedAsAnotherTokensRequest(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	revocation := revokeToken(f.issue("a", time.Hour))
	for _, tokenName := range []string{"first", "second"} {
		require.Nil(t, f.submitWithAdminToken("job", tokenName, revocation).GetError())
	}
}
