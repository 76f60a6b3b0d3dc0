package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// runCluster archives one entry per second from a cluster whose clock is ahead of the vault's by offset.
func (f *fixture) runCluster(secondCount int, offset time.Duration) {
	for range secondCount {
		f.clock.Advance(time.Second)
		require.NoError(f, f.shard.Append(f.Context(), [][]byte{f.log.Add(putDocument("account", []byte("document"), f.clock.Now().Add(offset)))}))
	}
}

func (f *fixture) requireResolved(instant time.Time, expected uint64) {
	f.Helper()
	actual, err := f.shard.ResolveTime(f.Context(), instant.UnixNano())
	require.NoError(f, err)
	require.Equal(f, expected, actual)
}

func (f *fixture) requireClockMismatch(instant time.Time) {
	f.Helper()
	sequence, err := f.shard.ResolveTime(f.Context(), instant.UnixNano())
	require.ErrorIs(f, err, history.ErrNotCovered, "sequence=%d", sequence)
	require.ErrorContains(f, err, "contradict the vault's clock")
}

func TestTimesAfterAForwardStepOfTheClusterAreRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.runCluster(5, 0)
	before := f.clock.Now()
	f.runCluster(3, time.Minute)
	f.runCluster(5, 0)
	during := f.clock.Now()
	f.requireClockMismatch(during)
	f.requireResolved(before, 5)
	// A time in the vault's future can only be a commit time.
	f.requireResolved(time.Unix(0, f.log.Positions[10].GetCommitTime()), 10)

	f.runCluster(70, 0)
	require.NoError(t, f.shard.Finalize(t.Context()))
	f.reopen("/data")
	f.requireClockMismatch(during)
	f.requireClockMismatch(before.Add(time.Minute + 2*time.Second))
	f.requireResolved(f.clock.Now().Add(-5*time.Second), 78)

	require.NoError(t, f.shard.AcceptCommitTimes(t.Context()))
	f.requireResolved(during, 5)
}

func TestTimesDuringABackwardStepOfTheClusterAreRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.runCluster(5, 0)
	before := f.clock.Now()
	for range 3 {
		f.runCluster(4, -time.Hour)
		require.NoError(t, f.shard.Finalize(t.Context()))
	}
	f.runCluster(5, 0)
	f.requireClockMismatch(before.Add(time.Second))
	f.requireClockMismatch(before.Add(11 * time.Second))
	f.requireResolved(before, 5)
	f.requireResolved(before.Add(14*time.Second), 19)
}

func TestLagAndSmallSkewRefuseNoTime(t *testing.T) {
	f := newFixture(t, 1)
	f.runCluster(5, time.Second)
	f.runCluster(5, -time.Second)
	backlog := f.generate(6000)
	for first := 0; first < len(backlog); first += 500 {
		f.clock.Advance(time.Second)
		require.NoError(t, f.shard.Append(t.Context(), backlog[first:first+500]))
	}
	for sequence := 1; sequence < len(f.log.Positions); sequence += 7 {
		f.requireResolved(time.Unix(0, f.log.Positions[sequence].GetCommitTime()), uint64(sequence))
	}
	require.Empty(t, f.shard.GetState().GetClockMismatches())
}

func TestForwardStepIsRefusedInManifestsThatDoNotListIt(t *testing.T) {
	f := newFixture(t, 1)
	f.runCluster(5, 0)
	before := f.clock.Now()
	f.runCluster(3, time.Hour)
	f.runCluster(5, 0)
	require.NoError(t, f.shard.Finalize(t.Context()))
	require.NoError(t, f.shard.DropClockMismatches(t.Context()))
	f.requireClockMismatch(f.clock.Now())
	f.requireResolved(before, 5)
}

func TestCopyThatReceivedEntriesInTimeIgnoresAnotherCopysMismatch(t *testing.T) {
	f := newFixture(t, 1)
	f.runCluster(10, 0)
	mismatch := &vaultpb.ClockMismatch{FirstSequence: 3, LastSequence: 8, StartTime: f.log.Positions[2].GetCommitTime(), EndTime: f.log.Positions[8].GetCommitTime()}
	require.NoError(t, f.shard.AdoptClockMismatch(t.Context(), mismatch))
	f.requireResolved(f.clock.Now().Add(-5*time.Second), 5)
}
