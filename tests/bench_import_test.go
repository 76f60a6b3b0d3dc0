package tests

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

func TestBenchChecksImportedTokensDuringABulkImport(t *testing.T) {
	acquireClusterSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var report benchmark.Report
	commandLine := "bench check --dataset varied --tokens 3000 --imported --import-tokens 5000 --shards 3 --no-vault --duration 1s" + smallLoadFlags
	commandRunner{t: t, ctx: ctx}.decodeJSON(&report, exitSuccess, strings.Fields(commandLine)...)
	requireVerifiedTraffic(t, &report)
	require.Positive(t, report.ImportsPerSecond)
	require.Positive(t, report.ImportTraffic.ChecksPerSecond)
}
