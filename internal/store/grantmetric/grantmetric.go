// Package grantmetric counts the scopes that each principal adds to accounts, so that an alert can name one that starts to grant a new scope.
package grantmetric

import (
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
)

const (
	// maxSeries bounds the pairs of principal and scope. Further ones share the principal "other".
	maxSeries = 500
	// seriesRetention is how long a pair without a grant stays exported.
	seriesRetention = time.Hour
)

var description = prometheus.NewDesc("tessaly_store_scope_grants_total",
	"Scopes added to accounts. The metrics need no credential, so a label has only a hash of the scope.", []string{"principal", "scope_hash"}, nil)

type seriesKey struct {
	principal string
	scopeHash uint32
}

type series struct {
	count    uint64
	lastTime time.Duration
}

// Counter is a prometheus.Collector. It is safe for concurrent use.
type Counter struct {
	readMonotonic func() time.Duration

	mutex  sync.Mutex
	series map[seriesKey]series
}

// NewCounter returns a counter without grants.
func NewCounter(readMonotonic func() time.Duration) *Counter {
	return &Counter{readMonotonic: readMonotonic, series: map[seriesKey]series{}}
}

// RecordGrants counts each element of scopes.
func (c *Counter) RecordGrants(principal string, scopes []string) {
	if len(scopes) == 0 {
		return
	}
	now := c.readMonotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, scope := range scopes {
		key := seriesKey{principal, uint32(xxhash.Sum64String(scope))}
		if _, found := c.series[key]; !found && len(c.series) >= maxSeries {
			key = seriesKey{principal: "other"}
		}
		c.series[key] = series{c.series[key].count + 1, now}
	}
}

// Describe implements prometheus.Collector.
func (c *Counter) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- description }

// Collect implements prometheus.Collector.
func (c *Counter) Collect(metrics chan<- prometheus.Metric) {
	for key, count := range c.takeCounts() {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count), key.principal, strconv.FormatUint(uint64(key.scopeHash), 16))
	}
}

// takeCounts also drops the series that have passed seriesRetention.
func (c *Counter) takeCounts() map[seriesKey]uint64 {
	now, counts := c.readMonotonic(), map[seriesKey]uint64{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, counted := range c.series {
		if counts[key] = counted.count; now-counted.lastTime > seriesRetention {
			delete(c.series, key)
		}
	}
	return counts
}
