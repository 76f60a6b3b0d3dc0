package recovery

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

// mockMerge takes duration, and then returns err.
type mockMerge struct {
	duration                   time.Duration
	err                        error
	startCount, cancelledCount atomic.Int32
}

func (m *mockMerge) run(ctx context.Context, progress *mergeProgress) error {
	m.startCount.Add(1)
	progress.totalCount.Store(7)
	if !wakeup.Sleep(ctx, m.duration) {
		m.cancelledCount.Add(1)
		return ctx.Err()
	}
	return m.err
}

func startBackgroundMerges(t *testing.T) *backgroundMerges {
	merges := &NewManager(Options{}).sharedMerges
	t.Cleanup(merges.stopMerges)
	return merges
}

func TestMergeOutlastsItsCallsAndItsResultExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		merges, merge := startBackgroundMerges(t), &mockMerge{duration: time.Hour}
		pollMerge := func() *nodepb.RunSharedMergeResponse {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			response, err := merges.pollMerge(ctx, "key", merge.run)
			require.NoError(t, err)
			return response
		}
		require.EqualValues(t, 7, pollMerge().TotalCount)
		time.Sleep(time.Hour / 2)
		require.False(t, pollMerge().IsComplete)
		time.Sleep(time.Hour / 2)
		require.True(t, pollMerge().IsComplete)
		require.EqualValues(t, 1, merge.startCount.Load())

		time.Sleep(2 * mergeIdleTimeout)
		require.False(t, pollMerge().IsComplete)
		require.EqualValues(t, 2, merge.startCount.Load())
	})
}

func TestFailedMergeIsReportedAndRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		merges, merge := startBackgroundMerges(t), &mockMerge{err: errors.New("no leader")}
		for range 2 {
			_, err := merges.pollMerge(t.Context(), "key", merge.run)
			require.ErrorIs(t, err, merge.err)
		}
		require.EqualValues(t, 2, merge.startCount.Load())
	})
}

func TestOnlyAMergeThatNobodyPollsYieldsToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		merges, merge := startBackgroundMerges(t), &mockMerge{duration: time.Hour}
		pollFor := func(duration time.Duration, keys ...string) {
			for start := time.Now(); time.Since(start) < duration; {
				for _, key := range keys {
					_, err := merges.pollMerge(t.Context(), key, merge.run)
					require.NoError(t, err)
				}
			}
		}
		pollFor(2*mergeIdleTimeout, "first", "second")
		require.Zero(t, merge.cancelledCount.Load())
		pollFor(2*mergeIdleTimeout, "second")
		require.EqualValues(t, 1, merge.cancelledCount.Load())
		require.EqualValues(t, 2, merge.startCount.Load())
	})
}

func TestMergeIsRepeatedAfterAStoreOrACopyHasReturned(t *testing.T) {
	buildKey := func(mergedCopies []string, sources ...*nodepb.SharedMergeSource) string {
		request := &nodepb.RunSharedMergeRequest{Epochs: map[uint32]uint64{0: testEpoch}, Sources: sources}
		return buildMergeKey(request, map[uint32]*logentry.RecoveryRow{0: {MergedCopies: mergedCopies}})
	}
	source := &nodepb.SharedMergeSource{Name: "a1"}
	first := buildKey(nil, source)
	require.Equal(t, first, buildKey(nil, &nodepb.SharedMergeSource{Name: "a1", Shards: []uint32{1}}))
	require.NotEqual(t, first, buildKey(nil, source, &nodepb.SharedMergeSource{Name: "b1"}))
	require.NotEqual(t, first, buildKey([]string{"zone-a"}, source))
}
