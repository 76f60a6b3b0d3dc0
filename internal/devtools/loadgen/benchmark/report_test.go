package benchmark

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/loadgen"
)

func buildHistogram(t *testing.T, latency time.Duration, count int64) (histogram loadgen.Histogram) {
	counts := hdrhistogram.New(1, time.Minute.Microseconds(), 2)
	require.NoError(t, counts.RecordValues(latency.Microseconds(), count))
	encoded, err := counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(fmt.Appendf(nil, "%q", encoded), &histogram))
	return histogram
}

// buildWorkerReport returns a report of one second that has passed through its JSON form. The servers
// used 3 CPU seconds in that second, and 1 in the check-only period.
func buildWorkerReport(t *testing.T, workerIndex int, checkLatency time.Duration, checkCount, wrongCount int64) *Report {
	report := &Report{Version: reportVersion, Settings: Settings{TokenCount: 10, DurationSeconds: 1, WorkerIndexes: []int{workerIndex}}}
	report.setFigures(&Samples{
		Series: loadgen.Series{{
			CheckLatency: buildHistogram(t, checkLatency, checkCount),
			WriteLatency: buildHistogram(t, 5*time.Millisecond, 1000),
		}},
		CPUTime:          CPUTime{GatewayAndStore: 2.5, Vault: 0.5, Generator: 1},
		CheckOnlyCount:   checkCount,
		CheckOnlyCPUTime: CPUTime{GatewayAndStore: 1},
		TotalWrongCount:  wrongCount,
	})
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	decoded := &Report{}
	require.NoError(t, json.Unmarshal(encoded, decoded))
	return decoded
}

func TestMergeReportsUsesHistograms(t *testing.T) {
	merged, err := MergeReports([]*Report{
		buildWorkerReport(t, 0, time.Millisecond, 99_500, 0),
		buildWorkerReport(t, 1, 100*time.Millisecond, 500, 2),
	})
	require.NoError(t, err)
	require.InEpsilon(t, 1, merged.CheckP99, 0.01)
	require.InEpsilon(t, 100, merged.CheckP999, 0.01)
	require.InDelta(t, 100_000, merged.ChecksPerSecond, 0)
	require.EqualValues(t, 2, merged.WrongCount)
	require.Equal(t, 20, merged.TokenCount)
	expected := CPUFigures{ServerPerCheck: 10, ServerPerWrite: 1000, GatewayAndStorePerWrite: 750, ServerCores: 3, GeneratorCores: 2}
	require.Equal(t, expected, merged.CPUFigures)
}

func TestMergeReportsRejectsBadInput(t *testing.T) {
	first, second := buildWorkerReport(t, 0, time.Millisecond, 1, 0), buildWorkerReport(t, 1, time.Millisecond, 1, 0)
	_, err := MergeReports([]*Report{first, first})
	require.ErrorContains(t, err, "worker_indexes=[0]")
	second.DurationSeconds = 2
	_, err = MergeReports([]*Report{first, second})
	require.ErrorContains(t, err, "duration_seconds=2")
	second.Samples = nil
	_, err = MergeReports([]*Report{first, second})
	require.ErrorContains(t, err, "--samples")
}

func TestReportHasTheStableFields(t *testing.T) {
	encoded, err := json.Marshal(&Report{})
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(encoded, &fields))
	for _, name := range []string{
		"checks_per_second", "writes_per_second", "check_p50_ms", "check_p99_ms", "check_p999_ms", "worst_second_p99_ms",
		"revoke_p99_ms", "wrong_count", "failed_count", "server_cpu_us_per_check",
	} {
		require.Contains(t, fields, name)
	}
}

func TestFaultFiguresSeparateSurvivingGateways(t *testing.T) {
	callers := &CallerSet{Gateways: []*tessalyv1.Endpoint{{Name: "a1", Zone: "zone-a"}, {Name: "c1", Zone: "zone-c"}}}
	result := &loadgen.Result{SeriesByCaller: []loadgen.Series{
		{
			{WriteLatency: buildHistogram(t, 9*time.Second, 1)}, // Before the fault.
			{CheckLatency: buildHistogram(t, time.Millisecond, 100), WriteLatency: buildHistogram(t, time.Second, 1)},
			{},
			{CheckLatency: buildHistogram(t, 500*time.Microsecond, 7)},
		},
		{{}, {
			CheckLatency: buildHistogram(t, 2*time.Second, 100), FailedCheckCount: 30,
			LastAnswerTime: 1700 * time.Millisecond, FirstFailureTime: 1900 * time.Millisecond,
		}},
	}}
	m := &measurement{
		options: &Options{Fault: FaultIsolateZone, FaultOffset: time.Second}, callers: callers,
		failedNodes: []string{"c1", "vault-c"}, measured: period{end: 4 * time.Second},
	}
	figures := m.computeFaultFigures(result)
	require.EqualValues(t, 207, figures.All.CheckCount)
	require.EqualValues(t, 30, figures.All.FailedCheckCount)
	require.EqualValues(t, 7, figures.OtherZones.CheckCount)
	require.InEpsilon(t, 9000, figures.OtherZonesBefore.WriteMax, 0.01)
	require.Equal(t, []string{"c1"}, figures.FailedGateways)
	require.Zero(t, figures.Surviving.FailedCount)
	require.InEpsilon(t, 1, figures.Surviving.CheckP999, 0.01)
	require.InEpsilon(t, 1000, figures.LongestWriteStall, 0.01)
	require.Equal(t, new(700.0), figures.MinorityLastAnswer)
	require.Equal(t, new(900.0), figures.MinorityFirstRefusal)
}
