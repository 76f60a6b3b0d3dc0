package registry_test

import (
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
