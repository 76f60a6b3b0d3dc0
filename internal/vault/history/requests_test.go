package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

func TestRowsForARecoveryIncludeTheRecentRequestIDs(t *testing.T) {
	f := newFixture(t, 1)
	for _, requestID := range []string{"expired", "second", "first", "later"} {
		request := &logentry.Mutation{Key: logentry.BucketKey(logentry.KindRequest, 1, []byte(requestID)), Value: []byte(requestID)}
		entry := &logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{request}}
		require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(entry)}))
		require.NoError(t, f.shard.Finalize(t.Context()))
		f.clock.Advance(registry.RequestRetention/2 + time.Second)
	}
	listRequestIDs := func() (requestIDs []string) {
		for _, rows := range collect(t, f.shard.ReadRowsInKeyOrder(t.Context(), 3)) {
			for _, row := range rows {
				requestIDs = append(requestIDs, string(row.GetValue()))
			}
		}
		return requestIDs
	}
	// The outage before a recovery does not count.
	f.clock.Advance(2 * registry.RequestRetention)
	require.Equal(t, []string{"first", "second"}, listRequestIDs())

	// The state itself needs no segment, so a lost one does not stop the recovery.
	require.NoError(t, f.options.FS.Remove(f.listFiles("segments")[2]))
	f.reopen()
	require.Equal(t, []string{"second", f.getLostRequestsValue(3)}, listRequestIDs())
}
