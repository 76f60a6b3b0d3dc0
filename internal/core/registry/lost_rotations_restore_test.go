package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

// runEmptyRestore opens and finishes a job that has no steps.
func (f *fixture) runEmptyRestore(jobID, prefix string, targetTime time.Time) {
	f.advanceTime(time.Second)
	specification := &tessalyv1.RestoreSpecification{Range: &tessalyv1.KeyRange{Prefix: prefix}, TargetTime: timestamppb.New(targetTime)}
	request := &nodepb.OpenRestoreJobRequest{Principal: operator, JobId: jobID, Specification: specification}
	require.Nil(f.t, f.commitRestoreCall(registry.OpenRestoreJob(f, f.GetEnvironment(), request)).GetError())
	require.Nil(f.t, f.finishJob(jobID).GetError())
}

// mergeRotationAfter loses a rotation on account "a", calls beforeMerge, and merges the rotation, whose revocation must apply.
func (f *fixture) mergeRotationAfter(beforeMerge func(*fixture)) (hasReplacement bool) {
	const lifetime = 2 * registry.ClosedJobRetention
	f.write(createAccount("a"))
	old, replacement := f.issue("a", lifetime), f.generateID("a", lifetime)
	abandoned, recovery := f.loseWrites(func() { f.write(rotateToken(old, replacement)) })
	beforeMerge(f)
	f.mergeRotations(abandoned, recovery)
	f.ApplyLag = 0
	require.Equal(f.t, stateRevoked, f.getToken(old).GetState())
	return f.getToken(replacement) != nil
}

func TestLostRotationCreatesNoReplacementAfterARestoreToAnEarlierTime(t *testing.T) {
	for name, beforeMerge := range map[string]func(*fixture){
		"finished job": func(f *fixture) { f.runEmptyRestore("job", "a", startTime) },
		"open job that is not applied yet": func(f *fixture) {
			require.Nil(f.t, f.openJob(operator, "job", nil).GetError())
			f.ApplyLag = 1
		},
		"job older than ClosedJobRetention": func(f *fixture) {
			f.runEmptyRestore("job", "a", startTime)
			f.runEmptyRestore("later-target", "a", f.Now)
			f.advanceTime(registry.ClosedJobRetention + time.Hour)
			f.sweep()
			require.Empty(f.t, f.getJobs("later-target"))
		},
	} {
		t.Run(name, func(t *testing.T) { require.False(t, newFixture(t).mergeRotationAfter(beforeMerge)) })
	}
}

func TestLostRotationKeepsItsReplacementAfterAnUnrelatedRestore(t *testing.T) {
	f := newFixture(t)
	f.runEmptyRestore("before-rotation", "a", startTime)
	require.True(t, f.mergeRotationAfter(func(f *fixture) {
		f.runEmptyRestore("other-range", "b", startTime)
		f.runEmptyRestore("later-target", "a", f.Now)
		require.Nil(t, f.openJob(operator, "cancelled", nil).GetError())
		f.cancelJob("cancelled")
		f.cancelJob("never-opened")
	}))
}

// The vault's images have no job rows, so a shard that is rebuilt from one has none either.
func TestLostRotationCreatesNoReplacementAfterARestoreAndARebuild(t *testing.T) {
	hasReplacement := newFixture(t).mergeRotationAfter(func(f *fixture) {
		f.runEmptyRestore("job", "a", startTime)
		f.Commit([]*logentry.Mutation{{Type: logentry.MutationType_MUTATION_TYPE_DELETE, Key: logentry.NameKey(logentry.KindRestoreJob, "job")}})
	})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, hasReplacement) })
}
