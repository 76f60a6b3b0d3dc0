package registry_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// commitAttempt commits the shard's part of an attempt to revoke prefix "a". Without a nonce, its rows are those of the third release.
func (f *fixture) commitAttempt(requestID string, nonce uint64) {
	environment := f.GetEnvironment()
	environment.AttemptNonce = nonce
	outcome, err := registry.Evaluate(f, environment, f.prepareRequest(operator, requestID, revokePrefix("a")))
	require.NoError(f.t, err)
	require.Nil(f.t, outcome.Results[0].GetError())
	f.Commit(outcome.Mutations)
}

// commitAttemptOn is commitAttempt on another shard, at this one's time.
func (f *fixture) commitAttemptOn(other *fixture, requestID string, nonce uint64) {
	f.advanceTime(time.Millisecond)
	other.advanceTime(time.Duration(f.GetEnvironment().CommitTime - other.GetEnvironment().CommitTime))
	other.commitAttempt(requestID, nonce)
	f.advanceTime(time.Millisecond)
}

// recoverWholeSource starts an accepted epoch from the current state.
func (f *fixture) recoverWholeSource(divergedSequence uint64) *logentry.RecoveryRow {
	last := &logentry.Position{Sequence: f.Sequence, CommitTime: f.GetEnvironment().CommitTime}
	f.advanceTime(time.Second)
	recovery := &logentry.RecoveryRow{
		AcceptedBy: "operator:root", MissingSince: last.GetCommitTime(), MissingUntil: f.GetEnvironment().CommitTime,
		SourceEnd: &logentry.HistoryEnd{
			Position: last, CommittedSequence: last.GetSequence(), CommittedTime: last.GetCommitTime(), DivergedSequence: divergedSequence,
		},
	}
	f.startEpoch(recovery)
	return recovery
}

func (f *fixture) mergeSharedRevocations(other *fixture, recovery *logentry.RecoveryRow) {
	after, _ := registry.GetSharedLossInterval(recovery)
	require.NoError(f.t, registry.ScanSharedRevocations(other, after, func(row *logentry.Row) error {
		var revocation logentry.RevocationRow
		require.NoError(f.t, revocation.UnmarshalVT(row.GetValue()))
		f.mergeBoundedRevocation(row, revocation.GetCommitTime())
		return nil
	}))
}

func TestPrefixRevocationOfAnotherShardSparesItsReplacements(t *testing.T) {
	for name, test := range map[string]struct {
		hasOwnPart, hasLaterRevocation, isRolledBack bool
		// secondDelay is the time from the other shard's commit to the second issuance.
		secondDelay          time.Duration
		expectsSecondRevoked bool
	}{
		"the source ends before its own part":   {expectsSecondRevoked: true},
		"the source has its own part":           {hasOwnPart: true},
		"the source has a later revocation":     {hasLaterRevocation: true},
		"the source continued after a rollback": {isRolledBack: true},
		"the attempt was abandoned":             {secondDelay: 2 * registry.MaxIssuancePause},
	} {
		for nonce := range uint64(2) {
			f, other := newFixture(t), newFixture(t)
			f.write(createAccount("a"))
			f.commitAttempt("earlier", nonce)
			first := f.issue("a", time.Hour)
			if test.hasOwnPart {
				f.commitAttempt("request", nonce)
			}
			if f.commitAttemptOn(other, "request", nonce); test.hasLaterRevocation {
				f.commitAttempt("later", nonce)
			}
			f.advanceTime(test.secondDelay)
			second, divergedSequence := f.issue("a", time.Hour), uint64(0)
			if test.isRolledBack {
				divergedSequence = f.Sequence
			}
			recovery := f.recoverWholeSource(divergedSequence)
			later := f.issue("a", time.Hour)

			f.mergeSharedRevocations(other, recovery)
			for id, expected := range map[string]bool{first: true, second: test.expectsSecondRevoked, later: false} {
				assert.Equal(t, expected, f.getToken(id).GetState() == stateRevoked, "%s: nonce=%d", name, nonce)
			}
		}
	}
}

// restoreAfterMerge returns the state of a token after its deletion, a recovery, a merge from other and a restore. The source
// continues for a minute after the other shard's commit, so the bound comes from the tokens' times.
func (f *fixture) restoreAfterMerge(deleted string, other *fixture) tessalyv1.RecordState {
	target := maps.Clone(f.Rows)
	f.write(deleteToken(deleted))
	f.advanceTime(time.Minute)
	later := f.issue("a", time.Hour)
	f.mergeSharedRevocations(other, f.recoverWholeSource(0))
	require.Equal(f.t, stateActive, f.getToken(later).GetState())
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "a"})
	f.completeJob("job", target)
	return f.getToken(deleted).GetState()
}

func TestPrefixRevocationOfAnotherShardCoversADeletedToken(t *testing.T) {
	for name, test := range map[string]struct {
		ownRequestIDs, otherRequestIDs string
		nonce                          uint64
		expected                       tessalyv1.RecordState
	}{
		"the shard has no revocation":          {"", "first", 1, stateRevoked},
		"the other shard was slow":             {"first", "first", 1, stateActive},
		"the shard lacks the second":           {"first", "first second", 1, stateRevoked},
		"the shard lacks the first":            {"second", "first second", 1, stateRevoked},
		"the first has overwritten the second": {"first", "second first", 1, stateRevoked},
		"the shard has both":                   {"first second", "first second", 1, stateActive},
		"the shard has both in another order":  {"second first", "first second", 1, stateActive},

		"the shard lacks the second, without attempt rows":           {"first", "first second", 0, stateRevoked},
		"the first has overwritten the second, without attempt rows": {"first", "second first", 0, stateRevoked},
	} {
		f, other := newFixture(t), newFixture(t)
		f.write(createAccount("a"))
		for requestID := range strings.FieldsSeq(test.ownRequestIDs) {
			f.commitAttempt(requestID, test.nonce)
		}
		deleted := f.issue("a", time.Hour)
		f.advanceTime(2 * registry.MaxIssuancePause)
		for requestID := range strings.FieldsSeq(test.otherRequestIDs) {
			f.commitAttemptOn(other, requestID, test.nonce)
		}
		assert.Equal(t, test.expected, f.restoreAfterMerge(deleted, other), name)
	}
}

func TestPrefixRevocationAfterAnUndatedOneCoversADeletedToken(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	f.write(createAccount("a"))
	undated := buildRevocation(t, logentry.NameKey(logentry.KindPrefixRevocation, "a"), f.Sequence+1)
	f.Commit([]*logentry.Mutation{{Key: undated.GetKey(), Value: undated.GetValue()}})
	deleted := f.issue("a", time.Hour)
	f.commitAttemptOn(other, "second", 1)
	require.Equal(t, stateRevoked, f.restoreAfterMerge(deleted, other))
}

func TestPrefixRevocationFromAfterTheRecoveryStandsForTheOneItOverwrote(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	f.write(createAccount("a"))
	earlier := f.issue("a", time.Hour)
	f.commitAttemptOn(other, "lost", 0)
	recovery := f.recoverWholeSource(0)
	later := f.issue("a", time.Hour)
	f.commitAttemptOn(other, "interrupted", 0)
	f.mergeSharedRevocations(other, recovery)
	require.Equal(t, stateRevoked, f.getToken(earlier).GetState())
	require.Equal(t, stateActive, f.getToken(later).GetState())
}

// Only an abandoned replica has the revocation, and cannot tell whether it was answered.
func TestLateNameRevocationCoversExactlyTheTokensFromBeforeTheRecovery(t *testing.T) {
	for name, revocation := range map[string]*tessalyv1.Operation{"account tokens": revokeAccountTokens("a"), "prefix": revokePrefix("a")} {
		f := newFixture(t)
		f.write(createAccount("a"))
		earlier := f.issue("a", time.Hour)
		abandoned, _ := f.loseWrites(func() { f.write(revocation) })
		later := f.issue("a", time.Hour)
		require.Equal(t, stateActive, f.getToken(earlier).GetState(), name)
		f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: listRevocationRows(abandoned)})
		assert.Equal(t, stateRevoked, f.getToken(earlier).GetState(), name)
		assert.Equal(t, stateActive, f.getToken(later).GetState(), name)
	}
}

// unappliedEntry is the reader of a leader that has proposed entry: only Get has its mutations.
type unappliedEntry struct {
	registry.Reader
	applied registry.Reader
	entry   *logentry.Entry
}

func (u unappliedEntry) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return u.applied.Scan(start, end, visit)
}

func (u unappliedEntry) VisitEntries(visit func(*logentry.Entry)) { visit(u.entry) }

func TestPrefixRevocationMatchesUnappliedWrites(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("deleted"), createAccount("kept"))
	reader := unappliedEntry{Reader: f, applied: maps.Clone(f.Rows)}
	reader.entry = &logentry.Entry{Mutations: f.submit(operator, "", deleteAccount("deleted"), createAccount("created")).Mutations}
	environment := f.GetEnvironment()
	environment.ProposedEntries = reader
	for prefix, expected := range map[string]bool{"cre": false, "ke": false, "del": true, "created/": true} {
		outcome, err := registry.Evaluate(reader, environment, f.prepareRequest(operator, "", revokePrefix(prefix)))
		require.NoError(t, err)
		assert.Equal(t, expected, outcome.Results[0].GetMatchedNothing(), "prefix=%q", prefix)
	}
}
