package gateway

import (
	"reflect"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// resultCounts counts checks by tessalyv1.CheckResult, so that a batch updates each metric once.
type resultCounts [tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE + 1]int

type metrics struct {
	checks        [len(resultCounts{})]prometheus.Counter
	checkRate     checkRateMeter
	waitingChecks prometheus.Counter
	operations    *prometheus.CounterVec
	// committedOperations holds the series of operations that almost every write uses, by the type of its kind.
	committedOperations map[reflect.Type]prometheus.Counter
	writeDuration       prometheus.Histogram
	snapshotLoads       prometheus.Counter
	refusedRequests     *prometheus.CounterVec
	// refusedByBacklog is the series of refusedRequests for the writes to a slow shard.
	refusedByBacklog prometheus.Counter
	denials          *denialCounter
	// recentCheckCount stops growing at minRecentCheckCount, so that busy cores only read it.
	recentCheckCount atomic.Int64
}

func newMetrics(gateway *Gateway) *metrics {
	factory := promauto.With(gateway.options.Metrics)
	describe := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "tessaly", Subsystem: "gateway", Name: name, Help: help}
	}
	addGauge := func(name, help string, read func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts(describe(name, help)), func() float64 { return float64(read(gateway.Status())) })
	}
	addGauge("index_tokens", "Tokens in the index.", func(status Status) uint64 { return status.TokenCount })
	addGauge("index_accounts", "Accounts in the index.", func(status Status) uint64 { return status.AccountCount })
	addGauge("index_bytes", "Memory of the index.", func(status Status) uint64 { return status.IndexBytes })
	addGauge("leased_shards", "Shards with a running lease.", func(status Status) uint64 { return uint64(status.LeasedShardCount) })
	addGauge("ready", "1 if the gateway can prove the freshness of every shard.", func(status Status) uint64 {
		if status.Ready {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts(describe("concurrency_limit", "Writes and reads that may run at once. It falls while the CPUs are saturated.")),
		gateway.admission.cpu.GetLimit)
	factory.NewGaugeFunc(prometheus.GaugeOpts(describe("index_limit_ratio", "The fullest shard's use of its part of the median or own gateway.index_memory_limit.")),
		gateway.measureIndexLimitRatio)

	checks := factory.NewCounterVec(prometheus.CounterOpts(describe("checks_total", "Checks by result.")), []string{"result"})
	created := &metrics{
		waitingChecks: factory.NewCounter(prometheus.CounterOpts(describe("waiting_checks_total", "Checks that waited for a grant or a release."))),
		operations: factory.NewCounterVec(prometheus.CounterOpts(describe("write_operations_total", "Forwarded write operations by type and outcome.")),
			[]string{"operation", "outcome"}),
		writeDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Namespace: "tessaly", Subsystem: "gateway", Name: "write_duration_seconds", Help: "Time from forwarding a write to its result.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}),
		snapshotLoads: factory.NewCounter(prometheus.CounterOpts(describe("snapshot_loads_total", "Shard snapshots loaded into the index."))),
		refusedRequests: factory.NewCounterVec(prometheus.CounterOpts(describe("refused_requests_total", "Requests refused as overloaded, by class.")),
			[]string{"class"}),
		denials: &denialCounter{
			counters: factory.NewCounterVec(prometheus.CounterOpts(describe("denied_operations_total", "Operations that were not permitted, by principal.")),
				[]string{"principal"}),
			logger: gateway.options.Logger, readMonotonic: gateway.options.Clock.Monotonic, series: make(map[string]*denialSeries),
		},
	}
	created.checks[tessalyv1.CheckResult_CHECK_RESULT_VALID] = checks.WithLabelValues("valid")
	created.checks[tessalyv1.CheckResult_CHECK_RESULT_INVALID] = checks.WithLabelValues("invalid")
	created.checks[tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE] = checks.WithLabelValues("unavailable")
	// A series that first appears with a burst of deletes would show Prometheus no increase.
	kinds := new(tessalyv1.Operation).ProtoReflect().Descriptor().Fields()
	created.committedOperations = make(map[reflect.Type]prometheus.Counter)
	for index := range kinds.Len() {
		operation := new(tessalyv1.Operation)
		operation.ProtoReflect().Mutable(kinds.Get(index))
		created.committedOperations[reflect.TypeOf(operation.GetKind())] = created.operations.WithLabelValues(string(kinds.Get(index).Name()), "committed")
	}
	for _, class := range []requestClass{gateway.admission.revocations, gateway.admission.writes, gateway.admission.reads} {
		created.refusedRequests.WithLabelValues(class.name)
		gauge := prometheus.GaugeOpts(describe("reserved_bytes", "Memory that the requests in progress and their unread responses hold, by class."))
		gauge.ConstLabels = prometheus.Labels{"class": class.name}
		factory.NewGaugeFunc(gauge, func() float64 { return float64(class.memory.GetUsedBytes()) })
	}
	created.refusedByBacklog = created.refusedRequests.WithLabelValues("shard_backlog")
	return created
}

// minRecentCheckCount tells a service's checks from an operator's.
const minRecentCheckCount = 10

// HasRecentChecks reports whether the gateway has answered minRecentCheckCount checks since the last call.
func (g *Gateway) HasRecentChecks() bool {
	return g.metrics.recentCheckCount.Swap(0) >= minRecentCheckCount
}

func (m *metrics) countChecks(responses ...*tessalyv1.CheckResponse) {
	if m.recentCheckCount.Load() < minRecentCheckCount {
		m.recentCheckCount.Add(int64(len(responses)))
	}
	var counts resultCounts
	for _, response := range responses {
		counts[response.GetResult()]++
	}
	for result, count := range counts {
		if count > 0 {
			m.checks[result].Add(float64(count))
		}
	}
}

func (m *metrics) countOperation(operation *tessalyv1.Operation, result *tessalyv1.WriteResult) {
	outcome := "rejected"
	switch result.GetError().GetReason() {
	case tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED:
		m.committedOperations[reflect.TypeOf(operation.GetKind())].Inc()
		return
	case tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED:
		outcome = "overloaded"
	case tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
		outcome = "unknown"
	default:
	}
	message := operation.ProtoReflect()
	m.operations.WithLabelValues(string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name()), outcome).Inc()
}
