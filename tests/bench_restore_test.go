package tests

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

func TestBenchRestoresDeletionsAndDocumentsInAnExistingCluster(t *testing.T) {
	c := startRestoreCluster(t, devcluster.Options{})
	runBench := func(flags string) *benchmark.Report {
		var report benchmark.Report
		c.runner.decodeJSON(&report, exitSuccess, append(strings.Fields("bench restore --tokens 3000 "+flags+smallLoadFlags),
			"--config", c.ClientConfigFile(), "--vault-config", c.VaultClientConfigFile(), "--timeout", testTimeout.String())...)
		requireVerifiedTraffic(t, &report)
		require.Zero(t, report.MismatchCount)
		require.Positive(t, report.RestoreSeconds)
		require.Positive(t, report.VaultLagP99)
		return &report
	}
	deletions := runBench("--deleted-accounts 2000 --delete-rate 4000")
	require.EqualValues(t, 2000, deletions.RestoredAccountCount)
	require.LessOrEqual(t, deletions.DeletesPerSecond, 4000.0)
	documents := runBench("--bytes 2MiB --disk-dir " + t.TempDir())
	require.GreaterOrEqual(t, documents.RestoredBytes, uint64(2<<20))
	require.Positive(t, documents.DiskLimitRatio)
}

// The range holds every stored format and size boundary, for accounts and for tokens.
func TestBenchOverwritesAndRestoresVariedDocumentsUnderLoad(t *testing.T) {
	base := startClusterWithVault(t, devcluster.Options{})
	base.extendTimeout(longTestTimeout)
	c := newRestoreCluster(base)
	c.startBackgroundLoad()
	for _, flags := range []string{"check --duration 1s --restore-bytes 30MiB", "restore --deleted-accounts 500 --deleted-document-bytes 500"} {
		var report benchmark.Report
		c.runner.decodeJSON(&report, exitSuccess, append(strings.Fields("bench "+flags+" --dataset varied --tokens 3000"+smallLoadFlags),
			"--config", c.ClientConfigFile(), "--vault-config", c.VaultClientConfigFile(), "--timeout", testTimeout.String())...)
		requireVerifiedTraffic(t, &report)
		require.Equal(t, loadgen.DatasetVaried, report.Dataset)
		require.Zero(t, report.MismatchCount)
		require.Greater(t, report.RestoredBytes, uint64(1<<16), flags)
		require.NotEqual(t, report.OverwriteTraffic == nil, report.DeleteTraffic == nil)
	}
}

func TestBenchMeasuresAVaultOutage(t *testing.T) {
	acquireClusterSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var report benchmark.Report
	commandLine := "bench check --tokens 3000 --shards 3 --duration 1s --fault isolate-vault --fault-at 0s --fault-duration 3s" + smallLoadFlags
	commandRunner{t: t, ctx: ctx}.decodeJSON(&report, exitSuccess, strings.Fields(commandLine)...)
	requireVerifiedTraffic(t, &report)
	require.Greater(t, report.DurationSeconds, 3, "the measured period includes the catch-up")
	require.Greater(t, report.VaultLagMax, 1.5)
	require.Zero(t, report.VaultOutage.PermanentGapCount)
	require.Positive(t, report.VaultOutage.CatchUp.CheckCount)
}

// The benchmark's comparison must find each difference that a faulty restore could leave.
func TestIncidentVerificationFindsEveryKindOfMismatch(t *testing.T) {
	const accountCount = 100
	c := startRestoreCluster(t, devcluster.Options{})
	incident := loadgen.NewIncident(c.operator, loadgen.IncidentOptions{Prefix: "app/", AccountCount: accountCount, DocumentBytes: 100})
	var previousCount int64
	countNewMismatches := func() int64 {
		mismatches, err := incident.Verify(c.ctx)
		require.NoError(t, err)
		defer func() { previousCount = mismatches.MismatchCount }()
		return mismatches.MismatchCount - previousCount
	}
	require.NoError(t, incident.Prepare(c.ctx))
	require.EqualValues(t, 2+2, countNewMismatches(), "two later tokens, and the record and check of a token that is not revoked yet")
	require.NoError(t, incident.OverwriteDocuments(c.ctx, 100))
	require.EqualValues(t, 2+2*accountCount, countNewMismatches(), "the later tokens, and every document")

	c.restorePrefix("app/", incident.TargetTime())
	require.Zero(t, countNewMismatches())
	watchContext, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	incident.WatchRevokedTokens(watchContext)
	require.Zero(t, countNewMismatches())

	c.commitWrite(client.CreateAccount{Name: "app/additional"})
	c.commitWrite(client.UpdateAccount{Name: "app/00000001", Scopes: new([]string{"other"})})
	require.EqualValues(t, 1+2, countNewMismatches(), "the listing, and the record and check of one account")
}
