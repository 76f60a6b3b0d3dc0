package history_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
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

func (f *fixture) readIntactCopy(_ context.Context, first, last uint64) ([][]byte, error) {
	return f.log.Entries[first-1 : last], nil
}

func TestRequestIDsOfALostSegmentComeFromAnotherCopy(t *testing.T) {
	f := newLostRequestFixture(t)
	readOtherHistory := func(context.Context, uint64, uint64) ([][]byte, error) { return f.log.Entries[:1], nil }
	require.Equal(t, archivedRequestIDs, f.listRequestIDs(readOtherHistory, f.readIntactCopy))
}

// getLostRequestsValue returns the value that listRequestIDs has in place of the lost request IDs of the entry at sequence.
func (f *fixture) getLostRequestsValue(sequence uint64) string {
	commitTime, err := f.shard.GetCommitTime(sequence)
	require.NoError(f, err)
	_, value := registry.BuildLostRequestsRow(commitTime)
	return string(value)
}

func TestRequestIDsOfASegmentThatNoCopyCanReadAreReportedAsLost(t *testing.T) {
	f := newLostRequestFixture(t)
	require.ElementsMatch(t, []string{"a", f.getLostRequestsValue(2), "c"}, f.listRequestIDs())
}

func TestRequestIDsOfARecentPermanentGapAreReportedAsLost(t *testing.T) {
	f := newFixture(t, 1)
	f.write(1)
	f.skip(2)
	gap := f.shard.ListGaps()[0]
	require.NoError(t, f.shard.MarkGapPermanent(t.Context(), gap))
	lostValue := f.getLostRequestsValue(gap.Last.GetSequence())
	require.Contains(t, f.listRequestIDs(), lostValue)

	f.clock.Advance(2 * registry.RequestRetention)
	require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(&logentry.Entry{CommitTime: f.clock.Now().UnixNano()})}))
	require.NotContains(t, f.listRequestIDs(), lostValue)
}

// The gap before an epoch has the same effect.
func TestRequestIDsBeforeAnyRecentGapAreReportedAsLost(t *testing.T) {
	f := newFixture(t, 1)
	f.write(1)
	f.skip(2)
	expectedValue, actual := f.getLostRequestsValue(f.shard.GetHead().GetSequence()), f.listRequestIDs()
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, actual, expectedValue) })
}

func TestRequestIDsOverTheMemoryLimitAreReportedAsLost(t *testing.T) {
	f := newLostRequestFixture(t)
	history.SetMaxRecentRequestBytes(t, 100)
	require.ElementsMatch(t, []string{f.getLostRequestsValue(2), "c"}, f.listRequestIDs(f.readIntactCopy))
}
