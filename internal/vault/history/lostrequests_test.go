package history_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

var archivedRequestIDs = []string{"a", "b", "c"}

// newLostRequestFixture archives each of archivedRequestIDs as a segment, and removes the second.
func newLostRequestFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	for _, requestID := range archivedRequestIDs {
		f.clock.Advance(time.Second)
		request := &logentry.Mutation{Key: logentry.BucketKey(logentry.KindRequest, 1, []byte(requestID)), Value: []byte(requestID)}
		require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(&logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{request}})}))
		require.NoError(t, f.shard.Finalize(t.Context()))
	}
	require.NoError(t, f.options.FS.Remove(f.listFiles("segments")[1]))
	return f
}

func (f *fixture) listRequestIDs(fallbacks ...history.EntryReader) (requestIDs []string) {
	for _, rows := range collect(f, f.shard.ReadRowsInKeyOrder(f.Context(), f.shard.GetHead().GetSequence(), fallbacks...)) {
		for _, row := range rows {
			if logentry.KindOf(row.GetKey()) == logentry.KindRequest {
				requestIDs = append(requestIDs, string(row.GetValue()))
			}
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

func TestRequestIDsBeforeAnyRecentGapAreReportedAsLost(t *testing.T) {
	f := newFixture(t, 1)
	f.write(1)
	f.skip(2)
	require.Contains(t, f.listRequestIDs(), f.getLostRequestsValue(f.shard.GetHead().GetSequence()))
	f.backfill(f.shard.ListGaps()[0])
	require.NotContains(t, f.listRequestIDs(), f.getLostRequestsValue(f.shard.GetHead().GetSequence()))
}

// archiveRequestRow returns the position of the row's entry.
func (f *fixture) archiveRequestRow(requestID, value string) *logentry.Position {
	f.clock.Advance(time.Second)
	request := &logentry.Mutation{Key: logentry.BucketKey(logentry.KindRequest, 1, []byte(requestID)), Value: []byte(value)}
	require.NoError(f, f.shard.Append(f.Context(), [][]byte{f.log.Add(&logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{request}})}))
	return f.log.GetHead()
}

// startEpochAfterOutage archives the first state of an epoch that continues from source, and returns its recovery row.
func (f *fixture) startEpochAfterOutage(source *logentry.Position, previous *logentry.RecoveryRow) *logentry.RecoveryRow {
	f.clock.Advance(time.Hour)
	f.log.Add(&logentry.Entry{CommitTime: f.clock.Now().UnixNano()})
	recovery := &logentry.RecoveryRow{Epoch: previous.GetEpoch() + 1, StartSequence: f.log.GetHead().GetSequence(), SourceEnd: &logentry.HistoryEnd{Position: source}}
	registry.InheritRecovery(recovery, previous)
	value, err := recovery.MarshalVT()
	require.NoError(f, err)
	require.NoError(f, f.shard.OpenEpoch(f.Context(), "operator"))
	rows := []*logentry.Row{{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value}}
	require.NoError(f, f.shard.AddHeadImage(f.Context(), historytest.NewCheckedImage(f.log.GetHead(), yieldOnce(rows))))
	return recovery
}

func TestRequestIDsOfEarlierEpochsAreKeptUnlessTheirWritesAreLost(t *testing.T) {
	f := newFixture(t, 1)
	f.archiveRequestRow("expired", "expired")
	f.clock.Advance(registry.RequestRetention)
	var recovery *logentry.RecoveryRow
	for _, requestID := range []string{"a", "b"} {
		source := f.archiveRequestRow(requestID, requestID)
		f.archiveRequestRow("abandoned", "abandoned")
		recovery = f.startEpochAfterOutage(source, recovery)
	}
	f.archiveRequestRow("c", "c")
	require.Equal(t, []string{"a", "b", "c"}, f.listRequestIDs())
	f.clock.Advance(registry.RequestRetention)
	f.archiveRequestRow("d", "d")
	require.Equal(t, []string{"d"}, f.listRequestIDs())
}

func TestRequestIDsOfAnUnarchivedEpochSourceAreReportedAsLost(t *testing.T) {
	for name, sourceSequence := range map[string]uint64{"another history": 1, "beyond the archive": 2} {
		f := newFixture(t, 1)
		archived := f.archiveRequestRow("a", "a")
		f.generate(1)
		f.startEpochAfterOutage(&logentry.Position{Sequence: sourceSequence, CommitTime: archived.GetCommitTime(), Hash: f.log.GetHead().GetHash()}, nil)
		require.Contains(t, f.listRequestIDs(), f.getLostRequestsValue(1), name)
		require.NotContains(t, f.listRequestIDs(), "a", name)
	}
}

func TestRebuildGetsTheNewestVersionOfARequestRow(t *testing.T) {
	const requestCount = 50
	f := newFixture(t, 1)
	for _, value := range []string{"partly refused", "decided"} {
		for index := range requestCount {
			f.archiveRequestRow(strconv.Itoa(index), value)
		}
	}
	require.Equal(t, slices.Repeat([]string{"decided"}, requestCount), f.listRequestIDs())
}

func TestRequestIDsOverTheMemoryLimitAreReportedAsLost(t *testing.T) {
	f := newLostRequestFixture(t)
	history.SetMaxRecentRequestBytes(t, 100)
	require.ElementsMatch(t, []string{f.getLostRequestsValue(2), "c"}, f.listRequestIDs(f.readIntactCopy))
}
