package write

import (
	"reflect"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

type metrics struct {
	operations *prometheus.CounterVec
	// committedOperations holds the series of operations that almost every write uses, by the type of its kind.
	committedOperations map[reflect.Type]prometheus.Counter
	writeDuration       prometheus.Histogram
	limitedRevocations  prometheus.Counter
	// refusedByBacklog is the series of refusedRequests for the writes to a slow shard.
	refusedByBacklog prometheus.Counter
	refusedBatches   prometheus.Counter
}

func newMetrics(options Options) *metrics {
	factory := promauto.With(options.Metrics)
	created := &metrics{
		operations: factory.NewCounterVec(prometheus.CounterOpts{
			Namespace: "tessaly", Subsystem: "gateway", Name: "write_operations_total", Help: "Forwarded write operations by type and outcome.",
		}, []string{"operation", "outcome"}),
		writeDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Namespace: "tessaly", Subsystem: "gateway", Name: "write_duration_seconds", Help: "Time from forwarding a write to its result.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}),
		limitedRevocations: factory.NewCounter(prometheus.CounterOpts{
			Namespace: "tessaly", Subsystem: "gateway", Name: "revocation_limit_refusals_total", Help: "Requests that a principal's revocation rate limit has refused.",
		}),
		refusedByBacklog: options.Admission.RefusedRequests.WithLabelValues("shard_backlog"),
		refusedBatches:   options.Admission.RefusedRequests.WithLabelValues("batches"),
	}
	// A series that first appears with a burst of deletes would show Prometheus no increase.
	kinds := new(tessalyv1.Operation).ProtoReflect().Descriptor().Fields()
	created.committedOperations = make(map[reflect.Type]prometheus.Counter)
	for index := range kinds.Len() {
		operation := new(tessalyv1.Operation)
		operation.ProtoReflect().Mutable(kinds.Get(index))
		created.committedOperations[reflect.TypeOf(operation.GetKind())] = created.operations.WithLabelValues(string(kinds.Get(index).Name()), "committed")
	}
	return created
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

// recordDeniedResults counts the denials among the results of a write.
func (w *Writer) recordDeniedResults(principal string, results []*tessalyv1.WriteResult) {
	count, message := 0, ""
	for _, result := range results {
		if result.GetError().GetReason() == tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED {
			count, message = count+1, result.GetError().GetMessage()
		}
	}
	if count > 0 {
		w.options.RecordDenials(principal, count, message)
	}
}
