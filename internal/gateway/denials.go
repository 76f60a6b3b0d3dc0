package gateway

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

const (
	// maxDeniedPrincipals bounds the series of the denial metric. Further principals share otherPrincipals.
	maxDeniedPrincipals = 100
	otherPrincipals     = "other"
	// denialLogInterval separates two log lines about one series.
	denialLogInterval = time.Minute
	// denialRetention is how long a series without a denial keeps a new principal from replacing it.
	denialRetention = 10 * time.Minute
)

// denialCounter counts and logs the operations that were not permitted, which leave no trace in the history.
// It is safe for concurrent use.
type denialCounter struct {
	counters      *prometheus.CounterVec
	logger        *slog.Logger
	readMonotonic func() time.Duration

	mutex  sync.Mutex
	series map[string]*denialSeries
}

type denialSeries struct {
	label                 string
	lastTime, nextLogTime time.Duration
	unloggedCount         int
}

// recordError counts err if it is a denial, and returns it.
func (c *denialCounter) recordError(principal string, err error) error {
	if err != nil && apierror.ReasonOf(err) == tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED {
		c.recordDenials(principal, 1, err.Error())
	}
	return err
}

func (c *denialCounter) recordDenials(principal string, count int, message string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readMonotonic()
	series := c.findOrAddSeries(principal, now)
	c.counters.WithLabelValues(series.label).Add(float64(count))
	series.lastTime, series.unloggedCount = now, series.unloggedCount+count
	if now >= series.nextLogTime {
		c.logger.Warn("denied operations", "principal", principal, "operation_count", series.unloggedCount, "latest_error", message)
		series.nextLogTime, series.unloggedCount = now+denialLogInterval, 0
	}
}

// findOrAddSeries requires c.mutex.
func (c *denialCounter) findOrAddSeries(label string, now time.Duration) *denialSeries {
	if c.series[label] == nil && len(c.series) >= maxDeniedPrincipals {
		oldest := slices.MinFunc(slices.Collect(maps.Values(c.series)), func(left, right *denialSeries) int {
			return cmp.Compare(left.lastTime, right.lastTime)
		})
		if now-oldest.lastTime < denialRetention {
			label = otherPrincipals
		} else {
			delete(c.series, oldest.label)
			c.counters.DeleteLabelValues(oldest.label)
		}
	}
	if c.series[label] == nil {
		c.series[label] = &denialSeries{label: label}
	}
	return c.series[label]
}
