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
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestPrefixRevocationOfAnotherShardSparesItsReplacements(t *testing.T) {
	for name, test := range map[string]struct {
		hasEarlierRevocation, hasOwnPart, isRolledBack, followsSource bool
		expectsSecondRevoked                                          bool
	}{
		"the source ends before it":             {followsSource: true, hasEarlierRevocation: true, expectsSecondRevoked: true},
		"the source ends before its own part":   {expectsSecondRevoked: true},
		"the source has its own part":           {hasOwnPart: true},
		"the source has a recent other one":     {hasEarlierRevocation: true},
		"the source continued after a rollback": {isRolledBack: true},
	} {
		f := newFixture(t)
		if f.write(createAccount("a")); test.hasEarlierRevocation {
			f.write(revokePrefix("a"))
		}
		first := f.issue("a", time.Hour)
		if test.hasOwnPart {
			f.write(revokePrefix("a"))
		}
		f.advanceTime(time.Millisecond)
		commitTime := f.GetEnvironment().CommitTime
		f.advanceTime(time.Millisecond)
		second := f.issue("a", time.Hour)
		last := &logentry.Position{Sequence: f.Sequence, CommitTime: f.GetEnvironment().CommitTime}
		end := &logentry.HistoryEnd{Position: last, CommittedSequence: last.GetSequence(), CommittedTime: last.GetCommitTime()}
		if test.isRolledBack {
			end.DivergedSequence = last.GetSequence()
		} else if test.followsSource {
			commitTime = last.GetCommitTime() + 1
		}
		f.advanceTime(time.Second)
		f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: end, MissingUntil: f.GetEnvironment().CommitTime})
		later := f.issue("a", time.Hour)

		f.mergeSharedPrefix("a", commitTime)
		for id, expected := range map[string]bool{first: true, second: test.expectsSecondRevoked, later: false} {
			assert.Equal(t, expected, f.getToken(id).GetState() == stateRevoked, name)
		}
	}
}

func (f *fixture) mergeSharedPrefix(prefix string, commitTime int64, requestHashes ...uint64) {
	value, err := (&logentry.RevocationRow{CommitTime: commitTime, RequestHashes: requestHashes}).MarshalVT()
	require.NoError(f.t, err)
	f.mergeBoundedRevocation(&logentry.Row{Key: logentry.NameKey(logentry.KindPrefixRevocation, prefix), Value: value}, commitTime)
}

func TestPrefixRevocationOfAnotherShardCoversAMergedReplacement(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	old, replacement := f.issue("a", time.Hour), f.generateID("a", time.Hour)
	abandoned, recovery := f.loseWrites(func() { f.write(rotateToken(old, replacement)) })
	f.mergeRotations(abandoned, recovery)
	later := f.issue("a", time.Hour)
	f.mergeSharedPrefix("a", recovery.GetMissingUntil())
	require.Equal(t, stateRevoked, f.getToken(replacement).GetState())
	require.Equal(t, stateActive, f.getToken(later).GetState())
}

// restoreAfterSharedPrefix returns the state of the deleted token after a recovery, a merge and a restore. The source continues
// for a minute after the other shard's commit, so the bound comes from the tokens' times.
func (f *fixture) restoreAfterSharedPrefix(deleted string, commitTime int64, requestHashes ...uint64) tessalyv1.RecordState {
	target := maps.Clone(f.Rows)
	f.write(deleteToken(deleted))
	f.advanceTime(time.Minute)
	later := f.issue("a", time.Hour)
	last := &logentry.Position{Sequence: f.Sequence, CommitTime: f.GetEnvironment().CommitTime}
	recovery := &logentry.RecoveryRow{
		AcceptedBy: "operator:root", MissingSince: last.GetCommitTime(), MissingUntil: last.GetCommitTime(),
		SourceEnd: &logentry.HistoryEnd{Position: last, CommittedSequence: last.GetSequence(), CommittedTime: last.GetCommitTime()},
	}
	f.startEpoch(recovery)
	after, _ := registry.GetSharedLossInterval(recovery)
	require.Less(f.t, after, commitTime, "a repeat may have completed the revocation in the missing interval")
	f.mergeSharedPrefix("a", commitTime, requestHashes...)
	require.Equal(f.t, stateActive, f.getToken(later).GetState())
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "a"})
	f.completeJob("job", target)
	return f.getToken(deleted).GetState()
}

func TestPrefixRevocationOfAnotherShardCoversADeletedToken(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	deleted := f.issue("a", time.Hour)
	require.Equal(t, stateRevoked, f.restoreAfterSharedPrefix(deleted, f.GetEnvironment().CommitTime))
}

func TestSlowPrefixRevocationOfAnotherShardSparesADeletedReplacement(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"), revokePrefix("a"))
	f.advanceTime(2 * registry.MaxIssuanceHold)
	commitTime := f.GetEnvironment().CommitTime
	f.advanceTime(time.Second)
	require.Equal(t, stateActive, f.restoreAfterSharedPrefix(f.issue("a", time.Hour), commitTime))
}

// listOtherShardHashes returns the request hashes that another shard sends after it has revoked the prefix with each of requestIDs.
func listOtherShardHashes(t *testing.T, requestIDs ...string) []uint64 {
	other := newFixture(t)
	for _, requestID := range requestIDs {
		other.submit(operator, requestID, revokePrefix("a"))
	}
	var revocation logentry.RevocationRow
	require.NoError(t, registry.ScanSharedRevocations(other, nil, 0, func(row *logentry.Row) error { return revocation.UnmarshalVT(row.GetValue()) }))
	return revocation.GetRequestHashes()
}

func TestSecondPrefixRevocationOfAnotherShardCoversADeletedToken(t *testing.T) {
	for name, test := range map[string]struct {
		ownRequestIDs []string
		expected      tessalyv1.RecordState
	}{
		"the shard lacks the second":          {[]string{"first"}, stateRevoked},
		"the shard has both":                  {[]string{"first", "second"}, stateActive},
		"the shard has both in another order": {[]string{"second", "first"}, stateActive},
		"the shard lacks the first":           {[]string{"second"}, stateActive},
		"the shard's last request is unknown": {[]string{"first", ""}, stateActive},
	} {
		f := newFixture(t)
		f.write(createAccount("a"))
		for _, requestID := range test.ownRequestIDs {
			f.submit(operator, requestID, revokePrefix("a"))
		}
		deleted := f.issue("a", time.Hour)
		f.advanceTime(2 * registry.MaxIssuanceHold)
		assert.Equal(t, test.expected, f.restoreAfterSharedPrefix(deleted, f.GetEnvironment().CommitTime, listOtherShardHashes(t, "first", "second")...), name)
	}
}

// Without request hashes, the shard has the same rows as in TestSlowPrefixRevocationOfAnotherShardSparesADeletedReplacement.
func TestSecondPrefixRevocationOfAnEarlierReleaseCoversADeletedToken(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"), revokePrefix("a"))
	deleted := f.issue("a", time.Hour)
	f.advanceTime(2 * registry.MaxIssuanceHold)
	state := f.restoreAfterSharedPrefix(deleted, f.GetEnvironment().CommitTime)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, stateRevoked, state) })
}

func TestPrefixRevocationFromAfterTheRecoveryStandsForTheOneItOverwrote(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	earlier := f.issue("a", time.Hour)
	_, recovery := f.loseWrites(func() { f.write(revokePrefix("a")) })
	later := f.issue("a", time.Hour)
	f.mergeSharedPrefix("a", recovery.GetMissingUntil()+int64(time.Minute))
	require.Equal(t, stateRevoked, f.getToken(earlier).GetState())
	require.Equal(t, stateActive, f.getToken(later).GetState())
}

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
	require.NoError(t, registry.ScanSharedRevocations(f, nil, after, func(*logentry.Row) error {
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
