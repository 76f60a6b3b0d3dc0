package store

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/store/grantmetric"
	"github.com/tessaly/registry/internal/store/statedb"
)

const metricPrefix = "tessaly_store_"

// metrics holds what the store counts as it happens.
type metrics struct {
	taskDurations    [priorityCount]prometheus.Observer
	taskRefusals     [priorityCount]prometheus.Counter
	skippedProposals prometheus.Counter
	scopeGrants      *grantmetric.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    metricPrefix + "write_duration_seconds",
		Help:    "Time from the admission of a write to its release.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
	}, []string{"priority"})
	refusals := factory.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "write_refusals_total", Help: "Writes refused because a queue was full.",
	}, []string{"priority"})
	result := &metrics{
		scopeGrants: grantmetric.NewCounter(new(clock.Clock).Monotonic),
		skippedProposals: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "skipped_proposals_total", Help: "Committed proposals that did not extend the hash chain.",
		}),
	}
	if registerer != nil {
		registerer.MustRegister(result.scopeGrants)
	}
	for priority := range priorityCount {
		result.taskDurations[priority] = durations.WithLabelValues(priority.String())
		result.taskRefusals[priority] = refusals.WithLabelValues(priority.String())
	}
	return result
}

func (m *metrics) recordTask(priority Priority, duration time.Duration, err error) {
	if err == nil {
		m.taskDurations[priority].Observe(duration.Seconds())
	} else if status.Code(err) == codes.ResourceExhausted {
		m.taskRefusals[priority].Inc()
	}
}

// gauge is a metric that is read from a value of type T at each scrape.
type gauge[T any] struct {
	description *prometheus.Desc
	read        func(T) float64
}

func newShardGauge(name, help string, read func(ShardStatus) float64) gauge[ShardStatus] {
	return gauge[ShardStatus]{prometheus.NewDesc(metricPrefix+name, help, []string{"shard"}, nil), read}
}

// storeSample is what the gauges without a shard label read.
type storeSample struct {
	Status
	statedb.Statistics
	admittedBytes      int64
	backlogBudgetBytes int64
	pacing             *backgroundPacing
}

func newStoreGauge(name, help string, read func(storeSample) float64) gauge[storeSample] {
	return gauge[storeSample]{prometheus.NewDesc(metricPrefix+name, help, nil, nil), read}
}

var shardGauges = []gauge[ShardStatus]{
	newShardGauge("commit_index", "Last Raft index that is verified and published.", func(s ShardStatus) float64 { return float64(s.CommitIndex) }),
	newShardGauge("applied_index", "Last Raft index in the state database.", func(s ShardStatus) float64 { return float64(s.AppliedIndex) }),
	newShardGauge("committed_sequence", "Last committed entry.", func(s ShardStatus) float64 { return float64(s.CommittedSequence) }),
	newShardGauge("applied_sequence", "Last entry in the state database.", func(s ShardStatus) float64 { return float64(s.AppliedSequence) }),
	newShardGauge("released_sequence", "Last released entry, or 0 on a follower.", func(s ShardStatus) float64 { return float64(s.ReleasedSequence) }),
	newShardGauge("archived_sequence", "Last entry that enough vault copies have.", func(s ShardStatus) float64 { return float64(s.ArchivedSequence) }),
	newShardGauge("backlog_bytes", "Estimated log that the vault has yet to archive.", func(s ShardStatus) float64 { return float64(s.BacklogBytes) }),
	newShardGauge("discarded_entries", "Entries that the store has discarded before the vault had them, and that fewer than two zones keep.",
		func(s ShardStatus) float64 { return float64(s.DiscardedEntryCount) }),
}

var storeGauges = []gauge[storeSample]{
	newStoreGauge("gateways", "Open Follow streams.", func(s storeSample) float64 { return float64(s.GatewayCount) }),
	newStoreGauge("gateways_on_probation", "Gateways that get no lease, because they have recently failed or been slow.",
		func(s storeSample) float64 { return float64(len(s.GatewaysOnProbation)) }),
	newStoreGauge("admitted_bytes", "Writes that wait for evaluation or release.", func(s storeSample) float64 { return float64(s.admittedBytes) }),
	newStoreGauge("backlog_budget_bytes", "Log that may be kept for the vault.", func(s storeSample) float64 { return float64(s.backlogBudgetBytes) }),
	newStoreGauge("restore_rate_bytes", "Bytes per second that the pacer allows restores.", func(s storeSample) float64 { return s.pacing.restore.GetRate() }),
	newStoreGauge("import_rate_bytes", "Bytes per second that the pacer allows imports. A token counts for about 6 KiB.", func(s storeSample) float64 { return s.pacing.imports.GetRate() }),
	newStoreGauge("catch_up_rate_bytes", "Bytes per second that the pacer allows the vault's catch-up.", func(s storeSample) float64 { return s.pacing.catchUp.GetRate() }),
	newStoreGauge("state_disk_bytes", "Disk space of the state database.", func(s storeSample) float64 { return float64(s.DiskBytes) }),
	newStoreGauge("state_compaction_debt_bytes", "Compaction work that is due.", func(s storeSample) float64 { return float64(s.CompactionDebtBytes) }),
	newStoreGauge("state_read_amplification", "Sorted runs that a look-up may consult.", func(s storeSample) float64 { return float64(s.ReadAmplification) }),
}

// statusCollector exports the gauges.
type statusCollector struct{ store *Store }

func (c statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range shardGauges {
		descriptions <- metric.description
	}
	for _, metric := range storeGauges {
		descriptions <- metric.description
	}
}

func (c statusCollector) Collect(samples chan<- prometheus.Metric) {
	// Holding a view's slot keeps Close from closing the database meanwhile.
	if !c.store.openViews.TryAcquire(1) {
		return
	}
	defer c.store.openViews.Release(1)
	sample := storeSample{c.store.Status(), c.store.db.GetStatistics(), c.store.admittedBytes.Load(), c.store.backlogBudgetBytes.Load(), &c.store.pacing}
	for _, metric := range storeGauges {
		samples <- prometheus.MustNewConstMetric(metric.description, prometheus.GaugeValue, metric.read(sample))
	}
	for _, shard := range sample.Shards {
		for _, metric := range shardGauges {
			samples <- prometheus.MustNewConstMetric(metric.description, prometheus.GaugeValue, metric.read(shard), strconv.Itoa(int(shard.Shard)))
		}
	}
}
