package registry_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/registry/registrytest"
	"github.com/tessaly/registry/internal/nodepb"
)

func (f *fixture) applyEarlySteps(jobID string, pass *nodepb.EarlyPass, steps ...*nodepb.RestoreStep) {
	request := &nodepb.ApplyRestoreStepsRequest{JobId: jobID, Steps: steps, EarlyPass: pass}
	require.NoError(f.t, registry.ValidateRestoreSteps(request, 1))
	require.Nil(f.t, f.commitRestoreCall(registry.ApplyRestoreSteps(f, f.GetEnvironment(), request)).GetError())
}

func (f *fixture) writeDocument(name string, size int) {
	f.write(setAccountDocument(name, string(generateRandomDocument(size))))
}

// damageAccounts leaves an account that must grow, one that must shrink, one to remove, and one that a client replaces after the fence.
func damageAccounts(f *fixture) (target registrytest.Rows) {
	for _, name := range []string{"grows", "replaced", "shrinks"} {
		f.write(createAccount(name))
		f.writeDocument(name, 8<<10)
		f.issueWithDocuments(name, 2, longLifetime)
	}
	target = maps.Clone(f.Rows)
	f.write(createAccount("unexpected"))
	for name, size := range map[string]int{"grows": 10, "replaced": 64 << 10, "shrinks": 64 << 10, "unexpected": 64 << 10} {
		f.writeDocument(name, size)
		f.issueWithDocuments(name, 2, longLifetime)
	}
	f.openJob(operator, "job", nil)
	return target
}

func TestEarlyPassAppliesOnlyWhatNeedsNoSpaceAndEachStepOnce(t *testing.T) {
	complete := func(f *fixture, applyEarly func(steps []*nodepb.RestoreStep)) *logentry.RestoreJobRow {
		steps := f.computeSteps(damageAccounts(f))
		f.write(deleteAccount("replaced"))
		f.write(createAccount("replaced"))
		applyEarly(steps)
		for _, step := range steps {
			require.Nil(t, f.applySteps("job", step).GetError())
		}
		return f.finishJob("job").GetJobs()[0]
	}
	expected := complete(newFixture(t), func([]*nodepb.RestoreStep) {})

	f := newFixture(t)
	actual := complete(f, func(steps []*nodepb.RestoreStep) {
		for range 2 {
			for _, step := range steps {
				f.applyEarlySteps("job", new(nodepb.EarlyPass), step)
			}
		}
		require.Nil(t, f.getAccount("unexpected"))
		require.Len(t, f.getAccount("shrinks").GetDocument(), 8<<10)
		require.Len(t, f.getAccount("grows").GetDocument(), 10)
		require.Empty(t, f.getJobs("job")[0].GetCursorAccount())
	})
	requireReport(t, expected.GetReport(), actual.GetReport())
	require.Len(t, f.getAccount("grows").GetDocument(), 8<<10)
	require.Zero(t, f.Rows.Count(logentry.KindFencedWrite))
}

func TestEarlyPassRemovesNoDocumentOfALiveAccount(t *testing.T) {
	f := newFixture(t)
	steps := f.computeSteps(damageAccounts(f))
	pass := new(nodepb.EarlyPass)
	for key := range f.Rows {
		if parsed, err := logentry.ParseKey([]byte(key)); err == nil && parsed.Kind == logentry.KindAccountDocument {
			pass.ObsoleteDocuments = append(pass.ObsoleteDocuments, &nodepb.ObsoleteDocument{Account: string(parsed.Name), Uid: parsed.UID})
		}
	}
	f.applyEarlySteps("job", pass, slices.DeleteFunc(steps, func(step *nodepb.RestoreStep) bool { return step.GetAccount() != "unexpected" })...)
	require.Equal(t, 3, f.Rows.Count(logentry.KindAccountDocument))
}

func TestShortageSweepsTheDeletedAccountsThatNoOpenJobNeeds(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(time.Second)
	for _, name := range []string{"job/needed", "other"} {
		f.write(createAccount(name))
		f.writeDocument(name, 8<<10)
		f.issueWithDocuments(name, 2, longLifetime)
	}
	target := maps.Clone(f.Rows)
	f.write(createAccount("job/a"))
	f.writeDocument("job/a", 8<<10)
	f.write(createAccount("job/b"))
	f.write(deleteAccount("job/needed"))
	f.write(deleteAccount("other"))
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "job/"})
	steps := registrytest.ComputeRestoreSteps(t, target, f.Rows, registry.NameRange{Start: "job/", End: "job0"})
	f.applySteps("job", steps[:2]...)

	f.sweeper.IsShortOfCapacity = true
	f.sweep()
	require.Equal(t, 1, f.Rows.Count(logentry.KindAccountDocument))
	require.Equal(t, 2, f.Rows.Count(logentry.KindToken))
	f.applySteps("job", steps[2:]...)
	require.Len(t, f.getAccount("job/needed").GetDocument(), 8<<10)
}

func TestEarlyPassShrinksTokenDocumentsBehindStepsThatNeedSpace(t *testing.T) {
	names := []string{"deleted", "grows"}
	complete := func(applyEarly func(f *fixture, steps []*nodepb.RestoreStep)) *tessalyv1.RestoreReport {
		f := newFixture(t)
		var ids []string
		for _, name := range names {
			f.write(createAccount(name))
			f.writeDocument(name, 8<<10)
			for range 4 {
				id := f.generateID(name, longLifetime)
				f.write(wrapRequest(&tessalyv1.IssueTokenRequest{Account: name, TokenId: id, Document: generateRandomDocument(4 << 10)}))
				ids = append(ids, id)
			}
		}
		target := maps.Clone(f.Rows)
		for index, id := range ids {
			f.write(setTokenDocument(id, string(generateRandomDocument([]int{10, 64 << 10}[index%2]))))
		}
		f.writeDocument("grows", 10)
		f.writeDocument("deleted", 10)
		f.write(deleteAccount("deleted"))
		f.openJob(operator, "job", nil)
		steps := f.computeSteps(target)
		f.write(setTokenDocument(ids[len(ids)-1], "kept"))
		applyEarly(f, steps)
		require.Nil(t, f.applySteps("job", steps...).GetError())
		require.Equal(t, "kept", string(f.getToken(ids[len(ids)-1]).GetDocument()))
		for _, id := range ids[:len(ids)-1] {
			require.Len(t, f.getToken(id).GetDocument(), 4<<10)
		}
		return f.finishJob("job").GetJobs()[0].GetReport()
	}
	expected := complete(func(*fixture, []*nodepb.RestoreStep) {})
	actual := complete(func(f *fixture, steps []*nodepb.RestoreStep) {
		for range 2 {
			f.applyEarlySteps("job", new(nodepb.EarlyPass), steps...)
		}
		byteCount := 0
		for key, value := range f.Rows {
			if kind := logentry.KindOf([]byte(key)); kind == logentry.KindTokenDocument || kind == logentry.KindAccountDocument {
				byteCount += len(value)
			}
		}
		require.InDelta(t, 3*4<<10, byteCount, 1<<10, "three documents have shrunk, and none has grown")
	})
	require.EqualValues(t, 1, actual.GetKeptWriteCount())
	actual.KeptWrites, expected.KeptWrites = nil, nil
	requireReport(t, expected, actual)
}
