package history_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/vault/history"
)

var archivedRequestIDs = []string{"a", "b", "c"}

// newLostRequestFixture archives each of archivedRequestIDs as a segment, and removes the second.
func newLostRequestFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	for _, requestID := range archivedRequestIDs {
		f.clock.Advance(time.Second)
		request := &logentry.Mutation{Key: logentry.BucketKey(logentry.KindRequest, 1, []byte(requestID)), Value: []byte(requestID)}
		require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(&logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{request}})}))
		require.NoError(t, f.shard.Seal(t.Context()))
	}
	require.NoError(t, f.options.FS.Remove(f.listFiles("segments")[1]))
	return f
}

func (f *fixture) listRequestIDs(fallbacks ...history.EntryReader) (requestIDs []string) {
	for _, rows := range collect(f, f.shard.ReadRowsInKeyOrder(f.Context(), f.shard.GetHead().GetSequence(), fallbacks...)) {
		for _, row := range rows {
			requestIDs = append(requestIDs, string(row.GetValue()))
		}
	}
	return requestIDs
}

func TestRequestIDsOfALostSegmentComeFromAnotherCopy(t *testing.T) {
	f := newLostRequestFixture(t)
	readOtherHistory := func(context.Context, uint64, uint64) ([][]byte, error) { return f.log.Entries[:1], nil }
	readIntactCopy := func(_ context.Context, first, last uint64) ([][]byte, error) {
		return f.log.Entries[first-1 : last], nil
	}
	require.Equal(t, archivedRequestIDs, f.listRequestIDs(readOtherHistory, readIntactCopy))
}

func TestRequestIDsOfASegmentThatNoCopyCanReadAreKept(t *testing.T) {
	actual := newLostRequestFixture(t).listRequestIDs()
	require.Subset(t, actual, []string{"a", "c"})
	knownbug.ExpectFailure(t, func(expected assert.TestingT) { assert.Equal(expected, archivedRequestIDs, actual) })
}
