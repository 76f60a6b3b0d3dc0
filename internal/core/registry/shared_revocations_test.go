package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestWildcardOfAnotherShardCoversImportedTokensThatHaveNoRow(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	deleted, lost := buildImportedID("deleted", "a", token.NoExpiry), buildImportedID("lost", "a", token.NoExpiry)
	importToken := func(id token.ID) {
		require.Equal(t, committed, f.submitImportStep(id, &tessalyv1.ImportStep{Token: &tessalyv1.ImportedToken{Account: "a"}}))
	}
	importToken(deleted)
	target := maps.Clone(f.Rows)
	f.write(deleteToken(deleted.String()))
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	for _, id := range []token.ID{deleted, lost} {
		wildcard := buildRevocation(t, logentry.IDKey(logentry.KindTokenRevocation, id.Digest().BuildWildcardID()), 0)
		f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{wildcard}})
	}
	importToken(lost)
	assert.Nil(t, f.getToken(lost.String()))
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "a"})
	f.completeJob("job", target)
	assert.Equal(t, stateRevoked, f.getToken(deleted.String()).GetState())
}

func TestLateRepeatOfAWildcardRenewsItsCommitTime(t *testing.T) {
	f := newFixture(t)
	revocation := revokeToken(token.Digest{1}.BuildWildcardID().String())
	f.evaluateOne(&nodepb.WriteRequest{Principal: operator, Operations: []*tessalyv1.Operation{revocation}})
	f.advanceTime(time.Hour)
	after, _ := registry.GetSharedLossInterval(&logentry.RecoveryRow{MissingSince: f.GetEnvironment().CommitTime})
	f.evaluateOne(&nodepb.WriteRequest{Principal: operator, Operations: []*tessalyv1.Operation{revocation}})
	rowCount := 0
	require.NoError(t, registry.ScanSharedRevocations(f, after, func(*logentry.Row) error {
		rowCount++
		return nil
	}))
	require.Equal(t, 1, rowCount)
}

// A gateway revokes the wildcard ID first, and the tokens that it finds in a later entry.
func TestSurvivingWildcardRevokesTheTokenWhoseOwnRevocationIsLost(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	id, err := token.ParseID(f.issue("a", time.Hour))
	require.NoError(t, err)
	f.evaluateOne(&nodepb.WriteRequest{Principal: operator, Operations: []*tessalyv1.Operation{revokeToken(id.Digest().BuildWildcardID().String())}})
	_, recovery := f.loseWrites(func() { f.write(revokeToken(id.String())) })
	recovery.AcceptedBy, recovery.Trusted, recovery.UnconfirmedVoters = "", true, []uint64{1}
	f.startEpoch(recovery)
	rows := []*logentry.Row{buildRevocation(t, logentry.IDKey(logentry.KindTokenRevocation, id.Digest().BuildWildcardID()), 0)}
	require.True(t, f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: rows}).GetTrusted(), "a surviving row is no evidence of a loss")
	require.Equal(t, stateRevoked, f.getToken(id.String()).GetState())
	require.Nil(t, f.searchWildcards(rows).WildcardSearch, "a repeat scans no markers")
}

// A gateway would name the tombstone instead of the token in the repeat of the revocation, which changes its fingerprint.
func TestSecretWithAnAliasGetsNoImpliedTombstone(t *testing.T) {
	f := newFixture(t)
	imported, unimported := buildImportedID("imported", "a", token.NoExpiry), buildImportedID("unimported", "a", token.NoExpiry)
	require.Equal(t, committed, f.submitImportStep(imported, new(tessalyv1.ImportStep)))
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	for id, expectsTombstone := range map[token.ID]bool{imported: false, unimported: true} {
		wildcard := buildRevocation(t, logentry.IDKey(logentry.KindTokenRevocation, id.Digest().BuildWildcardID()), 0)
		tombstone, _ := registry.BuildImpliedTombstone(wildcard)
		f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{wildcard, tombstone}})
		_, hasTombstone := f.Rows[string(tombstone.GetKey())]
		require.Equal(t, expectsTombstone, hasTombstone)
	}
}

func TestSharedLossIntervalEndsAtTheAcceptance(t *testing.T) {
	f := newFixture(t)
	f.startEpoch(&logentry.RecoveryRow{MissingUntil: f.GetEnvironment().CommitTime})
	f.advanceTime(time.Minute)
	acceptTime := f.GetEnvironment().CommitTime
	_, recovery, err := registry.AcceptLoss(f, registry.Acceptance{Epoch: testEpoch, Principal: "operator:root", CommitTime: acceptTime})
	require.NoError(t, err)
	_, through := registry.GetSharedLossInterval(recovery)
	require.Equal(t, acceptTime, through)
}
