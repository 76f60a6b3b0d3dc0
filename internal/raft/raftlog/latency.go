package raftlog

import (
	"slices"
	"sync"
	"time"
)

// latencySampleCount is the number of fsyncs that SyncLatency.Median covers.
const latencySampleCount = 7

// SyncLatency describes how long frames take to become durable.
type SyncLatency struct {
	// Median ignores an isolated slow fsync.
	Median time.Duration
	// Latest is the longer of the last completed fsync and the one in progress.
	Latest time.Duration
}

type latencyTracker struct {
	mutex sync.Mutex
	// samples holds the newest duration first.
	samples [latencySampleCount]time.Duration
	// startTime is zero while no fsync is in progress.
	startTime time.Time
}

func (t *latencyTracker) startSample() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime = time.Now()
}

func (t *latencyTracker) finishSample() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	copy(t.samples[1:], t.samples[:])
	t.samples[0], t.startTime = time.Since(t.startTime), time.Time{}
	return t.samples[0]
}

func (t *latencyTracker) getLatency() SyncLatency {
	t.mutex.Lock()
	samples, startTime := t.samples, t.startTime
	t.mutex.Unlock()
	latest := samples[0]
	if !startTime.IsZero() {
		latest = max(latest, time.Since(startTime))
	}
	slices.Sort(samples[:])
	return SyncLatency{Median: samples[latencySampleCount/2], Latest: latest}
}
