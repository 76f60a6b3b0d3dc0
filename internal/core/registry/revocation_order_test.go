package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// recoverWithTail starts an accepted epoch from a log whose uncommitted end has the entries of writeTail.
func (f *fixture) recoverWithTail(writeTail func()) *logentry.HistoryEnd {
	end := &logentry.HistoryEnd{CommittedSequence: f.Sequence, CommittedTime: f.GetEnvironment().CommitTime}
	f.advanceTime(time.Second)
	writeTail()
	end.Position = &logentry.Position{Sequence: f.Sequence}
	f.advanceTime(time.Second)
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: end})
	return end
}

func (f *fixture) mergeTimedRevocation(kind logentry.Kind, sequence uint64, commitTime int64) {
	value, err := (&logentry.RevocationRow{Sequence: sequence, CommitTime: commitTime}).MarshalVT()
	require.NoError(f.t, err)
	rows := []*logentry.Row{{Key: logentry.NameKey(kind, "a"), Value: value}}
	require.NoError(f.t, registry.BoundLostRevocations(f, rows, []int64{commitTime}))
	f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: rows})
}

func TestAccountThatATailRevokesAndRecreatesFollowsOnlyALaterRevocation(t *testing.T) {
	for _, isLater := range []bool{false, true} {
		f := newFixture(t)
		f.write(createAccount("a"))
		var revocation registry.Environment
		f.recoverWithTail(func() {
			revocation = f.GetEnvironment()
			f.write(revokeAccount("a"))
			f.write(deleteAccount("a"))
			f.write(createAccount("a"))
		})
		expected := stateActive
		if isLater {
			expected, revocation.CommitTime = stateRevoked, f.GetEnvironment().CommitTime
		}
		f.mergeTimedRevocation(logentry.KindAccountRevocation, revocation.Sequence, revocation.CommitTime)
		require.Equal(t, expected, f.getAccount("a").GetState(), "is_later=%t", isLater)
	}
}

func TestRevocationThatAnEarlierRollbackLostSparesTheTail(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	older, later := f.issue("a", time.Hour), ""
	revokeTime := f.GetEnvironment().CommitTime
	f.advanceTime(time.Minute)
	end := f.recoverWithTail(func() {
		f.write(createAccount("b"))
		later = f.issue("a", time.Hour)
	})
	f.mergeTimedRevocation(logentry.KindAccountTokensRevocation, end.GetCommittedSequence()+1, revokeTime)
	require.Equal(t, stateRevoked, f.getToken(older).GetState())
	require.Equal(t, stateActive, f.getToken(later).GetState())
}

// Rolled-back stores have used a low sequence again, and the recovery has continued from the vault.
func TestRevocationAfterARollbackCoversEarlierTokensWithHigherSequences(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	sequence := f.Sequence
	older := f.issue("a", time.Hour)
	f.recoverWithTail(func() {})
	f.mergeTimedRevocation(logentry.KindAccountTokensRevocation, sequence, f.GetEnvironment().CommitTime)
	require.Equal(t, stateRevoked, f.getToken(older).GetState())
}
