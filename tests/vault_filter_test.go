package tests

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestMalformedFilterOfAVaultOrRestoreCommandIsAUsageError(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	issued := c.createAccountWithToken(ledgerAccount)
	c.waitForArchive(issued.CommitTime)
	stdout, _ := c.runner.runText(exitSuccess, "vault", "history", "token:"+issued.TokenID)
	require.Contains(t, stdout, "issue_token")
	stdout, _ = c.runner.runText(exitSuccess, "vault", "timeline", "--principal", "operator:operator", "--operation", "issue_token")
	require.Contains(t, stdout, "issue_token")
	require.NotContains(t, stdout, "create_account")

	// The first copy's failure must not hide the others' refusal.
	require.NoError(t, c.KillNodes(c.listVaultNodes()[0]))
	for _, test := range []struct{ command, value, expected string }{
		{"vault timeline --principal", "cleanup", "expected operator:NAME"},
		{"vault timeline --principal", issued.TokenID, "expected operator:NAME"},
		{"vault timeline --principal", "token:" + issued.TokenID[:20], "malformed token ID"},
		{"vault timeline --principal", "client:a,client:b", `character ","`},
		{"vault timeline --operation", "delete-account", "delete_account"},
		{"vault timeline --prefix", "pay*/", `character "*"`},
		{"vault timeline --prefix", "/payments/", "segment"},
		{"vault timeline --prefix", "payments", "followed by a slash"},
		{"vault history", "payments/", "segment"},
		{"vault history", "token:" + issued.TokenID[:20], "malformed token ID"},
		{"vault history", strings.ToUpper(issued.TokenID), "malformed token ID"},
		{"vault revocations --from 1hago --output " + t.TempDir() + "/list --principal", "cleanup", "expected operator:NAME"},
		{"restore status", "job/1", "job_id"},
		{"restore plan --to 0sago --prefix", "payments//", "segment"},
		{"restore open --yes --to 0sago --all --block", "client:a,client:b", `character ","`},
	} {
		exitCode, _, stderr := c.runner.runProcess(append(strings.Fields(test.command), test.value)...)
		assert.Equal(t, exitUsage, exitCode, "%s %s", test.command, test.value)
		assert.Contains(t, stderr, test.expected, "%s %s", test.command, test.value)
	}
}
