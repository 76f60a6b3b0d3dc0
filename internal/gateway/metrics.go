package gateway

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/gateway/admit"
)

// resultCounts counts checks by tessalyv1.CheckResult, so that a batch updates each metric once.
type resultCounts [tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE + 1]int

type metrics struct {
	checks                     [len(resultCounts{})]prometheus.Counter
	checkRate                  checkRateMeter
	waitingChecks              prometheus.Counter
	probeRounds, probeMessages prometheus.Counter
	snapshotLoads              prometheus.Counter
	refusedRequests            *prometheus.CounterVec
	refusedChecks              prometheus.Counter
	denials                    *denialCounter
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
		gateway.admission.CPU.GetLimit)
	factory.NewGaugeFunc(prometheus.GaugeOpts(describe("index_limit_ratio", "The fullest shard's use of its part of the median or own gateway.index_memory_limit.")),
		gateway.measureIndexLimitRatio)

	checks := factory.NewCounterVec(prometheus.CounterOpts(describe("checks_total", "Checks by result.")), []string{"result"})
	created := &metrics{
		waitingChecks: factory.NewCounter(prometheus.CounterOpts(describe("waiting_checks_total", "Waits of checks: for a round of probes, and at a shard for a grant or a release."))),
		probeRounds:   factory.NewCounter(prometheus.CounterOpts(describe("probe_rounds_total", "Rounds of probes."))),
		probeMessages: factory.NewCounter(prometheus.CounterOpts(describe("probe_messages_total", "Requests of those rounds to other processes."))),
		snapshotLoads: factory.NewCounter(prometheus.CounterOpts(describe("snapshot_loads_total", "Shard snapshots loaded into the index."))),
		refusedRequests: factory.NewCounterVec(prometheus.CounterOpts(describe("refused_requests_total", "Requests refused as overloaded, by class.")),
			[]string{"class"}),
		denials: &denialCounter{
			counters: factory.NewCounterVec(prometheus.CounterOpts(describe("denied_operations_total", "Operations that were not permitted, by principal.")),
				[]string{"principal"}),
			logger: gateway.options.Logger, readMonotonic: gateway.options.Clock.Monotonic, series: make(map[string]*denialSeries),
		},
	}
	created.refusedChecks = created.refusedRequests.WithLabelValues(checksClass)
	created.checks[tessalyv1.CheckResult_CHECK_RESULT_VALID] = checks.WithLabelValues("valid")
	created.checks[tessalyv1.CheckResult_CHECK_RESULT_INVALID] = checks.WithLabelValues("invalid")
	created.checks[tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE] = checks.WithLabelValues("unavailable")
	for _, class := range []admit.Class{gateway.admission.Revocations, gateway.admission.Writes, gateway.admission.Reads} {
		created.refusedRequests.WithLabelValues(class.Name)
		gauge := prometheus.GaugeOpts(describe("reserved_bytes", "Memory that the requests in progress and their unread responses hold, by class."))
		gauge.ConstLabels = prometheus.Labels{"class": class.Name}
		factory.NewGaugeFunc(gauge, func() float64 { return float64(class.Memory.GetUsedBytes()) })
	}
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
