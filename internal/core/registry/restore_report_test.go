package registry_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestEntryOfARestoreDoesNotGrowWithItsReport(t *testing.T) {
	f := newFixture(t)
	var names []string
	for index := range registry.MaxReportEntries + 200 {
		names = append(names, fmt.Sprintf("payments/account-%04d", index))
		f.write(createAccount(names[index]))
	}
	target := maps.Clone(f.Rows)
	for _, name := range names {
		f.write(deleteAccount(name))
	}
	f.openJob(operator, "job", nil)
	for _, step := range f.computeSteps(target) {
		f.write(createAccount(step.GetAccount()))
		outcome, err := registry.ApplyRestoreSteps(f, f.GetEnvironment(), &nodepb.ApplyRestoreStepsRequest{JobId: "job", Steps: []*nodepb.RestoreStep{step}})
		require.Less(t, (&logentry.Entry{Mutations: outcome.Mutations}).SizeVT(), 3<<10)
		f.commitRestoreCall(outcome, err)
	}
	for _, report := range []*tessalyv1.RestoreReport{
		f.getJobs("job")[0].GetReport(), f.getJobs("")[0].GetReport(), f.finishJob("job").GetJobs()[0].GetReport(), f.getJobs("job")[0].GetReport(),
	} {
		require.EqualValues(t, len(names), report.GetConflictCount())
		require.Equal(t, names[:registry.MaxReportEntries], report.GetConflicts())
	}
	require.Zero(t, f.Rows.Count(logentry.KindFencedWrite))
}
