package registry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// mergePrefixWithoutCommitTime returns the state of a token whose lost revocation only another shard has, in an earlier release's row.
// readEntry converts the revocation's entry to what that shard's log has at its sequence.
func mergePrefixWithoutCommitTime(t *testing.T, readEntry func(*logentry.Entry) *logentry.Entry) tessalyv1.RecordState {
	recovered, other := newFixture(t), newFixture(t)
	recovered.write(createAccount("a"))
	id := recovered.issue("a", time.Hour)
	entry := &logentry.Entry{Sequence: other.Sequence + 1}
	_, recovery := recovered.loseWrites(func() { entry.CommitTime = recovered.write(revokePrefix("a")).GetCommitTime().AsTime().UnixNano() })
	row := buildRevocation(t, logentry.NameKey(logentry.KindPrefixRevocation, "a"), entry.GetSequence())
	entry.Mutations = []*logentry.Mutation{{Key: row.GetKey(), Value: row.GetValue()}}
	other.Commit(entry.GetMutations())
	findEntry := func(sequence uint64) (*logentry.Entry, error) {
		require.Equal(t, entry.GetSequence(), sequence)
		return readEntry(entry), nil
	}
	recovery.MissingSince = startTime.UnixNano()
	after, _ := registry.GetSharedLossInterval(recovery)
	require.NoError(t, registry.ScanSharedRevocations(other, findEntry, after, func(row *logentry.Row) error {
		var revocation logentry.RevocationRow
		require.NoError(t, revocation.UnmarshalVT(row.GetValue()))
		recovered.mergeBoundedRevocation(row, revocation.GetCommitTime())
		return nil
	}))
	return recovered.getToken(id).GetState()
}

func TestPrefixRevocationOfAnotherShardIsMergedWithoutACommitTime(t *testing.T) {
	require.Equal(t, stateRevoked, mergePrefixWithoutCommitTime(t, func(entry *logentry.Entry) *logentry.Entry { return entry }))
	require.Equal(t, stateActive, mergePrefixWithoutCommitTime(t, func(entry *logentry.Entry) *logentry.Entry {
		return &logentry.Entry{CommitTime: entry.GetCommitTime() - int64(time.Hour), Mutations: entry.GetMutations()}
	}), "the revocation precedes the loss interval")
	require.Equal(t, stateActive, mergePrefixWithoutCommitTime(t, func(entry *logentry.Entry) *logentry.Entry {
		return &logentry.Entry{CommitTime: entry.GetCommitTime()}
	}), "another entry has the revocation's sequence")
}

func TestPrefixRevocationWithoutACommitTimeIsMergedAfterLogTruncation(t *testing.T) {
	state := mergePrefixWithoutCommitTime(t, func(*logentry.Entry) *logentry.Entry { return nil })
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, stateRevoked, state) })
}

// scanRowsWithoutCommitTimes scans a row for each sequence in [1, 1000], whose entry has that sequence as its commit time.
func scanRowsWithoutCommitTimes(t *testing.T, afterTime int64, hasEntry func(sequence uint64) bool) (commitTimes []int64, lookupCount int) {
	f, entries := newFixture(t), map[uint64]*logentry.Entry{}
	for sequence := uint64(1); sequence <= 1000; sequence++ {
		row := buildRevocation(t, logentry.NameKey(logentry.KindPrefixRevocation, fmt.Sprint(sequence)), sequence)
		mutations := []*logentry.Mutation{{Key: row.GetKey(), Value: row.GetValue()}}
		if f.Commit(mutations); hasEntry(sequence) {
			entries[sequence] = &logentry.Entry{Sequence: sequence, CommitTime: int64(sequence), Mutations: mutations}
		}
	}
	findEntry := func(sequence uint64) (*logentry.Entry, error) {
		lookupCount++
		return entries[sequence], nil
	}
	require.NoError(t, registry.ScanSharedRevocations(f, findEntry, afterTime, func(row *logentry.Row) error {
		var revocation logentry.RevocationRow
		err := revocation.UnmarshalVT(row.GetValue())
		commitTimes = append(commitTimes, revocation.GetCommitTime())
		return err
	}))
	return commitTimes, lookupCount
}

func TestSharedRevocationScanSkipsEntriesBeforeTheLossInterval(t *testing.T) {
	commitTimes, lookupCount := scanRowsWithoutCommitTimes(t, 997, func(uint64) bool { return true })
	require.ElementsMatch(t, []int64{998, 999, 1000}, commitTimes)
	require.Less(t, lookupCount, 20)
}

// A snapshot leaves a gap between a replica's saved entries and its Raft log.
func TestSharedRevocationScanFindsEntriesOnBothSidesOfALogGap(t *testing.T) {
	hasEntry := func(sequence uint64) bool { return sequence > 10 && sequence <= 100 || sequence > 900 }
	for _, afterTime := range []int64{0, 11, 50, 99, 100, 500, 901, 950, 1000} {
		var expected []int64
		for commitTime := afterTime + 1; commitTime <= 1000; commitTime++ {
			if hasEntry(uint64(commitTime)) {
				expected = append(expected, commitTime)
			}
		}
		commitTimes, _ := scanRowsWithoutCommitTimes(t, afterTime, hasEntry)
		require.ElementsMatch(t, expected, commitTimes, "after_time=%d", afterTime)
	}
}
