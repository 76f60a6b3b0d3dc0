package anomaly_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/anomaly"
)

// buildSeries returns buckets of one second whose first write is 300 ms into the second.
func buildSeries(principal, operation string, counts ...uint64) *vaultv1.TimelineSeries {
	series := &vaultv1.TimelineSeries{Principal: principal, Operation: operation}
	for index, count := range counts {
		if count > 0 {
			series.Buckets = append(series.Buckets, &vaultv1.TimelineBucket{Index: uint32(index), OperationCount: count, FirstCommitTime: getFirstCommitTime(index).UnixNano()})
		}
	}
	return series
}

func getFirstCommitTime(index int) time.Time { return time.Unix(int64(index), 3e8) }

func TestSuggestedTargetPrecedesTheFirstAnomalousWrite(t *testing.T) {
	steady := buildSeries("client:api", "update_account", 900, 1100, 950, 1000, 1300, 980, 1020, 990)
	for name, test := range map[string]struct {
		series        []*vaultv1.TimelineSeries
		expectedIndex int
	}{
		"new activity":          {[]*vaultv1.TimelineSeries{steady, buildSeries("job", "delete_account", 0, 0, 0, 0, 500, 500)}, 4},
		"ramp":                  {[]*vaultv1.TimelineSeries{buildSeries("job", "delete_account", 1, 0, 0, 1, 4, 500)}, 3},
		"above a steady rate":   {[]*vaultv1.TimelineSeries{buildSeries("job", "update_account", 20, 22, 19, 21, 23, 900, 900, 20)}, 4},
		"most of the window":    {[]*vaultv1.TimelineSeries{buildSeries("job", "delete_token", 0, 0, 90, 90, 90, 90, 90, 90)}, 2},
		"after an import":       {[]*vaultv1.TimelineSeries{buildSeries("job", "create_account", 9000), buildSeries("job", "delete_account", 0, 0, 0, 50)}, 3},
		"two operations":        {[]*vaultv1.TimelineSeries{buildSeries("job", "update_token", 0, 0, 40), buildSeries("job", "delete_account", 0, 0, 0, 0, 500)}, 2},
		"another principal too": {[]*vaultv1.TimelineSeries{buildSeries("cron", "update_token", 0, 40), buildSeries("job", "delete_account", 0, 0, 0, 0, 500)}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			anomalies := anomaly.Find(test.series, 0, 7)
			require.NotEmpty(t, anomalies)
			require.Equal(t, "job", anomalies[0].Principal)
			require.Equal(t, getFirstCommitTime(test.expectedIndex).Add(-1), anomaly.SuggestTarget(anomalies))
		})
	}
}

func TestNormalTrafficHasNoAnomaly(t *testing.T) {
	require.Empty(t, anomaly.Find([]*vaultv1.TimelineSeries{
		buildSeries("client:api", "issue_token", 900, 1100, 950, 1000, 2500, 980, 1020, 990),
		buildSeries("operator:alice", "delete_account", 0, 0, 3),
		buildSeries("", "sweep", 0, 0, 0, 5000),
		buildSeries("restore:1", "restore", 0, 0, 0, 5000),
	}, 0, 7))
}

// The history of a new cluster has only a few buckets, and one burst can fill all of them.
func TestBurstThatFillsAShortWindowIsAnomalous(t *testing.T) {
	anomalies := anomaly.Find([]*vaultv1.TimelineSeries{
		buildSeries("operator:alice", "create_account", 1100),
		buildSeries("job", "delete_account", 768, 332),
	}, 0, 1)
	require.NotEmpty(t, anomalies)
	require.Equal(t, "job", anomalies[0].Principal)
}
