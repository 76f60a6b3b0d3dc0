package benchmark

import (
	"errors"
	"fmt"
	"math"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

const reportVersion = 1

// Report is the result of a benchmark. Its JSON field names are a stable interface.
type Report struct {
	Version int `json:"version"`
	// Incomplete is set if the run was interrupted or failed. The figures then cover what it had measured.
	Incomplete bool `json:"incomplete,omitempty"`
	Settings
	TrafficFigures
	CPUFigures
	MemoryFigures
	// VaultLagFigures is nil without a vault profile.
	*VaultLagFigures
	*RestoreFigures
	*ImportFigures
	// The proxy lag is how much later than configured the link proxy delivered bytes, in one direction. It is zero if unknown.
	ProxyLagP50 float64 `json:"proxy_lag_p50_ms"`
	ProxyLagP99 float64 `json:"proxy_lag_p99_ms"`
	// PreloadSeconds is zero if the dataset came from a state file.
	PreloadSeconds float64 `json:"preload_seconds"`

	Fault       *FaultFigures       `json:"fault,omitempty"`
	VaultOutage *VaultOutageFigures `json:"vault_outage,omitempty"`
	ColdStart   *ColdStartFigures   `json:"cold_start,omitempty"`
	// TimeSeries has the figures of each measured second.
	TimeSeries []TrafficFigures `json:"time_series,omitempty"`
	// Samples is what MergeReports needs.
	Samples *Samples `json:"samples,omitempty"`

	WrongExamples   []string `json:"wrong_examples,omitempty"`
	FailureExamples []string `json:"failure_examples,omitempty"`
}

// Settings repeats the parameters that the figures depend on. Counts are those of the reporting workers.
type Settings struct {
	Dataset         loadgen.DatasetKind `json:"dataset"`
	Failover        bool                `json:"failover"`
	RequireScopes   bool                `json:"require_scopes"`
	Protocol        Protocol            `json:"protocol"`
	Path            Path                `json:"path"`
	Seed            uint64              `json:"seed"`
	AccountCount    int                 `json:"account_count"`
	TokenCount      int                 `json:"token_count"`
	ConnectionCount int                 `json:"connection_count,omitempty"`
	DocumentBytes   int                 `json:"document_bytes"`
	DurationSeconds int                 `json:"duration_seconds"`
	WorkerIndexes   []int               `json:"worker_indexes"`
	// CoreSets maps "generator", "proxy" and each node's name to its logical cores, such as "0-5".
	CoreSets map[string]string `json:"core_sets,omitempty"`
}

// TrafficFigures describes the requests of a period. Rates count only requests that did not fail.
type TrafficFigures struct {
	ChecksPerSecond float64 `json:"checks_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`

	CheckP50       float64 `json:"check_p50_ms"`
	CheckP99       float64 `json:"check_p99_ms"`
	CheckP999      float64 `json:"check_p999_ms"`
	CheckMax       float64 `json:"check_max_ms"`
	WorstSecondP99 float64 `json:"worst_second_p99_ms"`
	WriteP50       float64 `json:"write_p50_ms"`
	WriteP99       float64 `json:"write_p99_ms"`
	WriteP999      float64 `json:"write_p999_ms"`
	WriteMax       float64 `json:"write_max_ms"`
	RevokeP50      float64 `json:"revoke_p50_ms"`
	RevokeP99      float64 `json:"revoke_p99_ms"`
	RevokeP999     float64 `json:"revoke_p999_ms"`

	SchedulingLagP50  float64 `json:"scheduling_lag_p50_ms"`
	SchedulingLagP99  float64 `json:"scheduling_lag_p99_ms"`
	SchedulingLagP999 float64 `json:"scheduling_lag_p999_ms"`
	SendLagP50        float64 `json:"send_lag_p50_ms"`
	SendLagP99        float64 `json:"send_lag_p99_ms"`
	SendLagP999       float64 `json:"send_lag_p999_ms"`
	// The read lag is measured only where event loops read the answers.
	ReadLagP50 float64 `json:"read_lag_p50_ms"`
	ReadLagP99 float64 `json:"read_lag_p99_ms"`

	CheckCount       int64 `json:"check_count"`
	WriteCount       int64 `json:"write_count"`
	RevokeCount      int64 `json:"revoke_count"`
	WrongCount       int64 `json:"wrong_count"`
	FailedCount      int64 `json:"failed_count"`
	FailedCheckCount int64 `json:"failed_check_count"`
	FailedWriteCount int64 `json:"failed_write_count"`

	FailedRevocationCount int64 `json:"failed_revocation_count"`
	TimedOutCheckCount    int64 `json:"timed_out_check_count"`
	TimedOutWriteCount    int64 `json:"timed_out_write_count"`

	InvalidFraction float64 `json:"invalid_fraction"`
	RecentFraction  float64 `json:"recent_fraction"`
}

// ComputeTrafficFigures summarizes the seconds of a series.
func ComputeTrafficFigures(series loadgen.Series) TrafficFigures {
	sum := series.Sum()
	checkCount, writeCount := sum.CheckLatency.Count(), sum.WriteLatency.Count()
	figures := TrafficFigures{
		ChecksPerSecond:       divide(float64(checkCount-sum.FailedCheckCount), float64(len(series))),
		WritesPerSecond:       divide(float64(writeCount-sum.FailedWriteCount), float64(len(series))),
		CheckP50:              sum.CheckLatency.PercentileMilliseconds(50),
		CheckP99:              sum.CheckLatency.PercentileMilliseconds(99),
		CheckP999:             sum.CheckLatency.PercentileMilliseconds(99.9),
		CheckMax:              sum.CheckLatency.PercentileMilliseconds(100),
		WriteP50:              sum.WriteLatency.PercentileMilliseconds(50),
		WriteP99:              sum.WriteLatency.PercentileMilliseconds(99),
		WriteP999:             sum.WriteLatency.PercentileMilliseconds(99.9),
		WriteMax:              sum.WriteLatency.PercentileMilliseconds(100),
		RevokeP50:             sum.RevokeLatency.PercentileMilliseconds(50),
		RevokeP99:             sum.RevokeLatency.PercentileMilliseconds(99),
		RevokeP999:            sum.RevokeLatency.PercentileMilliseconds(99.9),
		SchedulingLagP50:      sum.SchedulingLag.PercentileMilliseconds(50),
		SchedulingLagP99:      sum.SchedulingLag.PercentileMilliseconds(99),
		SchedulingLagP999:     sum.SchedulingLag.PercentileMilliseconds(99.9),
		SendLagP50:            sum.SendLag.PercentileMilliseconds(50),
		SendLagP99:            sum.SendLag.PercentileMilliseconds(99),
		SendLagP999:           sum.SendLag.PercentileMilliseconds(99.9),
		ReadLagP50:            sum.ReadLag.PercentileMilliseconds(50),
		ReadLagP99:            sum.ReadLag.PercentileMilliseconds(99),
		CheckCount:            checkCount,
		WriteCount:            writeCount,
		RevokeCount:           sum.RevokeLatency.Count(),
		WrongCount:            sum.WrongCount,
		FailedCount:           sum.FailedCheckCount + sum.FailedWriteCount,
		FailedCheckCount:      sum.FailedCheckCount,
		FailedWriteCount:      sum.FailedWriteCount,
		FailedRevocationCount: sum.FailedRevocationCount,
		TimedOutCheckCount:    sum.TimedOutCheckCount,
		TimedOutWriteCount:    sum.TimedOutWriteCount,
		InvalidFraction:       divide(float64(sum.InvalidCount), float64(checkCount)),
		RecentFraction:        divide(float64(sum.RecentCount), float64(checkCount)),
	}
	for _, second := range series {
		figures.WorstSecondP99 = max(figures.WorstSecondP99, second.CheckLatency.PercentileMilliseconds(99))
	}
	return figures
}

// divide returns the quotient with four decimals, or zero if divisor is zero.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1e4) / 1e4
}

// CPUTime is the CPU seconds that each kind of process used in a period.
type CPUTime struct {
	GatewayAndStore float64 `json:"gateway_and_store"`
	Vault           float64 `json:"vault"`
	Generator       float64 `json:"generator"`
	Agents          float64 `json:"agents,omitempty"`
}

// Samples holds the measurements from which a report's traffic and CPU figures are computed.
type Samples struct {
	Series  loadgen.Series `json:"series"`
	CPUTime CPUTime        `json:"cpu_seconds"`
	// The check-only period has no writes. Without writes in the workload, it is the measured period.
	CheckOnlyCount   int64   `json:"check_only_count"`
	CheckOnlyCPUTime CPUTime `json:"check_only_cpu_seconds"`
	// TotalWrongCount includes the warm-up and the check-only period.
	TotalWrongCount int64 `json:"total_wrong_count"`
	// VaultLags has the lag of each copy, in seconds, at each poll in the measured period.
	VaultLags []float64 `json:"vault_lags,omitempty"`
}

// CPUFigures describes the CPU cost. "Server" means every gateway, store and vault process.
type CPUFigures struct {
	// ServerPerCheck is measured in the check-only period.
	ServerPerCheck float64 `json:"server_cpu_us_per_check"`
	// The cost per write is what the measured period used beyond the cost of its checks.
	ServerPerWrite          float64 `json:"server_cpu_us_per_write"`
	GatewayAndStorePerWrite float64 `json:"gateway_and_store_cpu_us_per_write"`
	ServerCores             float64 `json:"server_cpu_cores"`
	GeneratorCores          float64 `json:"generator_cpu_cores"`
	// GeneratorPerCheck is the cost of the clients, with scheduling and verification, in the check-only period.
	GeneratorPerCheck float64 `json:"generator_cpu_us_per_check"`
	// AgentPerCheck is set for ProtocolAgent.
	AgentPerCheck float64 `json:"agent_cpu_us_per_check,omitempty"`
}

func computeCPUFigures(samples *Samples, traffic TrafficFigures) CPUFigures {
	const microsecondsPerSecond = 1e6
	measured, checkOnly := samples.CPUTime, samples.CheckOnlyCPUTime
	computePerWrite := func(measuredSeconds, checkOnlySeconds float64) float64 {
		checkSeconds := checkOnlySeconds * divide(float64(traffic.CheckCount), float64(samples.CheckOnlyCount))
		return divide(max(measuredSeconds-checkSeconds, 0)*microsecondsPerSecond, float64(traffic.WriteCount))
	}
	return CPUFigures{
		ServerPerCheck:          divide((checkOnly.GatewayAndStore+checkOnly.Vault)*microsecondsPerSecond, float64(samples.CheckOnlyCount)),
		GeneratorPerCheck:       divide(checkOnly.Generator*microsecondsPerSecond, float64(samples.CheckOnlyCount)),
		AgentPerCheck:           divide(checkOnly.Agents*microsecondsPerSecond, float64(samples.CheckOnlyCount)),
		ServerPerWrite:          computePerWrite(measured.GatewayAndStore+measured.Vault, checkOnly.GatewayAndStore+checkOnly.Vault),
		GatewayAndStorePerWrite: computePerWrite(measured.GatewayAndStore, checkOnly.GatewayAndStore),
		ServerCores:             divide(measured.GatewayAndStore+measured.Vault, float64(len(samples.Series))),
		GeneratorCores:          divide(measured.Generator, float64(len(samples.Series))),
	}
}

// MemoryFigures describes the gateway with the largest values, per token that it holds.
type MemoryFigures struct {
	IndexBytesPerToken float64 `json:"gateway_index_bytes_per_token"`
	// ResidentBytesPerToken is that of the whole process.
	ResidentBytesPerToken float64 `json:"gateway_rss_bytes_per_token"`
	// IsAlsoStore is true if the process's figures include those of a store.
	IsAlsoStore bool `json:"is_also_store"`
}

func computeMemoryFigures(node *tessalyv1.NodeStatus) MemoryFigures {
	tokenCount := float64(node.GetGateway().GetTokenCount())
	return MemoryFigures{
		IndexBytesPerToken:    divide(float64(node.GetGateway().GetIndexBytes()), tokenCount),
		ResidentBytesPerToken: divide(float64(node.GetProcess().GetResidentBytes()), tokenCount),
		IsAlsoStore:           node.GetStore() != nil,
	}
}

func (f *MemoryFigures) keepLarger(other MemoryFigures) {
	f.IndexBytesPerToken = max(f.IndexBytesPerToken, other.IndexBytesPerToken)
	f.ResidentBytesPerToken = max(f.ResidentBytesPerToken, other.ResidentBytesPerToken)
	f.IsAlsoStore = f.IsAlsoStore || other.IsAlsoStore
}

// setFigures computes the figures from samples. TimeSeries and Samples are set too.
func (r *Report) setFigures(samples *Samples) {
	r.Samples = samples
	r.TrafficFigures = ComputeTrafficFigures(samples.Series)
	r.WrongCount = samples.TotalWrongCount
	r.CPUFigures = computeCPUFigures(samples, r.TrafficFigures)
	r.VaultLagFigures = computeVaultLagFigures(samples.VaultLags)
	r.TimeSeries = make([]TrafficFigures, len(samples.Series))
	for second := range samples.Series {
		r.TimeSeries[second] = ComputeTrafficFigures(samples.Series[second : second+1])
	}
}

// MergeReports combines the reports of workers that ran at the same time against one cluster.
// Percentiles come from the merged histograms. Every worker saw the same servers, so their CPU time is
// averaged.
func MergeReports(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("merge reports: report_count=0, expected 1 or more")
	}
	merged, samples := &Report{Version: reportVersion, Settings: reports[0].Settings}, &Samples{}
	merged.AccountCount, merged.TokenCount, merged.ConnectionCount, merged.WorkerIndexes = 0, 0, 0, nil
	for index, report := range reports {
		if err := merged.checkMergeable(report); err != nil {
			return nil, fmt.Errorf("merge report %d: %w", index+1, err)
		}
		merged.addSettingsAndExamples(report)
		samples.Series.Merge(report.Samples.Series)
		samples.CheckOnlyCount += report.Samples.CheckOnlyCount
		samples.TotalWrongCount += report.Samples.TotalWrongCount
		samples.VaultLags = append(samples.VaultLags, report.Samples.VaultLags...)
		samples.CPUTime.addWorker(report.Samples.CPUTime, len(reports))
		samples.CheckOnlyCPUTime.addWorker(report.Samples.CheckOnlyCPUTime, len(reports))
	}
	merged.setFigures(samples)
	return merged, nil
}

func (r *Report) checkMergeable(other *Report) error {
	switch {
	case other.Version != reportVersion:
		return fmt.Errorf("version=%d, expected %d", other.Version, reportVersion)
	case other.Samples == nil || slices.Contains(other.Samples.Series, nil):
		return errors.New("samples are missing; run the benchmark with --samples")
	case other.RestoreFigures != nil:
		return errors.New("the report is that of a restore, expected one of 'bench check' or 'bench write'")
	case len(other.WorkerIndexes) != 1 || slices.Contains(r.WorkerIndexes, other.WorkerIndexes[0]):
		return fmt.Errorf("worker_indexes=%v, expected one index that no other report has", other.WorkerIndexes)
	case other.DurationSeconds != r.DurationSeconds || other.Protocol != r.Protocol || other.Path != r.Path:
		return fmt.Errorf("duration_seconds=%d protocol=%s path=%s, expected %d, %s and %s",
			other.DurationSeconds, other.Protocol, other.Path, r.DurationSeconds, r.Protocol, r.Path)
	}
	return nil
}

func (r *Report) addSettingsAndExamples(other *Report) {
	r.Incomplete = r.Incomplete || other.Incomplete
	r.AccountCount += other.AccountCount
	r.TokenCount += other.TokenCount
	r.ConnectionCount += other.ConnectionCount
	r.WorkerIndexes = append(r.WorkerIndexes, other.WorkerIndexes...)
	r.PreloadSeconds = max(r.PreloadSeconds, other.PreloadSeconds)
	r.keepLarger(other.MemoryFigures)
	r.WrongExamples = loadgen.AppendExamples(r.WrongExamples, other.WrongExamples...)
	r.FailureExamples = loadgen.AppendExamples(r.FailureExamples, other.FailureExamples...)
}

func (t *CPUTime) addWorker(other CPUTime, workerCount int) {
	t.GatewayAndStore += other.GatewayAndStore / float64(workerCount)
	t.Vault += other.Vault / float64(workerCount)
	t.Generator += other.Generator
	t.Agents += other.Agents
}
