package tests

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestAccountCommands(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	runner := c.newRunner()
	created := runner.runJSON(exitSuccess, "account", "create", ledgerAccount, "--scope", "read", "--document-file", writeTemporaryFile(t, `{"v":1}`))
	require.Regexp(t, `\.\d{9}(Z|[+-]\d\d:\d\d)$`, created.CommitTime)
	require.Equal(t, "already_exists", runner.runJSON(exitFailure, "account", "create", ledgerAccount).Error.Reason)
	secret := runner.runJSON(exitSuccess, "token", "issue", ledgerAccount).Token

	revision := fmt.Sprint(created.Revision)
	updated := runner.runJSON(exitSuccess, "account", "update", ledgerAccount, "--scope", "write", "--expected-revision", revision)
	require.Greater(t, updated.CommitTime, created.CommitTime)
	conflict := runner.runJSON(exitFailure, "account", "update", ledgerAccount, "--clear-scopes", "--expected-revision", revision)
	require.Equal(t, []string{"revision_mismatch", "rejected"}, []string{conflict.Error.Reason, conflict.Error.Outcome})
	require.Equal(t, commandOutput{Name: ledgerAccount, State: "active", Scopes: []string{"write"}, Document: `{"v":1}`, Revision: updated.Revision},
		runner.runJSON(exitSuccess, "account", "get", ledgerAccount))

	runner.runJSON(exitSuccess, "account", "disable", ledgerAccount)
	runner.requireInvalid(secret, "account_disabled")
	runner.runJSON(exitSuccess, "account", "enable", ledgerAccount)
	runner.runJSON(exitUsage, "account", "delete", ledgerAccount)
	require.Equal(t, []string{"write"}, runner.requireValid(secret).Scopes)
	runner.runJSON(exitSuccess, "account", "delete", ledgerAccount, "--yes")
	runner.requireInvalid(secret, "account_deleted")
	require.Equal(t, "not_found", runner.runJSON(exitFailure, "account", "get", ledgerAccount).Error.Reason)

	runner.runJSON(exitSuccess, "account", "create", ledgerAccount)
	secret = runner.runJSON(exitSuccess, "token", "issue", ledgerAccount).Token
	runner.runJSON(exitSuccess, "account", "revoke", ledgerAccount, "--yes")
	runner.requireInvalid(secret, "revoked")
	require.Equal(t, "failed_precondition", runner.runJSON(exitFailure, "token", "issue", ledgerAccount).Error.Reason)
}

func TestImportListAndExportCommands(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	runner := c.newRunner()
	var lines strings.Builder
	const accountCount = registry.MaxPageSize + 50
	for index := range accountCount {
		document := fmt.Sprint(index)
		if index%200 == 0 {
			// These fill a page once they are decompressed.
			document = strings.Repeat("x", registry.MaxDocumentSize)
		}
		if index >= accountCount-3 {
			// These fill a shard's list.
			random := make([]byte, registry.MaxDocumentSize/4)
			_, _ = rand.Read(random)
			document = fmt.Sprintf("%x", random)
		}
		fmt.Fprintf(&lines, `{"name":"imported/%04d","scopes":["read"],"document":"%s"}`+"\n", index, document)
	}
	runner.withStdin(lines.String()).runJSON(exitSuccess, "account", "import", "-")
	runner.runJSON(exitSuccess, "account", "create", "other")

	listed := runner.runJSON(exitSuccess, "account", "list", "--prefix", "imported/").Accounts
	require.Len(t, listed, accountCount)
	for index, account := range listed {
		require.Equal(t, fmt.Sprintf("imported/%04d", index), account.Name)
	}
	require.Len(t, runner.runJSON(exitSuccess, "account", "list", "--start", "imported/0010", "--end", "imported/0020").Accounts, 10)
	exported, _ := runner.runText(exitSuccess, "account", "export", "--prefix", "imported/", "--timeout", testTimeout.String())
	require.Equal(t, lines.String(), exported)
}

func TestTokenCommands(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	runner := c.newRunner()
	runner.runJSON(exitSuccess, "account", "create", ledgerAccount, "--scope", "read", "--scope", "write")
	issueToken := func(args ...string) commandOutput {
		return runner.runJSON(exitSuccess, append([]string{"token", "issue", ledgerAccount}, args...)...)
	}
	expiring := issueToken("--ttl", "3s")
	first := issueToken("--scope", "read", "--audience", "billing")
	require.Equal(t, commandOutput{Result: "valid", TokenID: first.TokenID, Account: ledgerAccount, Scopes: []string{"read"}, Audiences: []string{"billing"}},
		runner.requireValid(first.Token+"\n"))
	runner.requireInvalid(first.Token[:len(first.Token)-1], "malformed")
	neverIssued, _ := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
	runner.requireInvalid(neverIssued, "unknown")

	runner.runJSON(exitSuccess, "token", "update", first.TokenID, "--document-file", writeTemporaryFile(t, "note"))
	second := runner.runJSON(exitSuccess, "token", "rotate", first.TokenID)
	runner.requireInvalid(first.Token, "revoked")
	require.Equal(t, []string{"read"}, runner.requireValid(second.Token).Scopes)
	require.Equal(t, "note", runner.runJSON(exitSuccess, "token", "get", second.TokenID).Document)
	var listedIDs []string
	for _, record := range runner.runJSON(exitSuccess, "token", "list", ledgerAccount).Tokens {
		listedIDs = append(listedIDs, record.TokenID)
	}
	require.Subset(t, listedIDs, []string{first.TokenID, second.TokenID})
	runner.runJSON(exitSuccess, "token", "delete", second.TokenID, "--yes")
	runner.requireInvalid(second.Token, "unknown")

	third := issueToken()
	for range 2 {
		runner.runJSON(exitSuccess, "token", "revoke", third.TokenID)
	}
	runner.requireInvalid(third.Token, "revoked")
	c.waitUntil(func() error {
		if result, err := c.operator.Check(c.ctx, expiring.Token); err != nil || result.Valid {
			return fmt.Errorf("the token has not expired: result=%+v, error=%w", result, err)
		}
		return nil
	})
	runner.requireInvalid(expiring.Token, "expired")
	for _, selector := range [][]string{{"--account", ledgerAccount}, {"--prefix", "payments/"}} {
		covered := issueToken()
		runner.runJSON(exitSuccess, append([]string{"token", "revoke", "--yes"}, selector...)...)
		runner.requireInvalid(covered.Token, "revoked")
		runner.requireValid(issueToken().Token)
	}
}

func TestCommandsWithAnAdminToken(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	admin := c.createAccountWithToken("admins/payments", "tessaly:read:payments/", "tessaly:write:payments/")
	profile, err := config.LoadProfile(c.ClientConfigFile())
	require.NoError(t, err)
	profile.CertificateFile, profile.KeyFile, profile.TokenFile = "", "", writeTemporaryFile(t, admin.Token+"\n")
	profileFile := filepath.Join(t.TempDir(), "admin.toml")
	require.NoError(t, config.Write(profileFile, profile))
	runner := c.newRunner().withProfile(profileFile)

	runner.runJSON(exitSuccess, "account", "create", ledgerAccount)
	require.Equal(t, "permission_denied", runner.runJSON(exitDenied, "account", "create", "search/indexer").Error.Reason)
	require.Equal(t, "unavailable", runner.withStdin(admin.Token).runJSON(exitDenied, "token", "check").Result)
	runner.runJSON(exitDenied, "cluster", "status")
	c.commitWrite(client.RevokeToken{TokenID: admin.TokenID})
	require.Equal(t, "unauthenticated", runner.runJSON(exitDenied, "account", "get", ledgerAccount).Error.Reason)
}

func TestCommandsAgainstAnIsolatedGateway(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	runner := c.newRunner()
	issued := c.createAccountWithToken(ledgerAccount)
	require.NoError(t, c.Isolate("zone-a"))
	pinned := []string{"--endpoint", c.getNode("a1").GRPCAddress, "--timeout", "1s"}

	var checked, created commandOutput
	runner.withStdin(issued.Token).decodeJSON(&checked, exitUnavailable, append(pinned, "token", "check")...)
	require.Equal(t, "unavailable", checked.Result)
	runner.decodeJSON(&created, exitUnavailable, append(pinned, "account", "create", "other")...)
	require.Equal(t, "unknown", created.Error.Outcome)
	runner.requireValid(issued.Token)
	stdout, _ := runner.runText(exitSuccess, "cluster", "status", "--endpoint", c.getNode("b1").GRPCAddress)
	require.Contains(t, stdout, "unreachable")
}

func TestBadCommandLinesChangeNothing(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	runner := c.newRunner()
	issued := c.createAccountWithToken(ledgerAccount, "read")
	expected := runner.runJSON(exitSuccess, "account", "list")
	oversizedFile := writeTemporaryFile(t, strings.Repeat("x", registry.MaxDocumentSize+1))
	for _, test := range []struct {
		args     []string
		exitCode int
		cause    string
	}{
		{[]string{"account", "create", "has space"}, exitFailure, "account name"},
		{[]string{"account", "create", "a//b"}, exitFailure, "segment"},
		{[]string{"account", "create", "new", "--scope", "tessaly:everything"}, exitFailure, "scope"},
		{[]string{"account", "update", ledgerAccount, "--document-file", oversizedFile}, exitFailure, "document"},
		{[]string{"account", "update", ledgerAccount, "--document-file", oversizedFile + ".absent"}, exitUsage, "--document-file"},
		{[]string{"account", "create"}, exitUsage, "NAME"},
		{[]string{"account", "craete", "new"}, exitUsage, "create"},
		{[]string{"token", "issue", ledgerAccount, "--ttl", "100000h"}, exitFailure, "lifetime"},
		{[]string{"token", "issue", ledgerAccount, "--ttl", "-1s"}, exitUsage, "--ttl"},
		{[]string{"token", "issue", ledgerAccount, "--scope", "write"}, exitFailure, "scope"},
		{[]string{"token", "revoke", issued.TokenID[:20]}, exitFailure, "token ID"},
		{[]string{"token", "revoke", issued.Token}, exitUsage, "secret"},
		{[]string{"account", "list", "--config", writeTemporaryFile(t, "endpionts = []\n")}, exitUsage, "endpionts"},
		{[]string{"serve", "--config", writeTemporaryFile(t, "[raft]\nelection_timeot = \"1s\"\n")}, exitUsage, "raft.election_timeot"},
	} {
		message := runner.runJSON(test.exitCode, test.args...).Error.Message
		require.Contains(t, message, test.cause, "tessaly %q", test.args)
		require.NotContains(t, message, issued.Token)
	}
	require.Equal(t, expected, runner.runJSON(exitSuccess, "account", "list"))
	require.Len(t, runner.runJSON(exitSuccess, "token", "list", ledgerAccount).Tokens, 1)
	runner.requireValid(issued.Token)
}
