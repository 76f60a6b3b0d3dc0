package registry_test

import (
	"encoding/base32"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// generateRequestID is requestid.Generate for the fixture's clock.
func (f *fixture) generateRequestID() string {
	f.advanceTime(time.Second)
	id := binary.BigEndian.AppendUint64(nil, uint64(f.Now.UnixMilli())<<16)
	return base32.HexEncoding.EncodeToString(append(id, make([]byte, 12)...))
}

// rebuildWithoutRequestRows gives the shard the state that a vault copy sends if it cannot read the entries of lost.
func (f *fixture) rebuildWithoutRequestRows(lost ...registry.Outcome) {
	var mutations []*logentry.Mutation
	for _, outcome := range lost {
		for _, mutation := range outcome.Mutations {
			if logentry.KindOf(mutation.GetKey()) == logentry.KindRequest {
				key, value := registry.BuildLostRequestsRow(outcome.Results[0].GetCommitTime().AsTime().UnixNano())
				mutations = append(mutations, &logentry.Mutation{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: mutation.GetKey()}, &logentry.Mutation{Key: key, Value: value})
			}
		}
	}
	f.Commit(mutations)
	// An outage expires no request ID.
	f.advanceTime(time.Hour)
	f.sweeper = registry.Sweeper{}
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", StartTime: f.Now.UnixNano(), MissingUntil: f.Now.UnixNano()})
}

func requireResultReasons(t *testing.T, outcome registry.Outcome, expected ...tessalyv1.ErrorReason) {
	t.Helper()
	var actual []tessalyv1.ErrorReason
	for _, result := range outcome.Results {
		actual = append(actual, result.GetError().GetReason())
	}
	require.Equal(t, expected, actual)
}

func TestRequestWhoseRowARebuildHasLostTakesEffectOnce(t *testing.T) {
	const committed, unavailable = tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	f := newFixture(t)
	// The last ID decodes to a time in the future.
	lostIDs := []string{"chosen", f.generateRequestID(), "0A" + strings.Repeat("1", 30)}
	var lost []registry.Outcome
	for _, requestID := range lostIDs {
		lost = append(lost, f.submit(admin, requestID, createAccount("a")))
		f.write(deleteAccount("a"))
	}
	kept := f.submit(admin, "kept", createAccount("b"))
	tokenID := f.issue("b", 24*time.Hour)
	f.rebuildWithoutRequestRows(lost...)

	for _, requestID := range lostIDs {
		requireResultReasons(t, f.submit(admin, requestID, createAccount("a")), unavailable)
	}
	requireEqualResults(t, kept, f.submit(admin, "kept", createAccount("b")))
	for name, suffix := range map[string]string{"c": "", "d": requestid.ReissueSuffix, "e": " 1"} {
		requireResultReasons(t, f.submit(admin, f.generateRequestID()+suffix, createAccount(name)), committed)
	}
	// The revocation gives the batch a row, which decides nothing about the deletion.
	for range 2 {
		requireResultReasons(t, f.submit(admin, "batch", deleteAccount("b"), revokeToken(tokenID)), unavailable, committed)
	}

	f.sweepFor(registry.RequestRetention - time.Minute)
	requireResultReasons(t, f.submit(admin, "chosen", createAccount("a")), unavailable)
	f.sweepFor(time.Minute)
	requireResultReasons(t, f.submit(admin, "later", createAccount("a")), committed)
	f.sweepFor(3 * registry.RequestRetention)
	require.Zero(t, f.Rows.Count(logentry.KindRequest))
}

func TestRevocationByNameOrPrefixWhoseRowARebuildHasLostTakesEffectOnce(t *testing.T) {
	for name, operation := range map[string]*tessalyv1.Operation{
		"account": revokeAccount("app/a"), "account_tokens": revokeAccountTokens("app/a"), "prefix": revokePrefix("app/"),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.write(createAccount("app/a"))
			lost := f.submit(operator, "chosen", operation)
			require.Nil(t, lost.Results[0].GetError())
			f.write(deleteAccount("app/a"))
			f.write(createAccount("app/a"))
			f.rebuildWithoutRequestRows(lost)
			requireResultReasons(t, f.submit(operator, "chosen", operation), tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
			requireResultReasons(t, f.submit(operator, f.generateRequestID(), operation), tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED)
		})
	}
}

func TestRebuildWithEveryRequestRowRefusesNoRequestID(t *testing.T) {
	f := newFixture(t)
	f.submit(admin, "first", createAccount("a"))
	f.rebuildWithoutRequestRows()
	require.Nil(t, f.submit(admin, "second", createAccount("b")).Results[0].GetError())
}

func TestLostRequestTakesEffectOnceWhileCommitTimesAreAheadOfTheClocks(t *testing.T) {
	f := newFixture(t)
	lost := f.submit(admin, "chosen", createAccount("a"))
	f.write(deleteAccount("a"))
	f.rebuildWithoutRequestRows(lost)
	evaluateRepeat := func(commitTimeLead time.Duration) registry.Outcome {
		environment := f.GetEnvironment()
		environment.CommitTimeLead = commitTimeLead
		outcome, err := registry.Evaluate(f, environment, f.prepareRequest(admin, "chosen", createAccount("a")))
		require.NoError(t, err)
		return outcome
	}
	require.Empty(t, evaluateRepeat(registry.RequestRetention).Operations)
	require.Empty(t, evaluateRepeat(registry.RequestRetention+time.Second).Operations, "the deleted account was created again")
}

func TestLostRequestRefusalsEndWhileCommitTimesAreAheadOfTheClocks(t *testing.T) {
	const unavailable = tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	// The caller's clock has stepped back by a day.
	f, caller := newFixture(t), newFixture(t)
	f.advanceTime(24 * time.Hour)
	beforeStep, beforeTerm := f.generateRequestID(), caller.generateRequestID()
	f.rebuildWithoutRequestRows(f.submit(admin, beforeStep, createAccount("a")))
	termStartTime := caller.Now
	getEnvironment := func() registry.Environment {
		environment := f.GetEnvironment()
		environment.CommitTimeLead, environment.LeadershipDuration = f.Now.Sub(caller.Now), caller.Now.Sub(termStartTime)
		return environment
	}
	requireReasonAfterSweep := func(requestID string, expected tessalyv1.ErrorReason) {
		t.Helper()
		outcome, _, err := f.sweeper.Step(f, getEnvironment(), caller.monotonicTime)
		require.NoError(t, err)
		f.Commit(outcome.Mutations)
		outcome, err = registry.Evaluate(f, getEnvironment(), f.prepareRequest(admin, requestID, createAccount("b")))
		require.NoError(t, err)
		requireResultReasons(t, outcome, expected)
	}
	requireReasonAfterSweep(caller.generateRequestID(), committed)
	caller.advanceTime(registry.RequestRetention - time.Minute)
	for _, requestID := range []string{"chosen", beforeStep, beforeTerm} {
		requireReasonAfterSweep(requestID, unavailable)
	}
	caller.advanceTime(time.Minute)
	requireReasonAfterSweep("chosen", committed)
	termStartTime = caller.Now
	requireReasonAfterSweep("chosen", committed)
}

func TestNewRequestIsSparedWhileCommitTimesAreSlightlyAhead(t *testing.T) {
	const lead = 5 * time.Minute
	f, caller := newFixture(t), newFixture(t)
	f.rebuildWithoutRequestRows(f.submit(admin, "chosen", createAccount("a")))
	caller.Now = f.Now.Add(-lead)
	environment := f.GetEnvironment()
	environment.CommitTimeLead, environment.LeadershipDuration = lead, time.Minute
	outcome, err := registry.Evaluate(f, environment, f.prepareRequest(admin, caller.generateRequestID(), createAccount("b")))
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Nil(t, outcome.Results[0].GetError()) })
}
