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
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

// loseWrites returns the rows after write, and continues from those before it in an accepted epoch.
func (f *fixture) loseWrites(write func()) (abandoned registrytest.Rows, recovery *logentry.RecoveryRow) {
	surviving, commitTime := maps.Clone(f.Rows), f.GetEnvironment().CommitTime
	end := &logentry.HistoryEnd{Position: &logentry.Position{Sequence: f.Sequence}, CommittedSequence: f.Sequence, CommittedTime: commitTime}
	f.advanceTime(time.Second)
	write()
	abandoned, f.Rows = f.Rows, surviving
	recovery = &logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: end, MissingUntil: f.GetEnvironment().CommitTime}
	f.startEpoch(recovery)
	return abandoned, recovery
}

func (f *fixture) mergeRotations(abandoned registrytest.Rows, recovery *logentry.RecoveryRow) {
	rotations, err := registry.ListLostRotations(abandoned, recovery)
	require.NoError(f.t, err)
	f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Rotations: rotations, Revocations: listRevocationRows(abandoned)})
}

func (f *fixture) evaluateOne(request *nodepb.WriteRequest) *tessalyv1.WriteResult {
	request.FirstAttempt = true
	outcome, err := registry.Evaluate(f, f.GetEnvironment(), request)
	require.NoError(f.t, err)
	f.Commit(outcome.Mutations)
	return outcome.Results[0]
}

func TestAbandonedReplicaSendsOnlyTheLastReplacementOfARotatedToken(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	rotated, leaked, revoked := f.issue("a", time.Hour), f.issue("a", time.Hour), f.issue("a", time.Hour)
	second, third, leakedReplacement, unrelated := f.generateID("a", time.Hour), f.generateID("a", time.Hour), f.generateID("a", time.Hour), ""
	f.mergeRotations(f.loseWrites(func() {
		f.write(rotateToken(rotated, second))
		f.write(rotateToken(second, third))
		f.write(rotateToken(leaked, leakedReplacement))
		f.write(revokeToken(leakedReplacement), revokeToken(revoked))
		unrelated = f.issue("a", time.Hour)
	}))
	require.Equal(t, stateActive, f.getToken(third).GetState())
	for _, id := range []string{rotated, leaked, revoked} {
		require.Equal(t, stateRevoked, f.getToken(id).GetState())
	}
	for _, id := range []string{second, leakedReplacement, unrelated} {
		require.Nil(t, f.getToken(id))
	}
}

func TestLostRotationDoesNotReplaceATokenThatWasRevokedSince(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	old, replacement := f.issue("a", time.Hour), f.generateID("a", time.Hour)
	abandoned, recovery := f.loseWrites(func() { f.write(rotateToken(old, replacement)) })
	f.write(revokeToken(old))
	f.mergeRotations(abandoned, recovery)
	require.Nil(t, f.getToken(replacement))
}

func TestRepeatOfAMergedRotationIsNotRejected(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	old, replacement := f.issue("a", time.Hour), f.generateID("a", time.Hour)
	f.mergeRotations(f.loseWrites(func() { f.write(rotateToken(old, replacement)) }))
	rotate := func(newID string) *tessalyv1.WriteResult {
		return f.evaluateOne(f.prepareRequest(operator, newID, rotateToken(old, newID)))
	}
	result := rotate(replacement)
	require.Nil(t, result.GetError())
	require.Equal(t, result.GetRevision(), f.getToken(replacement).GetRevision())
	// A gateway generates another token for each attempt.
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, rotate(f.generateID("a", time.Hour)).GetError().GetReason())
	f.advanceTime(registry.RequestRetention + time.Second)
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION, rotate(f.generateID("a", time.Hour)).GetError().GetReason())
}

func TestVaultCopyCannotCreateATokenThroughARotation(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	rotation := &nodepb.LostRotation{TokenId: f.issue("a", time.Hour), NewTokenId: f.generateID("a", time.Hour)}
	f.loseWrites(func() {})
	_, _, err := registry.MergeRevocations(f, f.GetEnvironment(), &nodepb.MergeRevocationsRequest{Epoch: testEpoch, Rotations: []*nodepb.LostRotation{rotation}}, "a")
	require.ErrorContains(t, err, "none from a vault copy")
}

// The shard cannot tell this copy's report from that of the previous test.
func TestRotationThatOnlyAVaultCopyHasStaysAtomic(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	old, replacement := f.issue("a", time.Hour), f.generateID("a", time.Hour)
	abandoned, _ := f.loseWrites(func() { f.write(rotateToken(old, replacement)) })
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: listRevocationRows(abandoned)})
	require.Equal(t, stateRevoked, f.getToken(old).GetState())
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, stateActive, f.getToken(replacement).GetState()) })
}

func TestQuarantineRefusesATokenIDThatMayPredateIt(t *testing.T) {
	f := newFixture(t)
	recovery := &logentry.RecoveryRow{MissingUntil: f.GetEnvironment().CommitTime}
	f.startEpoch(recovery)
	f.write(createAccount("a"))
	for generationTime, isRefused := range map[int64]bool{0: true, recovery.GetMissingUntil(): true, recovery.GetMissingUntil() + 1: false} {
		id := f.generateID("a", time.Hour)
		request := f.prepareRequest(operator, id, issueToken("a", id))
		request.TokenGenerationTime = generationTime
		require.Equal(t, isRefused, f.evaluateOne(request).GetError() != nil, "token_generation_time=%d", generationTime)
	}
}

func TestLostRotationStaysAtomicWhileItsAccountIsDisabled(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	old, replacement := f.issue("a", time.Hour), f.generateID("a", time.Hour)
	abandoned, recovery := f.loseWrites(func() { f.write(rotateToken(old, replacement)) })
	f.write(setDisabled("a", true))
	f.mergeRotations(abandoned, recovery)
	require.NotEqual(t, stateActive, f.getToken(replacement).GetState())
	f.write(setDisabled("a", false))
	require.Equal(t, stateRevoked, f.getToken(old).GetState())
	require.Equal(t, stateActive, f.getToken(replacement).GetState())
}

// The abandoned replica has logged the revocation, which was never answered. The earlier token is still active after the later
// one's issuance, so the revocation follows both and must cover both. After an acknowledged one, the later token is a replacement.
func TestUnansweredNameRevocationThatIsMergedLateStaysAtomic(t *testing.T) {
	for name, revocation := range map[string]*tessalyv1.Operation{"account tokens": revokeAccountTokens("a"), "prefix": revokePrefix("a")} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.write(createAccount("a"))
			earlier := f.issue("a", time.Hour)
			abandoned, _ := f.loseWrites(func() { f.write(revocation) })
			later := f.issue("a", time.Hour)
			require.Equal(t, stateActive, f.getToken(earlier).GetState())
			f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: listRevocationRows(abandoned)})
			earlierState, laterState := f.getToken(earlier).GetState(), f.getToken(later).GetState()
			knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, earlierState.String(), laterState.String()) })
		})
	}
}

// The abandoned replica has logged the rotation, which was never answered. The deletion finds the token active, so the rotation
// cannot precede it, and a rotation that follows it is rejected.
func TestUnansweredRotationOfATokenThatWasDeletedSinceStaysAtomic(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	old, replacement := f.issue("a", time.Hour), f.generateID("a", time.Hour)
	target := maps.Clone(f.Rows)
	abandoned, recovery := f.loseWrites(func() { f.write(rotateToken(old, replacement)) })
	f.write(deleteToken(old))
	f.mergeRotations(abandoned, recovery)
	isReplaced := f.getToken(replacement) != nil
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "a"})
	f.completeJob("job", target)
	require.NotNil(t, f.getToken(old))
	isRevoked := f.getToken(old).GetState() == stateRevoked
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.Equal(t, isReplaced, isRevoked, "only the rotation's revocation was merged")
	})
}
