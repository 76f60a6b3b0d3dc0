package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// The clocks are a day ahead until the shard has its first watermark, and are then corrected.
func TestWatermarkAheadOfTheClocksRefusesOnlyRevokedIDs(t *testing.T) {
	const step = 24 * time.Hour
	f := newFixture(t)
	revoked, unused, longLived := f.generateID("a", 6*time.Hour), f.generateID("a", 6*time.Hour), f.generateID("a", 2*step)
	f.Now = f.Now.Add(step)
	f.Commit([]*logentry.Mutation{logentry.NewOriginMutation(f.Now.UnixNano())})
	f.write(createAccount("a"))
	f.sweepFor(90 * time.Minute)
	require.Empty(t, f.submit(operator, "", revokeToken(revoked)).Mutations)

	getCorrectedEnvironment := func() registry.Environment {
		environment := f.GetEnvironment()
		environment.CommitTimeLead = step
		return environment
	}
	for range 120 {
		f.advanceTime(time.Minute)
		outcome, _, err := f.sweeper.Step(f, getCorrectedEnvironment(), f.monotonicTime)
		require.NoError(t, err)
		f.Commit(outcome.Mutations)
	}
	evaluateIssuance := func(id string) *tessalyv1.WriteResult {
		outcome, err := registry.Evaluate(f, getCorrectedEnvironment(), f.prepareRequest(operator, "", issueToken("a", id)))
		require.NoError(t, err)
		return outcome.Results[0]
	}
	require.Nil(t, evaluateIssuance(longLived).GetError())
	require.Equal(t, failedPrecondition, evaluateIssuance(revoked).GetError().GetReason(), "a revoked ID was issued")
	require.Contains(t, evaluateIssuance(revoked).GetError().GetMessage(), f.getWatermark().Format(time.RFC3339))
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Nil(t, evaluateIssuance(unused).GetError()) })

	// A gateway marks an ID that it has generated with a ttl.
	request := f.prepareRequest(operator, "", issueToken("a", unused))
	request.GetOperations()[0].GetIssueToken().Ttl = durationpb.New(6 * time.Hour)
	outcome, err := registry.Evaluate(f, getCorrectedEnvironment(), request)
	require.NoError(t, err)
	f.Commit(outcome.Mutations)
	f.Now = f.Now.Add(-step)
	state := f.getToken(unused).GetState()
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, stateActive.String(), state.String()) })
}
