package gateway

import (
	"github.com/tessaly/registry/internal/base/xp"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessaly/registry/internal/gateway/barrier"
)

// latencySampleInterval is the mean number of requests per observed one. An observation costs a system call.
const latencySampleInterval = 16

var xPace, xRound, xAnswer = xp.NewStage("pace"), xp.NewStage("rnd"), xp.NewStage("ans")

// latencyHistogram samples the time from reading a check request to its first result.
type latencyHistogram struct {
	readMonotonic                func() time.Duration
	pacing, round, answer, total prometheus.Observer
}

func newLatencyHistogram(options Options) latencyHistogram {
	stages := promauto.With(options.Metrics).NewHistogramVec(prometheus.HistogramOpts{
		Namespace: "tessaly", Subsystem: "gateway", Name: "check_duration_seconds",
		Help:    "Time of a sample of the check requests in the gateway, by stage.",
		Buckets: prometheus.ExponentialBucketsRange(50e-6, 2, 32),
	}, []string{"stage"})
	return latencyHistogram{
		readMonotonic: options.Clock.Monotonic, pacing: stages.WithLabelValues("pacing"), round: stages.WithLabelValues("round"),
		answer: stages.WithLabelValues("answer"), total: stages.WithLabelValues("total"),
	}
}

// sampleRequest precedes a response. round is zero if the request was not parked.
func (h *latencyHistogram) sampleRequest(arrival time.Duration, round barrier.Round) {
	if rand.Uint32N(latencySampleInterval) != 0 {
		return
	}
	now := h.readMonotonic()
	h.total.Observe((now - arrival).Seconds())
	if round.SendTime != 0 {
		xPace.Observe(round.SendTime - arrival)
		xRound.Observe(round.EndTime - round.SendTime)
		xAnswer.Observe(now - round.EndTime)
		h.pacing.Observe((round.SendTime - arrival).Seconds())
		h.round.Observe((round.EndTime - round.SendTime).Seconds())
		h.answer.Observe((now - round.EndTime).Seconds())
	}
}
