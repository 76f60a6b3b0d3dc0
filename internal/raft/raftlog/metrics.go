package raftlog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	syncDuration   prometheus.Histogram
	writtenBytes   prometheus.Counter
	relocatedBytes prometheus.Counter
	readBytes      prometheus.Counter
}

func newMetrics(l *Log) *metrics {
	const prefix = "tessaly_raft_log_"
	factory := promauto.With(l.options.Metrics)
	addGauge := func(name, help string, read func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(read()) })
	}
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addGauge("disk_bytes", "Space allocated to log segments.", l.DiskBytes)
	addGauge("live_bytes", "Size of the untruncated entries.", l.LiveBytes)
	addGauge("queued_bytes", "Size of the writes that wait for an fsync.", l.QueuedBytes)
	return &metrics{
		syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    prefix + "sync_duration_seconds",
			Help:    "Time to write and sync one frame.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		}),
		writtenBytes:   addCounter("written_bytes_total", "Bytes written to segments."),
		relocatedBytes: addCounter("relocated_bytes_total", "Bytes copied out of old segments."),
		readBytes:      addCounter("read_bytes_total", "Bytes of entries read from segments instead of memory."),
	}
}
