package readiness

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	totalShardCount = 12
	tickInterval    = 100 * time.Millisecond
)

// mockCluster has three gateways, whose reports to one store are spread over the interval.
type mockCluster struct {
	now          time.Duration
	reports      Reports
	trackers     [3]Tracker
	loadingCount uint32
}

// serveShards runs for a minute. It returns which gateways are ready at the end, and which were so all the time.
func (c *mockCluster) serveShards(servedCounts ...uint32) (isReady, wasAlwaysReady [3]bool) {
	wasAlwaysReady = [3]bool{true, true, true}
	for endTime := c.now + time.Minute; c.now < endTime; c.now += tickInterval {
		for index, servedCount := range servedCounts {
			tracker := &c.trackers[index]
			tracker.RecordCounts(c.now, ShardCounts{Total: totalShardCount, Served: servedCount, Loading: c.loadingCount})
			if c.now%ReportInterval == time.Duration(4*index)*tickInterval {
				tracker.RecordMedian(c.now, 1, c.reports.RecordReport(c.now, strconv.Itoa(index), servedCount))
			}
			isReady[index], _ = tracker.GetState()
			wasAlwaysReady[index] = wasAlwaysReady[index] && isReady[index]
		}
	}
	return isReady, wasAlwaysReady
}

func TestOnlyAGatewayBelowTheMedianBecomesUnready(t *testing.T) {
	for servedCounts, expected := range map[[3]uint32][3]bool{
		{11, 11, 11}: {true, true, true},
		{8, 12, 12}:  {false, true, true},
		{8, 8, 12}:   {true, true, true},
		{7, 11, 11}:  {false, true, true},
		{0, 0, 4}:    {false, false, true},
	} {
		cluster := new(mockCluster)
		cluster.serveShards(totalShardCount, totalShardCount, totalShardCount)
		isReady, wasAlwaysReady := cluster.serveShards(servedCounts[:]...)
		require.Equal(t, expected, isReady, servedCounts)
		require.Equal(t, expected, wasAlwaysReady, servedCounts)
	}
}

func TestStartingGatewaysFinishLoadingBeforeTheyAreReady(t *testing.T) {
	cluster := &mockCluster{loadingCount: 6}
	isReady, _ := cluster.serveShards(5, 5, 5)
	require.Equal(t, [3]bool{}, isReady)
	cluster.loadingCount = 0
	isReady, _ = cluster.serveShards(11, 11, 11)
	require.Equal(t, [3]bool{true, true, true}, isReady)
}
