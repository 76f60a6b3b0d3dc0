package benchmark

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

// ChurnReport is the result of RunChurn.
type ChurnReport struct {
	WrongCount  int           `json:"wrong_count"`
	FailedCount int           `json:"failed_count"`
	Samples     []ChurnSample `json:"samples"`
}

// ChurnSample has the traffic of one interval, and the largest sizes of any node at its end.
type ChurnSample struct {
	ElapsedSeconds     float64 `json:"elapsed_seconds"`
	IssuancesPerSecond float64 `json:"issuances_per_second"`
	CheckP99           float64 `json:"check_p99_ms"`
	RevocationP99      float64 `json:"revocation_p99_ms"`
	TokenCount         uint64  `json:"gateway_token_count"`
	IndexBytes         uint64  `json:"gateway_index_bytes"`
	ResidentBytes      uint64  `json:"gateway_rss_bytes"`
	LogBytes           uint64  `json:"store_log_bytes"`
	// StateBytes is zero unless the cluster is the benchmark's own.
	StateBytes int64 `json:"store_state_bytes"`
}

// churnInterval is the traffic since the last sample.
type churnInterval struct {
	issuedCount, failedCount, wrongCount int
	checks, revocations                  []time.Duration
}

func (c *churn) takeInterval() (taken churnInterval) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken, c.interval = c.interval, churnInterval{}
	return taken
}

func (c *churn) collectSamples(ctx context.Context, target *Target, options *Options) (*ChurnReport, error) {
	report, startTime := new(ChurnReport), time.Now()
	for previousTime := startTime; previousTime.Sub(startTime) < options.Duration; {
		if err := loadgen.SleepUntil(ctx, previousTime.Add(min(c.SampleInterval, options.Duration))); err != nil {
			return report, err
		}
		now, interval := time.Now(), c.takeInterval()
		sample := ChurnSample{
			ElapsedSeconds: now.Sub(startTime).Round(time.Second).Seconds(), CheckP99: computeP99(interval.checks),
			IssuancesPerSecond: divide(float64(interval.issuedCount), now.Sub(previousTime).Seconds()), RevocationP99: computeP99(interval.revocations),
		}
		report.WrongCount, report.FailedCount = report.WrongCount+interval.wrongCount, report.FailedCount+interval.failedCount
		if err := target.measureSizes(ctx, &sample); err != nil {
			return report, err
		}
		report.Samples, previousTime = append(report.Samples, sample), now
		options.printProgress("%.0f s: %.0f issuances/s, %d tokens in memory", sample.ElapsedSeconds, sample.IssuancesPerSecond, sample.TokenCount)
	}
	return report, nil
}

// computeP99 returns milliseconds, or zero without latencies.
func computeP99(latencies []time.Duration) float64 {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return divide(float64(latencies[len(latencies)*99/100]), float64(time.Millisecond))
}

func (t *Target) measureSizes(ctx context.Context, sample *ChurnSample) error {
	nodes, err := t.listNodeStatuses(ctx)
	// A store's memory is not the gateway's.
	hasPlainGateway := slices.ContainsFunc(nodes, func(node *tessalyv1.NodeStatus) bool { return node.GetStore() == nil })
	for _, node := range nodes {
		sample.LogBytes = max(sample.LogBytes, node.GetStore().GetLogBytes())
		if gateway := node.GetGateway(); gateway != nil && (node.GetStore() == nil || !hasPlainGateway) {
			sample.TokenCount, sample.IndexBytes = max(sample.TokenCount, gateway.GetTokenCount()), max(sample.IndexBytes, gateway.GetIndexBytes())
			sample.ResidentBytes = max(sample.ResidentBytes, node.GetProcess().GetResidentBytes())
		}
	}
	if t.cluster != nil {
		for _, node := range t.cluster.ListNodes(devcluster.RoleStore) {
			sample.StateBytes = max(sample.StateBytes, measureDirectory(filepath.Join(node.DataDirectory, "state")))
		}
	}
	return err
}

// measureDirectory ignores the files that a compaction removes meanwhile.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
