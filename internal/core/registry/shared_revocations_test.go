package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
)

func TestPrefixRevocationOfAnotherShardSparesItsReplacements(t *testing.T) {
	for name, test := range map[string]struct {
		hasEarlierRevocation, hasOwnPart, isRolledBack, followsSource bool
		expectsSecondRevoked                                          bool
	}{
		"the source ends before it":             {followsSource: true, hasEarlierRevocation: true, expectsSecondRevoked: true},
		"the source ends before its own part":   {expectsSecondRevoked: true},
		"the source has its own part":           {hasOwnPart: true},
		"the source has a recent other one":     {hasEarlierRevocation: true},
		"the source continued after a rollback": {isRolledBack: true},
	} {
		f := newFixture(t)
		if f.write(createAccount("a")); test.hasEarlierRevocation {
			f.write(revokePrefix("a"))
		}
		first := f.issue("a", time.Hour)
		if test.hasOwnPart {
			f.write(revokePrefix("a"))
		}
		f.advanceTime(time.Millisecond)
		commitTime := f.GetEnvironment().CommitTime
		f.advanceTime(time.Millisecond)
		second := f.issue("a", time.Hour)
		last := &logentry.Position{Sequence: f.Sequence, CommitTime: f.GetEnvironment().CommitTime}
		end := &logentry.HistoryEnd{Position: last, CommittedSequence: last.GetSequence(), CommittedTime: last.GetCommitTime()}
		if test.isRolledBack {
			end.DivergedSequence = last.GetSequence()
		} else if test.followsSource {
			commitTime = last.GetCommitTime() + 1
		}
		f.advanceTime(time.Second)
		f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: end, MissingUntil: f.GetEnvironment().CommitTime})
		later := f.issue("a", time.Hour)

		value, err := (&logentry.RevocationRow{CommitTime: commitTime}).MarshalVT()
		require.NoError(t, err)
		f.mergeBoundedRevocation(&logentry.Row{Key: logentry.NameKey(logentry.KindPrefixRevocation, "a"), Value: value}, commitTime)
		for id, expected := range map[string]bool{first: true, second: test.expectsSecondRevoked, later: false} {
			assert.Equal(t, expected, f.getToken(id).GetState() == stateRevoked, name)
		}
	}
}
