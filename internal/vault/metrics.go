package vault

import (
	"context"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

var (
	sequenceMetric  = prometheus.NewDesc("tessaly_vault_archived_sequence", "Newest durable entry.", []string{"shard"}, nil)
	lagMetric       = prometheus.NewDesc("tessaly_vault_lag_seconds", "Age of the newest durable entry's commit time.", []string{"shard"}, nil)
	imageAgeMetric  = prometheus.NewDesc("tessaly_vault_image_age_seconds", "Age of the newest image.", []string{"shard"}, nil)
	flaggedMetric   = prometheus.NewDesc("tessaly_vault_flagged_entries_total", "Entries whose commit time disagrees with their receipt time.", []string{"shard", "flag"}, nil)
	gapsMetric      = prometheus.NewDesc("tessaly_vault_gaps", "Gaps in this node's shards.", []string{"permanent"}, nil)
	alarmsMetric    = prometheus.NewDesc("tessaly_vault_alarms", "Active alarms of this node.", []string{"type"}, nil)
	readMetric      = prometheus.NewDesc("tessaly_vault_read_bytes_total", "Bytes that history queries have read.", []string{"source"}, nil)
	remainingMetric = prometheus.NewDesc("tessaly_vault_remaining_manifests", "Manifests that a background job has yet to visit in its current pass.", []string{"shard", "task"}, nil)
	freeMetric      = prometheus.NewDesc("tessaly_vault_free_bytes", "Free space on the data directory's file system.", nil, nil)
)

// statusCollector derives the metrics from the node's status at each scrape, so the two cannot disagree.
type statusCollector struct{ server *Server }

func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{sequenceMetric, lagMetric, imageAgeMetric, flaggedMetric, gapsMetric, alarmsMetric, readMetric, remainingMetric, freeMetric} {
		descriptions <- description
	}
}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, valueType prometheus.ValueType, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, valueType, value, labels...)
	}
	status := c.server.describeNode(context.Background())
	for _, shard := range status.GetShards() {
		label := strconv.Itoa(int(shard.GetShard()))
		emit(sequenceMetric, prometheus.GaugeValue, float64(shard.GetArchivedSequence()), label)
		emit(flaggedMetric, prometheus.CounterValue, float64(shard.GetFutureEntryCount()), label, "future")
		emit(flaggedMetric, prometheus.CounterValue, float64(shard.GetLateEntryCount()), label, "late")
		for job, count := range shard.GetRemainingManifests() {
			emit(remainingMetric, prometheus.GaugeValue, float64(count), label, job)
		}
		if shard.GetArchivedThrough() != nil {
			emit(lagMetric, prometheus.GaugeValue, c.server.clock.Now().Sub(shard.GetArchivedThrough().AsTime()).Seconds(), label)
		}
	}
	for _, shard := range c.server.archive.ListShards() {
		emit(imageAgeMetric, prometheus.GaugeValue, shard.GetImageAge().Seconds(), strconv.Itoa(int(shard.GetNumber())))
	}
	gapCounts, alarmCounts := map[bool]float64{false: 0, true: 0}, map[vaultv1.AlarmType]float64{}
	for _, gap := range status.GetGaps() {
		gapCounts[gap.GetPermanent()]++
	}
	for permanent, count := range gapCounts {
		emit(gapsMetric, prometheus.GaugeValue, count, strconv.FormatBool(permanent))
	}
	for _, alarm := range status.GetAlarms() {
		alarmCounts[alarm.GetType()]++
	}
	for number, name := range vaultv1.AlarmType_name {
		if number != 0 {
			emit(alarmsMetric, prometheus.GaugeValue, alarmCounts[vaultv1.AlarmType(number)], strings.ToLower(strings.TrimPrefix(name, "ALARM_TYPE_")))
		}
	}
	storageBytes, indexBytes := c.server.archive.CountBytesRead()
	emit(readMetric, prometheus.CounterValue, float64(storageBytes), "segments")
	emit(readMetric, prometheus.CounterValue, float64(indexBytes), "index")
	if usage, err := vfs.Default.GetDiskUsage(c.server.config.DataDirectory); err == nil {
		emit(freeMetric, prometheus.GaugeValue, float64(usage.AvailBytes))
	}
}
