package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/nodepb"
)

func (f *fixture) applyLostRevocations(jobID string, rows ...*logentry.Row) *nodepb.RestoreJobsResponse {
	return f.commitRestoreCall(registry.ApplyLostRevocations(f, f.searchWildcards(rows), &nodepb.ApplyLostRevocationsRequest{JobId: jobID, Revocations: rows}, "a"))
}

func listRevocationRows(rows registrytest.Rows) (revocations []*logentry.Row) {
	for _, kind := range registry.RevocationKinds {
		for key, value := range rows {
			if logentry.KindOf([]byte(key)) == kind {
				revocations = append(revocations, &logentry.Row{Key: []byte(key), Value: value})
			}
		}
	}
	return revocations
}

func TestLostRevocationsCoverOnlyWhatTheyCoveredThen(t *testing.T) {
	f := newFixture(t)
	ids := map[string]string{}
	for _, name := range []string{"token", "account", "name", "prefix/a", "repeated"} {
		f.write(createAccount(name))
		ids[name] = f.issue(name, time.Hour)
	}
	surviving, unissued := maps.Clone(f.Rows), f.generateID("token", time.Hour)
	f.write(revokeToken(ids["token"]), revokeToken(unissued), revokeAccount("account"), revokeAccountTokens("name"), revokePrefix("prefix/"), revokeAccountTokens("repeated"))
	lost := listRevocationRows(f.Rows)
	clear(f.Rows)
	maps.Copy(f.Rows, surviving)

	laterIDs := []string{f.issue("name", time.Hour), f.issue("prefix/a", time.Hour)}
	ids["repeated later"] = f.issue("repeated", time.Hour)
	f.write(revokeAccountTokens("repeated"))
	f.openJob(operator, "job", nil)
	for range 2 {
		require.EqualValues(t, 5, f.applyLostRevocations("job", lost...).GetJobs()[0].GetReport().GetRevocationsReapplied())
	}
	for name, id := range ids {
		require.Equal(t, stateRevoked, f.getToken(id).GetState(), name)
	}
	for _, id := range laterIDs {
		require.Equal(t, stateActive, f.getToken(id).GetState())
	}
	require.Equal(t, stateRevoked, f.getAccount("account").GetState())
	f.requireOutcome(failedPrecondition, operator, issueToken("token", unissued))
}

func TestLostRevocationsNeedAnOpenJobAndValidRows(t *testing.T) {
	f := newFixture(t)
	buildRow := func(kind logentry.Kind, name string, sequence uint64) *logentry.Row {
		value, err := (&logentry.RevocationRow{Sequence: sequence}).MarshalVT()
		require.NoError(t, err)
		return &logentry.Row{Key: logentry.NameKey(kind, name), Value: value}
	}
	f.write(createAccount("a"))
	valid := buildRow(logentry.KindAccountRevocation, "a", f.Sequence)
	require.Equal(t, notFound, f.applyLostRevocations("job", valid).GetError().GetReason())
	f.openJob(operator, "job", nil)
	for expected, row := range map[string]*logentry.Row{
		"is not a revocation":   buildRow(logentry.KindAccount, "a", 1),
		"prefix":                buildRow(logentry.KindPrefixRevocation, "", 1),
		"the kind's layout":     buildRow(logentry.KindTokenRevocation, "a", 1),
		"less than the fence's": buildRow(logentry.KindAccountRevocation, "a", f.Sequence),
	} {
		require.Contains(t, f.applyLostRevocations("job", valid, row).GetError().GetMessage(), expected)
	}
}

// A recovery can lose applied steps, which a sender in the middle of the job would not repeat.
func TestJobDoesNotContinueAfterARecovery(t *testing.T) {
	f := newFixture(t)
	f.openJob(operator, "job", nil)
	value, err := (&logentry.RecoveryRow{Epoch: 1, StartSequence: f.Sequence + 1}).MarshalVT()
	require.NoError(t, err)
	f.Commit([]*logentry.Mutation{{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value}})
	for _, response := range []*nodepb.RestoreJobsResponse{f.applySteps("job"), f.applyLostRevocations("job"), f.finishJob("job")} {
		require.Contains(t, response.GetError().GetMessage(), "recovered after")
	}
	require.Equal(t, jobCancelled, f.cancelJob("job").GetJobs()[0].GetState())
	f.openJob(operator, "next", nil)
	require.Nil(t, f.finishJob("next").GetError())
}
