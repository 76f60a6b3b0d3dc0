package vault

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/anomaly"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestTimelineReportsAShardWithoutEntriesAsAGap(t *testing.T) {
	shard := historytest.OpenArchive(t, historytest.NewOptions(t), 1).ListShards()[0]
	builder := newTimelineBuilder(&vaultv1.GetTimelineRequest{EndSecond: 1})
	require.NoError(t, builder.addShard(t.Context(), shard))
	require.True(t, builder.build().GetHasGap())
}

func TestTimelineBeyondItsLimitNamesTheBurst(t *testing.T) {
	const windowSeconds, thief, burstStart = 900, "client:thief", 850
	for name, test := range map[string]struct {
		// Each of the other principals writes otherCount times in each of its seconds.
		principalCount, secondCount int
		otherCount, burstCount      uint64
	}{
		"single writes":       {maxTimelineBuckets + 5000, 1, 1, 100},
		"steady writers":      {300, windowSeconds, 20, 100},
		"burst below others'": {300, windowSeconds, 20, 12},
	} {
		t.Run(name, func(t *testing.T) {
			builder := newTimelineBuilder(&vaultv1.GetTimelineRequest{EndSecond: windowSeconds - 1})
			require.NoError(t, builder.addCounts(func() error {
				for second := range windowSeconds {
					for index := 0; index < test.principalCount && second < test.secondCount; index++ {
						builder.addBucket(seriesKey{fmt.Sprint("client:", index), "issue_token"}, &vaultv1.TimelineBucket{Index: uint32(second), OperationCount: test.otherCount})
					}
					if second >= burstStart {
						builder.addBucket(seriesKey{thief, "issue_token"}, &vaultv1.TimelineBucket{Index: uint32(second), OperationCount: test.burstCount})
					}
				}
				return nil
			}))
			require.LessOrEqual(t, builder.bucketCount, maxTimelineBuckets)
			series, total := builder.build().GetSeries(), uint64(0)
			for _, each := range series {
				for _, bucket := range each.GetBuckets() {
					total += bucket.GetOperationCount()
				}
			}
			burstTotal := test.burstCount * (windowSeconds - burstStart)
			require.Equal(t, uint64(test.principalCount*test.secondCount)*test.otherCount+burstTotal, total)
			expected := anomaly.Anomaly{Principal: thief, Operation: "issue_token", Start: time.Unix(0, 0), ExcessCount: burstTotal}
			require.Equal(t, []anomaly.Anomaly{expected}, anomaly.Find(series, 0, windowSeconds-1))
		})
	}
}
