package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/loadgen/benchmark"
)

func TestBenchRejectsBadFlagsBeforeItStartsACluster(t *testing.T) {
	for commandLine, expectedMessage := range map[string]string{
		"check --accounts 0":                        "accounts=0",
		"check --accounts 10 --tokens 5":            "tokens=5",
		"check --rate -1":                           "--rate=-1",
		"check --write-rate -1":                     "--write-rate=-1",
		"check --protocol udp":                      `protocol="udp"`,
		"check --connections 6":                     "requires protocol grpc, http, agent or fleet",
		"check --connections 10001":                 "connections=10001",
		"check --duration 0s":                       "duration=0s",
		"check --fault flood":                       `fault="flood"`,
		"check --fault kill-zone --duration 5s":     "fault_at=10s",
		"check --worker-count 2":                    "pass --config",
		"check --worker-index 1":                    "worker_index=1",
		"check --start-at noon":                     `--start-at="noon"`,
		"check --config absent.toml --shards 4":     "--shards",
		"check --state-file state.json --tokens 5":  "state-file",
		"write --document-bytes 9999999":            "document_bytes=9999999",
		"check --fault-duration 1s":                 "--fault isolate-vault",
		"check --fault isolate-vault --no-vault":    "need a vault",
		"check --vault-config absent.toml":          "pass --config",
		"restore --no-vault":                        "need a vault",
		"restore --bytes 2TB":                       `size="2TB"`,
		"restore --delete-rate 0":                   "delete_rate=0",
		"restore --bytes 1MiB --deleted-accounts 5": "deleted-accounts",
		"load":                                  "--state-file is required",
		"check --dataset skewed":                `dataset="skewed"`,
		"check --restore-bytes 1MiB --no-vault": "need a vault",
		"check --server-binary absent-binary":   "absent-binary",
		"restore --deleted-document-bytes -1":   "deleted_document_bytes=-1",
		"merge absent.json":                     "path=absent.json",
	} {
		var stdout, stderr bytes.Buffer
		exitCode := Run(t.Context(), strings.Fields("bench "+commandLine), strings.NewReader(""), &stdout, &stderr)
		require.Equal(t, exitUsage, exitCode, commandLine)
		require.Contains(t, stderr.String(), expectedMessage, commandLine)
	}
}

func TestBenchUsesTheExportedProfileOnlyWithAStateFile(t *testing.T) {
	t.Setenv(profileVariable, "exported.toml")
	for commandLine, expectedMessage := range map[string]string{
		"load --state-file state.json":  "exported.toml",
		"check --state-file state.json": "exported.toml",
		"check --worker-count 2":        "pass --config",
	} {
		var stdout, stderr bytes.Buffer
		require.Equal(t, exitUsage, Run(t.Context(), strings.Fields("bench "+commandLine), strings.NewReader(""), &stdout, &stderr), commandLine)
		require.Contains(t, stderr.String(), expectedMessage, commandLine)
	}
}

func TestBenchReportWithWrongAnswersFails(t *testing.T) {
	var stdout, stderr bytes.Buffer
	report := &benchmark.Report{WrongExamples: []string{"false valid"}}
	report.WrongCount = 3
	err := printBenchReport(&application{stdout: &stdout, stderr: &stderr, jsonOutput: true}, report, benchOutput{})
	require.Error(t, err)
	require.Equal(t, exitFailure, getExitCode(err))
	require.Contains(t, stdout.String(), `"wrong_count": 3`)
	require.Contains(t, stderr.String(), "false valid")
}

func TestBenchReportWithRestoreMismatchesFails(t *testing.T) {
	var stdout, stderr bytes.Buffer
	report := &benchmark.Report{RestoreFigures: &benchmark.RestoreFigures{}}
	report.MismatchCount, report.MismatchExamples = 2, []string{"account=a: not found"}
	err := printBenchReport(&application{stdout: &stdout, stderr: &stderr, jsonOutput: true}, report, benchOutput{})
	require.ErrorContains(t, err, "account=a: not found")
	require.Equal(t, exitFailure, getExitCode(err))
	require.Contains(t, stdout.String(), `"mismatch_count": 2`)
}
