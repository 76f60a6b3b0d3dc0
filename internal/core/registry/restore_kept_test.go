package registry_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

func formatKeptWrites(report *tessalyv1.RestoreReport) (writes []string) {
	for _, write := range report.GetKeptWrites() {
		writes = append(writes, write.GetAccount()+" "+write.GetTokenId()+" "+write.GetField())
	}
	return writes
}

func TestKeptWritesDoNotDependOnTheSteps(t *testing.T) {
	for _, hasSteps := range []bool{false, true} {
		f := newFixture(t)
		f.completeUpgrade()
		for _, name := range []string{"written", "deleted", "unchanged", "tokens"} {
			f.write(createAccount(name, "read"))
		}
		writtenID, deletedID := f.issue("tokens", time.Hour), f.issue("tokens", time.Hour)
		target := maps.Clone(f.Rows)
		f.write(createAccount("later"))
		laterID := f.issue("tokens", time.Hour)
		if hasSteps {
			f.write(setScopes("written"), setAccountDocument("written", "damaged"), setScopes("deleted"), setTokenDocument(writtenID, "damaged"), setTokenDocument(deletedID, "damaged"))
		}
		f.openJob(operator, "job", nil)
		steps := f.computeSteps(target)
		f.write(createAccount("new"))
		newID := f.issue("tokens", time.Hour)
		for _, operation := range []*tessalyv1.Operation{
			setScopes("written", "write"), setScopes("written", "read", "write"), setDisabled("written", true), setAccountDocument("written", "kept"),
			setAccountDocument("deleted", "kept"), deleteAccount("deleted"), setTokenDocument(writtenID, "kept"), setTokenDocument(deletedID, "kept"), deleteToken(deletedID),
			// These leave no difference in a record of the target time.
			setScopes("unchanged", "read"), setScopes("later", "read"), deleteAccount("later"), deleteToken(laterID), setScopes("new", "read"), setTokenDocument(newID, "new"),
		} {
			f.write(operation)
		}
		require.Nil(t, f.applySteps("job", steps...).GetError())
		f.write(setAccountDocument("written", "after the step"))
		report := f.finishJob("job").GetJobs()[0].GetReport()
		require.ElementsMatch(t, []string{
			"written  scopes", "written  disabled", "written  document", "deleted  deleted", "tokens " + writtenID + " document", "tokens " + deletedID + " deleted",
		}, formatKeptWrites(report), "has_steps=%t", hasSteps)
		require.EqualValues(t, 6, report.GetKeptWriteCount(), "has_steps=%t", hasSteps)
		require.Zero(t, f.Rows.Count(logentry.KindFencedWrite))
	}
}

func TestKeptWritesBeyondTheListAreCounted(t *testing.T) {
	f := newFixture(t)
	f.completeUpgrade()
	const accountCount = registry.MaxReportEntries + 50
	for index := range accountCount {
		f.write(createAccount(fmt.Sprint("a", index)))
	}
	f.openJob(operator, "job", nil)
	for index := range accountCount {
		f.write(setDisabled(fmt.Sprint("a", index), true))
	}
	report := f.finishJob("job").GetJobs()[0].GetReport()
	require.EqualValues(t, accountCount, report.GetKeptWriteCount())
	require.Len(t, report.GetKeptWrites(), registry.MaxReportEntries)
}
