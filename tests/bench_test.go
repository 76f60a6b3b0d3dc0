package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/cli"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loadgen"
	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

const smallLoadFlags = " --rate 1000 --write-rate 100 --document-bytes 1000 --warm-up 0s"

func requireVerifiedTraffic(t *testing.T, report *benchmark.Report) {
	t.Helper()
	require.Zero(t, report.WrongCount)
	require.Positive(t, report.CheckCount)
	require.Positive(t, report.WriteCount)
}

// Two workers load a dataset each, and then verify it in four runs, each of which depends on the
// writes of the earlier ones.
func TestBenchReusesDatasetsAndMergesWorkers(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{})
	runner, directory := cluster.newRunner(), t.TempDir()
	mergeArgs := []string{"bench", "merge"}
	var expectedCheckCount int64
	for workerIndex, zone := range devcluster.Zones[:2] {
		index := strconv.Itoa(workerIndex)
		buildArgs := func(commandLine string) []string {
			return append(strings.Fields(commandLine), "--config", cluster.ClientConfigFile(), "--timeout", testTimeout.String(),
				"--state-file", filepath.Join(directory, index), "--worker-index", index, "--worker-count", "2", "--zone", zone)
		}
		runner.runText(exitSuccess, buildArgs("bench load --tokens 3000 --dataset "+[]string{"uniform", "varied"}[workerIndex])...)
		var report benchmark.Report
		for _, protocol := range []string{"client --require-scopes", "grpc", "http --require-scopes", "agent --require-scopes", "fleet --connections 20"} {
			runner.decodeJSON(&report, exitSuccess, buildArgs("bench check --duration 1s --protocol "+protocol+smallLoadFlags)...)
			requireVerifiedTraffic(t, &report)
		}
		encoded, err := json.Marshal(&report)
		require.NoError(t, err)
		mergeArgs = append(mergeArgs, writeTemporaryFile(t, string(encoded)))
		expectedCheckCount += report.CheckCount
	}
	var merged benchmark.Report
	runner.decodeJSON(&merged, exitSuccess, mergeArgs...)
	require.Equal(t, expectedCheckCount, merged.CheckCount)
	require.Equal(t, 3000, merged.TokenCount)
}

func TestBenchTokensInAnExistingClusterDoNotFollowFromPublicValues(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	profile, err := client.LoadProfile(c.ClientConfigFile())
	require.NoError(t, err)
	profile.RequestTimeout = client.MaxRequestTimeout
	target, err := benchmark.OpenTarget(c.ctx, profile)
	require.NoError(t, err)
	defer target.Close()
	options := benchmark.StandardOptions()
	options.Dataset.AccountCount, options.Dataset.TokenCount, options.WorkerCount, options.Progress = 1, 10, 1, io.Discard
	options.StateFile = filepath.Join(t.TempDir(), "dataset.json") // As in bench load.
	model, err := target.Preload(c.ctx, &options)
	require.NoError(t, err)

	loaded := model.Dataset()
	public := loadgen.Dataset{Prefix: loaded.Prefix, Seed: loaded.Seed, AccountCount: loaded.AccountCount, TokenCount: loaded.TokenCount, Expiry: loaded.Expiry}
	var derivedIDs sync.Map
	_, err = loadgen.Preload(c.ctx, public, loadgen.PreloadOptions{Writers: []loadgen.BatchWriteFunc{func(_ context.Context, operations []client.Operation) error {
		for _, operation := range operations {
			if issue, isIssue := operation.(client.IssueToken); isIssue {
				derivedIDs.Store(issue.TokenID, true)
			}
		}
		return nil
	}}})
	require.NoError(t, err)
	var tokenCount int
	for record, err := range c.operator.ListTokens(c.ctx, loaded.AccountName(0)) {
		require.NoError(t, err)
		_, isDerived := derivedIDs.Load(record.ID)
		require.False(t, isDerived, "token_id=%s", record.ID)
		tokenCount++
	}
	require.GreaterOrEqual(t, tokenCount, loaded.TokenCount)
}

func TestBenchVerifiesAnswersWhileAZoneIsIsolated(t *testing.T) {
	acquireClusterSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var report benchmark.Report
	commandLine := "bench check --tokens 3000 --shards 3 --no-vault --duration 4s --fault isolate-zone --fault-at 1s" + smallLoadFlags
	commandRunner{t: t, ctx: ctx}.decodeJSON(&report, exitSuccess, strings.Fields(commandLine)...)
	requireVerifiedTraffic(t, &report)
	require.Equal(t, []string{"c1"}, report.Fault.FailedGateways)
	require.NotNil(t, report.Fault.MinorityFirstRefusal)
}

// The servers come from the test binary's own `dev up`, as they would from another version's.
func TestBenchReportsAllCallersAndTheOtherZonesOfAFault(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	for fault, expectedFailedGateways := range map[string][]string{"delay-node": {}, "flap-gateway --server-binary " + executable: {"c1"}} {
		t.Run(strings.Fields(fault)[0], func(t *testing.T) {
			acquireClusterSlot(t)
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			var report benchmark.Report
			commandLine := "bench check --tokens 3000 --shards 3 --no-vault --duration 4s --failover --time-series --fault-at 1s --fault " + fault + smallLoadFlags
			commandRunner{t: t, ctx: ctx}.decodeJSON(&report, exitSuccess, strings.Fields(commandLine)...)
			requireVerifiedTraffic(t, &report)
			figures, seconds := report.Fault, report.TimeSeries
			require.Equal(t, expectedFailedGateways, figures.FailedGateways)
			require.Equal(t, report.CheckCount-seconds[0].CheckCount, figures.All.CheckCount)
			require.InEpsilon(t, seconds[0].CheckCount*2/3, figures.OtherZonesBefore.CheckCount, 0.2)
			require.InEpsilon(t, seconds[3].CheckCount*2/3, figures.OtherZones.CheckCount, 0.2)
			require.Greater(t, figures.All.WriteMax, 60.0, "some write waits for the affected node")
		})
	}
}

// interruptingWriter cancels a command at the first progress line that contains trigger.
type interruptingWriter struct {
	trigger   string
	interrupt context.CancelFunc
}

func (w interruptingWriter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.trigger) {
		w.interrupt()
	}
	return len(line), nil
}

func TestInterruptedBenchReportsItsWrongAnswers(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	flags := []string{"--config", c.ClientConfigFile(), "--timeout", testTimeout.String(), "--state-file", filepath.Join(t.TempDir(), "dataset.json")}
	c.newRunner().runText(exitSuccess, append(strings.Fields("bench load --tokens 300"), flags...)...)
	c.commitWrite(client.RevokePrefix{Prefix: "bench/"})

	ctx, interrupt := context.WithCancel(c.ctx)
	defer interrupt()
	var stdout bytes.Buffer
	arguments := append(strings.Fields("bench check --json --duration 1s"+smallLoadFlags), flags...)
	exitCode := cli.Run(ctx, arguments, strings.NewReader(""), &stdout, interruptingWriter{"measuring CPU per check", interrupt})
	var report benchmark.Report
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &report))
	require.Positive(t, report.WrongCount)
	require.True(t, report.Incomplete)
	require.Equal(t, exitFailure, exitCode)
}

func TestBenchColdStartMeasuresAGatewayWithoutAStore(t *testing.T) {
	acquireClusterSlot(t)
	var report benchmark.Report
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	commandLine := "bench check --tokens 3000 --shards 3 --no-vault --duration 1s --cold-start" + smallLoadFlags
	commandRunner{t: t, ctx: ctx}.decodeJSON(&report, exitSuccess, strings.Fields(commandLine)...)
	requireVerifiedTraffic(t, &report)
	require.False(t, report.IsAlsoStore)
	require.False(t, report.ColdStart.IsAlsoStore)
	require.GreaterOrEqual(t, report.ColdStart.TokenCount, uint64(3000))
	require.Greater(t, report.ColdStart.ResidentBytesPerToken, report.ColdStart.IndexBytesPerToken)
}
