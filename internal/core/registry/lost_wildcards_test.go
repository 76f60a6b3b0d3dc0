package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// searchWildcards returns the environment in which a leader evaluates lost revocations.
func (f *fixture) searchWildcards(rows []*logentry.Row) registry.Environment {
	search, err := registry.NewWildcardSearch(f.Rows, rows)
	require.NoError(f.t, err)
	if search != nil {
		matches, err := search.ScanMarkers(f.Rows)
		require.NoError(f.t, err)
		search.AddMatches(matches)
	}
	environment := f.GetEnvironment()
	environment.WildcardSearch = search
	return environment
}

func TestWildcardOfAPrincipalWithAPrefixCoversOnlyThatPrefix(t *testing.T) {
	digest, revoker := token.Digest{1}, &nodepb.Principal{Name: "client:app", Scopes: []string{"tessaly:revoke:app/"}}
	abandoned, recovered := newFixture(t), newFixture(t)
	revokeWildcard := func(principal *nodepb.Principal) registry.Outcome {
		request := &nodepb.WriteRequest{Principal: principal, Operations: []*tessalyv1.Operation{revokeToken(digest.BuildWildcardID().String())}}
		outcome, err := registry.Evaluate(abandoned, abandoned.GetEnvironment(), request)
		require.NoError(t, err)
		abandoned.Commit(outcome.Mutations)
		return outcome
	}
	buildIssuance := func(account string, lifetime time.Duration) *tessalyv1.Operation {
		return issueToken(account, digest.BuildID(token.SlotOf(account), token.ExpiryAt(abandoned.Now.Add(lifetime))).String())
	}
	abandoned.write(createAccount("app/inside"), createAccount("outside"))
	revokeWildcard(revoker)
	abandoned.requireOutcome(failedPrecondition, operator, buildIssuance("app/inside", time.Hour))
	abandoned.write(buildIssuance("outside", time.Hour))

	recovered.write(createAccount("app/inside"), createAccount("outside"))
	inside, outside := recovered.write(buildIssuance("app/inside", time.Hour)).GetTokenId(), recovered.write(buildIssuance("outside", time.Hour)).GetTokenId()
	recovered.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	recovered.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: listRevocationRows(abandoned.Rows)})
	require.Equal(t, stateRevoked, recovered.getToken(inside).GetState())
	require.Equal(t, stateActive, recovered.getToken(outside).GetState())

	revokeWildcard(operator)
	require.True(t, revokeWildcard(operator).NeedsNoEntry, "a repeat stores nothing")
	revokeWildcard(revoker)
	abandoned.requireOutcome(failedPrecondition, operator, buildIssuance("outside", 2*time.Hour))
	recovered.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: listRevocationRows(abandoned.Rows)})
	require.Equal(t, stateRevoked, recovered.getToken(outside).GetState())
}

func TestLostRevocationOfADigestRevokesItsNativeToken(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("app/inside"), createAccount("outside"))
	inside, outside, merged := f.issue("app/inside", time.Hour), f.issue("outside", time.Hour), f.issue("outside", time.Hour)
	sequence := f.Sequence
	buildWildcardRow := func(idText string) *logentry.Row {
		id, err := registry.ParseTokenID("token_id", idText)
		require.NoError(t, err)
		return buildRevocation(t, logentry.IDKey(logentry.KindTokenRevocation, id.Digest().BuildWildcardID()), sequence)
	}
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "app/"})
	require.Nil(t, f.applyLostRevocations("job", buildWildcardRow(inside), buildWildcardRow(outside)).GetError())
	require.Equal(t, stateRevoked, f.getToken(inside).GetState())

	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{buildWildcardRow(merged)}})
	require.Equal(t, stateRevoked, f.getToken(merged).GetState())
	require.Equal(t, stateActive, f.getToken(outside).GetState(), "a job revokes nothing outside its range")
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{buildWildcardRow(outside)}})
	require.Equal(t, stateRevoked, f.getToken(outside).GetState())
}
