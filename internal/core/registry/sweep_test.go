package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

func (f *fixture) getWatermark() time.Time {
	var row logentry.WatermarkRow
	require.NoError(f.t, row.UnmarshalVT(f.Rows[string(logentry.SingletonKey(logentry.KindWatermark))]))
	return time.Unix(int64(row.GetExpiry()), 0).UTC()
}

// issueWithDocuments issues count tokens that have a document.
func (f *fixture) issueWithDocuments(account string, count int, lifetime time.Duration) {
	for range count {
		f.write(wrapRequest(&tessalyv1.IssueTokenRequest{Account: account, TokenId: f.generateID(account, lifetime), Document: []byte("document")}))
	}
}

func TestWatermarkAdvancesNoFasterThanMonotonicTime(t *testing.T) {
	f := newFixture(t)
	f.sweep()
	f.advanceTime(time.Hour + time.Minute)
	f.sweep()
	expected := startTime.Add(time.Minute)
	require.Equal(t, expected, f.getWatermark())

	f.advanceTime(time.Second)
	f.sweep()
	require.Equal(t, expected, f.getWatermark(), "advances are seconds apart")

	// While the wall clock stands still, monotonic time passes without being saved for the jump.
	f.monotonicTime += 24 * time.Hour
	f.sweep()
	f.Now = f.Now.AddDate(1, 0, 0)
	f.advanceTime(10 * time.Second)
	f.sweep()
	require.Equal(t, expected.Add(11*time.Second), f.getWatermark())

	f.sweeper, f.monotonicTime = registry.Sweeper{}, 1000*time.Hour
	f.sweep()
	require.Equal(t, expected.Add(11*time.Second), f.getWatermark(), "a new leader starts without elapsed time")
}

func TestSweepRemovesExpiredTokensOnlyBehindTheWatermark(t *testing.T) {
	f := newFixture(t)
	f.sweep()
	f.write(createAccount("a"))
	revoked, unissued, longLived := f.issue("a", time.Hour), f.generateID("a", time.Hour), f.issue("a", 3*time.Hour)
	f.issueWithDocuments("a", 3, time.Hour)
	f.submit(admin, "", revokeToken(revoked), revokeToken(unissued), revokeToken(longLived))

	f.advanceTime(2*time.Hour - time.Minute)
	f.sweep()
	require.Equal(t, stateExpired, f.getToken(revoked).GetState())
	require.Equal(t, 3, f.Rows.Count(logentry.KindTokenRevocation))

	f.advanceTime(2 * time.Minute)
	f.sweep()
	for kind, expected := range map[logentry.Kind]int{logentry.KindToken: 1, logentry.KindTokenMarker: 1, logentry.KindTokenRevocation: 1, logentry.KindTokenDocument: 0} {
		require.Equal(t, expected, f.Rows.Count(kind), "kind=%#x", kind)
	}
	f.requireOutcome(invalidArgument, admin, issueToken("a", revoked))
	outcome := f.submit(admin, "", revokeToken(revoked))
	require.Nil(t, outcome.Results[0].GetError())
	require.Empty(t, outcome.Mutations)
}

func TestSweepDoesNotPassATokenWhoseEntryIsNotApplied(t *testing.T) {
	f := newFixture(t)
	f.sweep()
	f.write(createAccount("a"))
	earlierID := f.generateID("a", time.Minute)
	f.issue("a", time.Hour)
	f.advanceTime(3 * time.Hour)
	f.ApplyLag = 2
	f.write(issueToken("a", earlierID))
	f.sweep()
	require.Zero(t, f.Rows.Count(logentry.KindTokenMarker))
}

func TestSweepRemovesADeletedAccountInBoundedSteps(t *testing.T) {
	const lifetime = 30 * 24 * time.Hour
	f := newFixture(t)
	f.ApplyLag = 5
	for _, name := range []string{"b", "a"} {
		f.write(createAccount(name), setAccountDocument(name, "document"))
		f.issueWithDocuments(name, 2*registry.MaxSweepRecords+1, lifetime)
		f.write(deleteAccount(name))
	}
	f.write(createAccount("a"), setAccountDocument("a", "new"))
	successor := f.issue("a", lifetime)
	f.advanceTime(24*time.Hour - time.Second)
	f.sweep()
	require.Equal(t, 4*registry.MaxSweepRecords+3, f.Rows.Count(logentry.KindToken))

	f.advanceTime(time.Minute)
	deleteCounts := make(map[string]int)
	for hasMore := true; hasMore; {
		var outcome registry.Outcome
		outcome, hasMore = f.stepSweep()
		require.LessOrEqual(t, len(outcome.Mutations), 2*registry.MaxSweepRecords+8)
		for _, mutation := range outcome.Mutations {
			if mutation.GetType() == logentry.MutationType_MUTATION_TYPE_DELETE {
				deleteCounts[string(mutation.GetKey())]++
				require.Equal(t, 1, deleteCounts[string(mutation.GetKey())], "the cursor passes deletes that are not applied")
			}
		}
	}
	for kind, expected := range map[logentry.Kind]int{
		logentry.KindToken: 1, logentry.KindTokenDocument: 0, logentry.KindAccountDocument: 1, logentry.KindDeletedAccount: 0,
		logentry.KindTokenMarker: 4*registry.MaxSweepRecords + 3,
	} {
		require.Equal(t, expected, f.Rows.Count(kind), "kind=%#x", kind)
	}
	require.Equal(t, stateActive, f.getToken(successor).GetState())
}

func TestWrongClocksAtOneTimeCannotAdvanceTheFirstWatermark(t *testing.T) {
	const step = 24 * time.Hour
	for name, offsets := range map[string][2]time.Duration{"at the bootstrap": {step, 0}, "an hour later": {0, step}} {
		f := newFixture(t)
		f.Now = f.Now.Add(offsets[0])
		f.Commit([]*logentry.Mutation{logentry.NewOriginMutation(f.Now.UnixNano())})
		f.sweepFor(30 * time.Minute)
		f.Now = f.Now.Add(offsets[1] - offsets[0])
		f.sweepFor(time.Hour)
		require.WithinDuration(t, startTime.Add(30*time.Minute), f.getWatermark(), time.Second, name)
	}
}

func TestSweepStepRemovesTheOwedRecords(t *testing.T) {
	f := newFixture(t)
	f.sweep()
	f.write(createAccount("a"))
	const owedCount = registry.MaxSweepRecords + 50
	f.issueWithDocuments("a", owedCount+1, time.Minute)
	f.advanceTime(2 * time.Hour)
	f.sweeper.OwedRecordCount = owedCount
	// The first step advances the watermark.
	for _, expected := range []int{owedCount + 1, 1, 0} {
		f.stepSweep()
		require.Equal(t, expected, f.Rows.Count(logentry.KindToken))
	}
}
