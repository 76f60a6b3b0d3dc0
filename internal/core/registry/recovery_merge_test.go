package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const testEpoch = 7

var vaultCopies = []string{"a", "b"}

// startEpoch completes row, and commits it.
func (f *fixture) startEpoch(row *logentry.RecoveryRow) {
	row.Epoch, row.StartSequence, row.StartedBy = testEpoch, f.Sequence+1, "operator:root"
	value, err := row.MarshalVT()
	require.NoError(f.t, err)
	f.Commit([]*logentry.Mutation{{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value}})
}

func (f *fixture) mergeRevocations(copyName string, request *nodepb.MergeRevocationsRequest) *logentry.RecoveryRow {
	request.Epoch, request.VaultCopies = testEpoch, vaultCopies
	outcome, row, err := registry.MergeRevocations(f, f.searchWildcards(request.GetRevocations()), request, copyName)
	require.NoError(f.t, err)
	f.Commit(outcome.Mutations)
	return row
}

func buildRevocation(t *testing.T, key []byte, sequence uint64) *logentry.Row {
	value, err := (&logentry.RevocationRow{Sequence: sequence}).MarshalVT()
	require.NoError(t, err)
	return &logentry.Row{Key: key, Value: value}
}

func TestCopyRevokesOnlyEarlierTokensAndOnlyOnceInAnEpoch(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"), createAccount("b"))
	older, other := f.issue("a", time.Hour), f.issue("b", time.Hour)
	revoke := func(name string) {
		// An epoch of an earlier release can be below the sequences of an abandoned one.
		f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Complete: true, Revocations: []*logentry.Row{buildRevocation(t, logentry.NameKey(logentry.KindAccountTokensRevocation, name), 1<<40)}})
	}
	revoke("b")
	sequence := f.Sequence
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: new(logentry.HistoryEnd)})
	newer := f.issue("a", time.Hour)
	revoke("a")
	// A copy that has been heard may repeat its report, and learns of a further revocation that the shard lacks.
	revoke("a")
	further := &nodepb.MergeRevocationsRequest{Epoch: testEpoch, Revocations: []*logentry.Row{buildRevocation(t, logentry.NameKey(logentry.KindAccountTokensRevocation, "b"), sequence)}}
	outcome, _, err := registry.MergeRevocations(f, f.GetEnvironment(), further, "a")
	require.ErrorContains(t, err, "has already sent its report")
	f.Commit(outcome.Mutations)
	revoke("b")
	require.Equal(t, stateRevoked, f.getToken(older).GetState())
	require.Equal(t, stateActive, f.getToken(newer).GetState())
	require.Equal(t, stateActive, f.getToken(other).GetState())
}

func TestMergeOmitsARevocationThatAnImportOfTheEpochDisregarded(t *testing.T) {
	f := newFixture(t)
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	f.write(createAccount("a"))
	idText := f.issue("a", time.Hour)
	id, err := registry.ParseTokenID("token_id", idText)
	require.NoError(t, err)
	marker := &logentry.TokenMarkerRow{Account: "a", AccountUid: f.getAccount("a").GetUid(), UnauthorizedRevocationSequence: f.Sequence}
	value, err := marker.MarshalVT()
	require.NoError(t, err)
	f.Commit([]*logentry.Mutation{{Key: logentry.IDKey(logentry.KindTokenMarker, id), Value: value}})
	f.mergeIDRevocation(id, marker.GetUnauthorizedRevocationSequence(), "other/")
	require.Equal(t, stateActive, f.getToken(idText).GetState())
}

func TestReplacedStorageLeavesOneMergeToTheFormerOne(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"), createAccount("b"))
	lost, other := f.issue("a", time.Hour), f.issue("b", time.Hour)
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	for range 2 {
		row := f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Complete: true, HasReplacedStorage: true})
		require.Equal(t, []string{"a"}, row.GetMergedCopies())
		require.Equal(t, []string{"a"}, row.GetReplacedCopies())
	}
	for _, name := range []string{"a", "b"} {
		f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Complete: true, Revocations: []*logentry.Row{buildRevocation(t, logentry.NameKey(logentry.KindAccountTokensRevocation, name), f.Sequence)}})
	}
	require.Equal(t, stateRevoked, f.getToken(lost).GetState())
	require.Equal(t, stateActive, f.getToken(other).GetState())
}

// Without its account's row, only the token's own sequence is compared with the revocation, which is older.
func TestTokenThatIsNewerThanALostAccountRevocationStaysRevoked(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	lost := buildRevocation(t, logentry.NameKey(logentry.KindAccountRevocation, "a"), f.Sequence+1)
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	later := f.issue("a", time.Hour)
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{lost}})
	require.Equal(t, stateRevoked, f.getToken(later).GetState())
	f.write(deleteAccount("a"))
	require.Equal(t, stateRevoked, f.getToken(later).GetState())
}

func TestAcceptanceNeedsTheRevocationsOfTheVault(t *testing.T) {
	for name, test := range map[string]struct {
		hasVaultTakenPart bool
		mergedCopies      []string
		acceptance        registry.Acceptance
		expectedError     string
	}{
		"a quarantine of the first release": {expectedError: "no copy has sent"},
		"copies of an earlier release":      {acceptance: registry.Acceptance{ReachableCopies: vaultCopies, AllowsMissingCopies: true}, expectedError: "upgraded"},
		"an absent copy":                    {mergedCopies: vaultCopies[:1], expectedError: "[b]"},
		"an absent copy is allowed":         {mergedCopies: vaultCopies[:1], acceptance: registry.Acceptance{AllowsMissingCopies: true, IsReachabilityKnown: true}},
		"every copy":                        {mergedCopies: vaultCopies},
		"no vault any more":                 {acceptance: registry.Acceptance{WithoutVault: true}},
		"approved, and a copy's node is down": {hasVaultTakenPart: true, mergedCopies: vaultCopies[:1], acceptance: registry.Acceptance{
			ReachableCopies: vaultCopies, SilentCopies: vaultCopies[1:], AllowsMissingCopies: true, IsReachabilityKnown: true,
		}},
		"approved, and a copy has returned":  {hasVaultTakenPart: true, mergedCopies: vaultCopies[:1], acceptance: registry.Acceptance{ReachableCopies: vaultCopies}, expectedError: "[b]"},
		"approved, and a new leader":         {hasVaultTakenPart: true, mergedCopies: vaultCopies[:1], acceptance: registry.Acceptance{AllowsMissingCopies: true}, expectedError: "just started"},
		"approved, and a copy is absent":     {hasVaultTakenPart: true, mergedCopies: vaultCopies[:1], acceptance: registry.Acceptance{IsReachabilityKnown: true}, expectedError: "[b]"},
		"approved, and every copy is absent": {hasVaultTakenPart: true, acceptance: registry.Acceptance{IsReachabilityKnown: true}, expectedError: "allow_missing_copies"},
		"approved, and absence is allowed":   {hasVaultTakenPart: true, acceptance: registry.Acceptance{AllowsMissingCopies: true, IsReachabilityKnown: true}},
	} {
		f := newFixture(t)
		f.startEpoch(&logentry.RecoveryRow{Source: "store:c1", VaultTookPart: test.hasVaultTakenPart})
		for _, copyName := range test.mergedCopies {
			f.mergeRevocations(copyName, &nodepb.MergeRevocationsRequest{Complete: true})
		}
		// A finished restore proves nothing.
		f.openJob(operator, "job", nil)
		f.finishJob("job")
		test.acceptance.Epoch, test.acceptance.Principal, test.acceptance.ExpectsVault = testEpoch, "operator:root", true
		if _, row, err := registry.AcceptLoss(f, test.acceptance); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
		} else {
			require.Equal(t, "operator:root", row.GetAcceptedBy(), "%s: %v", name, err)
		}
	}
}

func TestTrustedQuarantineEndsOnlyIfTheAbsentVoterHasNoFurtherWrite(t *testing.T) {
	buildEnd := func(epoch, term, index uint64) *logentry.HistoryEnd {
		return &logentry.HistoryEnd{Epoch: epoch, LastTerm: term, LastIndex: index, CommittedTime: 5, Position: &logentry.Position{CommitTime: int64(index), Hash: []byte{byte(term), byte(index)}}}
	}
	for name, test := range map[string]struct {
		storeID         uint64
		end             *logentry.HistoryEnd
		isContradicted  bool
		isAcceptanceDue bool
	}{
		"the same log":                    {storeID: 3, end: buildEnd(1, 2, 9), isAcceptanceDue: true},
		"a deposed leader's longer log":   {storeID: 3, end: buildEnd(1, 1, 12), isAcceptanceDue: true},
		"a longer log":                    {storeID: 3, end: buildEnd(1, 2, 10)},
		"another tail of the same length": {storeID: 3, end: buildEnd(1, 3, 9)},
		"an unknown term":                 {storeID: 3, end: buildEnd(1, 0, 9)},
		"a replica of another epoch":      {storeID: 3, end: buildEnd(0, 1, 1)},
		"another disk":                    {storeID: 4, end: buildEnd(1, 2, 9)},
		"an observer has seen more":       {storeID: 3, end: buildEnd(1, 2, 9), isContradicted: true},
	} {
		f := newFixture(t)
		f.startEpoch(&logentry.RecoveryRow{Trusted: !test.isContradicted, UnconfirmedVoters: []uint64{3}, SourceEnd: buildEnd(1, 2, 9)})
		row := f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Complete: true, StoreId: test.storeID, ReplicaEnd: test.end})
		require.Equal(t, test.isAcceptanceDue, row.GetAcceptedBy() != "", name)
	}
}

// The source ends at sequence 20 and time 200. It may have started from a backup that ends at sequence 10 and time 100, and has won an
// election since, so by Raft's rule it is newer than the absent voter.
func TestCommittedEndThatTheSourceLacksProlongsATrustedQuarantine(t *testing.T) {
	for name, test := range map[string]struct {
		end                *logentry.Position
		isLost, isDiverged bool
	}{
		"before the backup":     {end: &logentry.Position{Sequence: 9, CommitTime: 90}},
		"within the source":     {end: &logentry.Position{Sequence: 15, CommitTime: 170}},
		"in the new epoch":      {end: &logentry.Position{Sequence: 200, CommitTime: 900}},
		"an earlier release":    {end: new(logentry.Position)},
		"after the source":      {end: &logentry.Position{Sequence: 21, CommitTime: 210}, isLost: true},
		"another uncommitted":   {end: &logentry.Position{Sequence: 20, CommitTime: 210}, isLost: true},
		"lost with the backups": {end: &logentry.Position{Sequence: 12, CommitTime: 120}, isLost: true, isDiverged: true},
	} {
		for _, copyName := range []string{"", "a"} {
			f := newFixture(t)
			value, err := (&logentry.DiscontinuitiesRow{Discontinuities: []*logentry.Discontinuity{{Sequence: 11, CommitTime: 150, PreviousCommitTime: 100}}}).MarshalVT()
			require.NoError(t, err)
			f.Commit([]*logentry.Mutation{{Key: logentry.SingletonKey(logentry.KindDiscontinuities), Value: value}})
			f.Sequence = 100
			f.startEpoch(&logentry.RecoveryRow{Trusted: true, UnconfirmedVoters: []uint64{3}, MissingSince: 200, SourceEnd: &logentry.HistoryEnd{
				Position: &logentry.Position{Sequence: 20, CommitTime: 200, Hash: []byte("source")}, LastTerm: 3, LastIndex: 20,
			}})
			voterEnd := &logentry.HistoryEnd{LastTerm: 2, LastIndex: 12}
			row := f.mergeRevocations(copyName, &nodepb.MergeRevocationsRequest{CommittedEnds: []*logentry.Position{test.end}})
			require.Equal(t, []bool{test.isDiverged, test.isDiverged}, []bool{!registry.IncludesHistory(row, voterEnd), row.GetMissingSince() == 100}, name)
			row = f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Complete: true, StoreId: 3, ReplicaEnd: voterEnd})
			require.Equal(t, test.isLost, row.GetAcceptedBy() == "", name)
		}
	}
}

// The trusted log has every write, but its store had not learned that the last ones were committed.
func TestIssuanceOfADeletedTokenDoesNotProlongATrustedQuarantine(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		f := newFixture(t)
		f.write(createAccount("a"))
		end := &logentry.HistoryEnd{Epoch: 1, LastTerm: 2, LastIndex: 9, CommittedSequence: f.Sequence}
		idText := f.generateID("a", time.Hour)
		if isLost {
			f.write(createAccount("b"))
		} else {
			f.write(issueToken("a", idText))
			f.write(deleteToken(idText))
		}
		f.startEpoch(&logentry.RecoveryRow{Trusted: true, UnconfirmedVoters: []uint64{3}, SourceEnd: end})
		id, err := registry.ParseTokenID("token_id", idText)
		require.NoError(t, err)
		issuance := buildRevocation(t, logentry.IDKey(logentry.KindTokenMarker, id), end.GetCommittedSequence()+1)
		f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Complete: true, Revocations: []*logentry.Row{issuance}})
		row := f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Complete: true, StoreId: 3, ReplicaEnd: end})
		require.Equal(t, isLost, row.GetAcceptedBy() == "")
	}
}

// The store sends its newest replica first.
func TestReplicaOfALostEpochKeepsAnOlderOneFromEndingTheQuarantine(t *testing.T) {
	f := newFixture(t)
	source := &logentry.HistoryEnd{Epoch: 1, LastTerm: 2, LastIndex: 9}
	f.startEpoch(&logentry.RecoveryRow{Trusted: true, UnconfirmedVoters: []uint64{3}, SourceEnd: source})
	for _, end := range []*logentry.HistoryEnd{{Epoch: 5, LastTerm: 6, LastIndex: 20}, source} {
		require.Empty(t, f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Complete: true, StoreId: 3, ReplicaEnd: end}).GetAcceptedBy())
	}
}

func TestRotationStaysUndecidedWhileAnAbsentStoreMayHaveLoggedIt(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	request := f.prepareRequest(operator, "rotate", rotateToken(f.issue("a", time.Hour), f.generateID("a", time.Hour)))
	request.FirstAttempt = true
	rotate := func() *tessalyv1.Error {
		outcome, err := registry.Evaluate(f, f.GetEnvironment(), request)
		require.NoError(t, err)
		f.Commit(outcome.Mutations)
		return outcome.Results[0].GetError()
	}
	// A rebuild does not know the former voters.
	for _, voters := range [][]uint64{{3}, nil} {
		f.startEpoch(&logentry.RecoveryRow{UnconfirmedVoters: voters})
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, rotate().GetReason(), "voters=%v", voters)
	}
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	require.Nil(t, rotate())
}

func TestTrustedEpochKeepsAnEarlierQuarantine(t *testing.T) {
	for _, previous := range []*logentry.RecoveryRow{{Epoch: 1, StartSequence: 1}, {Epoch: 1, StartSequence: 1, Trusted: true, UnconfirmedVoters: []uint64{3}}} {
		next := &logentry.RecoveryRow{Epoch: 2, StartSequence: 2, Trusted: true, StartedBy: "operator:root"}
		registry.InheritRecovery(next, previous)
		require.Empty(t, next.GetAcceptedBy())
	}
}

func TestJobRevokesNothingOutsideItsRange(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("app/inside"), createAccount("outside"))
	inside, outside := f.issue("app/inside", time.Hour), f.issue("outside", time.Hour)
	sequence := f.Sequence
	buildTokenKey := func(idText string) []byte {
		id, err := registry.ParseTokenID("token_id", idText)
		require.NoError(t, err)
		return logentry.IDKey(logentry.KindTokenRevocation, id)
	}
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "app/"})
	for _, key := range [][]byte{
		buildTokenKey(inside), buildTokenKey(outside), logentry.NameKey(logentry.KindPrefixRevocation, "out"),
		logentry.NameKey(logentry.KindAccountRevocation, "outside"), logentry.NameKey(logentry.KindAccountTokensRevocation, "outside"),
	} {
		require.Nil(t, f.applyLostRevocations("job", buildRevocation(t, key, sequence)).GetError())
	}
	require.Contains(t, f.applyLostRevocations("job", buildRevocation(t, logentry.NameKey(logentry.KindPrefixRevocation, "a"), sequence)).GetError().GetMessage(), "exceeds range")
	require.Equal(t, stateRevoked, f.getToken(inside).GetState())
	require.Equal(t, stateActive, f.getToken(outside).GetState())
}

// After an undetected rollback, the shard uses the sequences of the lost writes again.
func TestLostRevocationSparesLaterRecordsWithLowerSequences(t *testing.T) {
	for _, kind := range []logentry.Kind{logentry.KindAccountTokensRevocation, logentry.KindPrefixRevocation, logentry.KindAccountRevocation} {
		f := newFixture(t)
		f.write(createAccount("a"))
		older := f.issue("a", time.Hour)
		revokeTime := f.GetEnvironment().CommitTime
		if f.advanceTime(time.Second); kind == logentry.KindAccountRevocation {
			f.write(deleteAccount("a"))
			f.write(createAccount("a"))
		}
		replacement := f.issue("a", time.Hour)
		rows := []*logentry.Row{buildRevocation(t, logentry.NameKey(kind, "a"), f.Sequence)}
		f.openJob(operator, "job", nil)
		require.NoError(t, registry.BoundLostRevocations(f, rows, []int64{revokeTime}))
		require.Nil(t, f.applyLostRevocations("job", rows...).GetError())
		require.Equal(t, stateRevoked, f.getToken(older).GetState(), "kind=%#x", kind)
		require.Equal(t, stateActive, f.getToken(replacement).GetState(), "kind=%#x", kind)
	}
}
