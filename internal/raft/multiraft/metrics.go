package multiraft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	leaderChanges      prometheus.Counter
	handovers          prometheus.Counter
	sentBatches        prometheus.Counter
	droppedMessages    prometheus.Counter
	sentSnapshots      prometheus.Counter
	installedSnapshots prometheus.Counter
	confirmationRounds prometheus.Counter
	unconfirmedClaims  prometheus.Counter
}

func newMetrics(h *Host) *metrics {
	const prefix = "tessaly_raft_"
	factory := promauto.With(h.options.Metrics)
	addReplicaGauge := func(name, help string, include func(view *termView) bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			count := 0
			for _, r := range h.getReplicaMap() {
				if include(r.view.Load()) {
					count++
				}
			}
			return float64(count)
		})
	}
	addCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addReplicaGauge("replicas", "Replicas on this store.", func(*termView) bool { return true })
	addReplicaGauge("leader_replicas", "Groups that this store leads.", func(v *termView) bool { return v != nil && v.IsLeader })
	addReplicaGauge("leaderless_replicas", "Replicas that know no leader.", func(v *termView) bool { return v == nil || v.LeaderID == 0 })
	addReplicaGauge("unverified_replicas", "Replicas that wait for evidence about their disk.", func(v *termView) bool { return v == nil })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "sent_witness_limits", Help: "Peers whose failure would restrict this store's seals."}, func() float64 {
		sent, _ := h.incarnations.getActiveLimits()
		return float64(len(sent))
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "received_witness_limits", Help: "Peers for which this store can rule out some seals."}, func() float64 {
		_, received := h.incarnations.getActiveLimits()
		return float64(len(received))
	})
	return &metrics{
		leaderChanges:      addCounter("leader_changes_total", "New leaders seen, over all groups."),
		handovers:          addCounter("handovers_total", "Attempts to hand over because of a slow disk or the clock."),
		sentBatches:        addCounter("sent_batches_total", "Message batches sent to peers."),
		droppedMessages:    addCounter("dropped_messages_total", "Messages dropped because a peer's queue was full or its stream failed."),
		sentSnapshots:      addCounter("sent_snapshots_total", "Snapshots delivered to followers."),
		installedSnapshots: addCounter("installed_snapshots_total", "Snapshots installed on this store."),
		confirmationRounds: addCounter("confirmation_rounds_total", "Leadership confirmation rounds started."),
		unconfirmedClaims:  addCounter("unconfirmed_claims_total", "Leadership claims that were not confirmed."),
	}
}
