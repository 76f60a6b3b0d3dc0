package tests

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

func TestBenchChurnSamplesTheGateways(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{})
	runner := cluster.newRunner()
	buildArgs := func(flags string) []string {
		return append(strings.Fields("bench churn --accounts 10 "+flags), "--config", cluster.ClientConfigFile(), "--timeout", testTimeout.String())
	}
	var report benchmark.ChurnReport
	runner.decodeJSON(&report, exitSuccess, buildArgs("--rate 200 --duration 2s --sample-interval 1s")...)
	require.Zero(t, report.WrongCount)
	require.NotEmpty(t, report.Samples)
	require.Positive(t, report.Samples[len(report.Samples)-1].TokenCount)
	runner.runText(exitUsage, buildArgs("--rate 0")...)
	runner.runText(exitUsage, buildArgs("--sweep-delay 1m")...)
}
