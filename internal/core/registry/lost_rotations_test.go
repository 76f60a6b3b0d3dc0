package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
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

func (f *fixture) evaluateOne(request *nodepb.WriteRequest) *tessalyv1.WriteResult {
	request.FirstAttempt = true
	outcome, err := registry.Evaluate(f, f.GetEnvironment(), request)
	require.NoError(f.t, err)
	f.Commit(outcome.Mutations)
	return outcome.Results[0]
}

// lostRotation is a rotation on account "a" that a recovery has lost.
type lostRotation struct {
	*fixture
	old, replacement string
	abandoned        registrytest.Rows
}

func loseRotation(t *testing.T, laterWrites ...func(*lostRotation)) *lostRotation {
	r := &lostRotation{fixture: newFixture(t)}
	r.write(createAccount("a"))
	r.old, r.replacement = r.issue("a", time.Hour), r.generateID("a", time.Hour)
	r.abandoned, _ = r.loseWrites(func() {
		r.write(rotateToken(r.old, r.replacement))
		for _, write := range laterWrites {
			write(r)
		}
	})
	return r
}

func (r *lostRotation) mergeFrom(copyName string) {
	r.mergeRevocations(copyName, &nodepb.MergeRevocationsRequest{Revocations: listRevocationRows(r.abandoned)})
	require.Nil(r.t, r.getToken(r.replacement), "a merge creates no token")
}

func (r *lostRotation) rotateTo(newID string) tessalyv1.ErrorReason {
	return r.submit(operator, "", rotateToken(r.old, newID)).Results[0].GetError().GetReason()
}

func TestOnlyTheExactRepeatCompletesALostRotation(t *testing.T) {
	for _, copyName := range []string{"", "a"} {
		r := loseRotation(t)
		r.mergeFrom(copyName)
		require.Equal(t, stateRevoked, r.getToken(r.old).GetState())
		// A gateway generates another token for each attempt.
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, r.rotateTo(r.generateID("a", time.Hour)))
		r.advanceTime(registry.RequestRetention + time.Second)
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION, r.rotateTo(r.generateID("a", time.Hour)))

		require.Equal(t, committed, r.rotateTo(r.replacement))
		require.Equal(t, stateActive, r.getToken(r.replacement).GetState())
		require.Equal(t, stateRevoked, r.getToken(r.old).GetState())
		r.write(deleteToken(r.replacement))
		r.mergeFrom(copyName)
		require.NotEqual(t, committed, r.rotateTo(r.replacement))
	}
}

func TestWithdrawalPreventsTheCompletionOfALostRotation(t *testing.T) {
	const lost, beforeMerge, afterMerge = "lost", "before the merge", "after the merge"
	always := []string{lost, beforeMerge, afterMerge}
	for name, test := range map[string]struct {
		withdraw func(*lostRotation)
		moments  []string
	}{
		"replacement revoked": {func(r *lostRotation) { r.write(revokeToken(r.replacement)) }, always},
		"replacement rotated": {func(r *lostRotation) { r.write(rotateToken(r.replacement, r.generateID("a", time.Hour))) }, []string{lost}},
		"tokens revoked":      {func(r *lostRotation) { r.write(revokeAccountTokens("a")) }, always},
		"account revoked":     {func(r *lostRotation) { r.write(revokeAccount("a")) }, always},
		"prefix revoked":      {func(r *lostRotation) { r.write(revokePrefix("a")) }, always},
		"old token revoked":   {func(r *lostRotation) { r.write(revokeToken(r.old)) }, always},
		"old token deleted":   {func(r *lostRotation) { r.write(deleteToken(r.old)) }, []string{beforeMerge, afterMerge}},
		"account disabled":    {func(r *lostRotation) { r.write(setDisabled("a", true)) }, []string{beforeMerge, afterMerge}},
	} {
		for _, moment := range test.moments {
			t.Run(name+"/"+moment, func(t *testing.T) {
				withdrawAt := func(current string, r *lostRotation) {
					if current == moment {
						test.withdraw(r)
					}
				}
				for _, copyName := range []string{"", "a"} {
					r := loseRotation(t, func(r *lostRotation) { withdrawAt(lost, r) })
					withdrawAt(beforeMerge, r)
					r.mergeFrom(copyName)
					withdrawAt(afterMerge, r)
					require.NotEqual(t, committed, r.rotateTo(r.replacement))
					require.Nil(t, r.getToken(r.replacement))
					require.NotEqual(t, stateActive, r.getToken(r.old).GetState())
				}
			})
		}
	}
}

func TestMergedRotationRevokesADeletedTokenThatARestoreRecreates(t *testing.T) {
	r := loseRotation(t)
	target := maps.Clone(r.Rows)
	r.write(deleteToken(r.old))
	r.mergeFrom("")
	r.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "a"})
	r.completeJob("job", target)
	require.Equal(t, stateRevoked, r.getToken(r.old).GetState())
	require.Nil(t, r.getToken(r.replacement))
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
