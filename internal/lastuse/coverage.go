package lastuse

import (
	"maps"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxReportAge is how far a working gateway's reports lag. One that is further behind may have uses that no store knows.
	maxReportAge = 2*reportInterval + callTimeout
	// formerGatewayTimeout is how long a table waits for the last report of a gateway that is not a member.
	formerGatewayTimeout = 10 * time.Minute
)

// coverage decides from which time one replica vouches for a shard's uses. A gateway tells a majority of its session, so of any
// majority at least one replica notices when that session ends without a last report. Times are in Unix nanoseconds.
type coverage struct {
	startTime int64
	// reporters has the open sessions, by gateway name.
	reporters map[string]*nodepb.UseReporter
	// maxReplicaCount is the most replicas that the shard has had since startTime.
	maxReplicaCount int
}

func (c *coverage) recordLoss(lossTime int64) { c.startTime = max(c.startTime, lossTime) }

// recordReport takes nil from a gateway of format level 5.
func (c *coverage) recordReport(gateway string, reporter *nodepb.UseReporter, now int64) {
	if reporter == nil {
		return
	}
	if previous := c.reporters[gateway]; previous != nil && previous.SessionId != reporter.SessionId {
		c.recordLoss(now)
	}
	if c.recordLoss(reporter.LossTime); reporter.Closed {
		delete(c.reporters, gateway)
	} else {
		c.reporters[gateway] = reporter
	}
}

// recordReplicaCount starts again once a majority of the remaining replicas can miss what an earlier majority took.
func (c *coverage) recordReplicaCount(count int, now int64) {
	c.maxReplicaCount = max(c.maxReplicaCount, count)
	if missingCount := c.maxReplicaCount - countMajority(c.maxReplicaCount); missingCount >= countMajority(count) {
		c.recordLoss(now)
		c.maxReplicaCount = count
	}
}

// getStartTime returns now while a gateway's reports are overdue.
func (c *coverage) getStartTime(now int64) int64 {
	for _, reporter := range c.reporters {
		if time.Duration(now-reporter.CompleteTime) > maxReportAge {
			return max(c.startTime, now)
		}
	}
	return c.startTime
}

func (c *coverage) dropFormerGateways(isMember func(name string) bool, now int64) {
	maps.DeleteFunc(c.reporters, func(name string, reporter *nodepb.UseReporter) bool {
		isLost := !isMember(name) && time.Duration(now-reporter.CompleteTime) > formerGatewayTimeout
		if isLost {
			c.recordLoss(now)
		}
		return isLost
	})
}
