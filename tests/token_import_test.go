package tests

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/dataset"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// importReport is the JSON result of token import.
type importReport struct {
	Imported   int `json:"imported_count"`
	Existing   int `json:"existing_count"`
	Revoked    int `json:"revoked_count"`
	Expired    int `json:"expired_count"`
	Deleted    int `json:"deleted_count"`
	Failed     int `json:"failed_count"`
	ResumeLine int `json:"resume_line"`
}

func describeImport(account, secret string) client.ImportedToken {
	return client.ImportedToken{Account: account, SHA256: client.ComputeSHA256(secret), Audiences: []string{kubernetesAudience}}
}

// importToken returns the result of one token, which may be a rejection.
func (c *testCluster) importToken(imported client.ImportedToken) client.ImportResult {
	results, _ := callUntilAnswered(c, func() ([]client.ImportResult, error) {
		return c.operator.ImportTokens(c.ctx, []client.ImportedToken{imported}, client.ImportOptions{})
	})
	return results[0]
}

// requireImport accepts ImportExisting for ImportImported only if an attempt of this call has created the token. An import
// has no request ID, so that is the result of a repeated attempt.
func (c *testCluster) requireImport(expected client.ImportOutcome, imported client.ImportedToken) client.ImportResult {
	c.t.Helper()
	earliestCreateTime := time.Now().Add(-clock.MaxSkew)
	result := c.importToken(imported)
	require.NoError(c.t, result.Err)
	if expected == client.ImportImported && result.Outcome == client.ImportExisting {
		record, err := c.operator.GetToken(c.ctx, result.TokenID)
		require.NoError(c.t, err)
		require.GreaterOrEqual(c.t, record.CreateTime, earliestCreateTime, "token_id=%s existed before the import", result.TokenID)
		result.Outcome = client.ImportImported
	}
	require.Equal(c.t, expected, result.Outcome)
	return result
}

func TestOnlyTheFirstAttemptOfAnImportReportsImported(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	var imported client.ImportedToken
	// Each call has a new secret, until one needs a single attempt.
	const maxCallCount = 5
	outcome := client.ImportExisting
	for index := 0; index < maxCallCount && outcome == client.ImportExisting; index++ {
		imported = describeImport(ledgerAccount, fmt.Sprint("secret-", index))
		result := c.importToken(imported)
		require.NoError(t, result.Err)
		outcome = result.Outcome
	}
	require.Equal(t, client.ImportImported, outcome)
	c.requireImport(client.ImportExisting, imported)
}

func TestImportedTokensOnEveryProtocol(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		c.commitWrite(client.CreateAccount{Name: ledgerAccount, Scopes: []string{"ledger:read", "ledger:write"}})
		c.commitWrite(client.CreateAccount{Name: "search/indexer"})
		secrets := []string{"x", strings.Repeat("j", token.MaxImportedLength)}
		for index := range uint64(8) {
			secrets = append(secrets, dataset.Generator{}.ImportedSecret(index))
		}
		for _, secret := range append(secrets, "revoked") {
			c.requireImport(client.ImportImported, describeImport(ledgerAccount, secret))
		}
		c.requireImport(client.ImportImported, describeImport("search/indexer", "outside"))
		operator := c.openProtocolCaller("b1", c.getOperatorFiles())
		require.Equal(t, http.StatusOK, operator.sendUntilAnswered(http.MethodPost, "/oauth2/revoke", "token=revoked", "Content-Type", formContentType).statusCode)

		caller := c.openProtocolCaller("a1", c.issueClientCertificate("proxy", "tessaly:check:payments/"))
		for _, protocol := range checkProtocols {
			for _, secret := range secrets {
				caller.requireVerdict(protocol, secret, newValidVerdict(ledgerAccount, "ledger:read ledger:write"), "valid")
			}
			for _, secret := range []string{"revoked", "outside", "unknown", client.ComputeSHA256("x")} {
				caller.requireVerdict(protocol, secret, verdictInvalid, secret)
			}
		}
		// Together the longest secrets exceed the size of one message.
		var checks sync.WaitGroup
		results := make([]client.CheckResult, 600)
		for index := range results {
			checks.Go(func() { results[index] = c.checkUntilAnswered(c.operator, secrets[1]) })
		}
		checks.Wait()
		for _, result := range results {
			require.True(t, result.Valid)
		}

		// The isolated gateway has an alias whose token is revoked, and lacks that of a valid token.
		require.NoError(t, c.Isolate("a1"))
		majority := c.openGatewayClient("b1")
		_, err := majority.Write(c.ctx, client.RevokeImportedToken{SHA256: client.ComputeSHA256("x")})
		require.NoError(t, err)
		_, err = majority.ImportTokens(c.ctx, []client.ImportedToken{describeImport(ledgerAccount, "later")}, client.ImportOptions{})
		require.NoError(t, err)
		for _, protocol := range checkProtocols {
			caller.requireVerdict(protocol, "x", verdictUnavailable, "isolated and revoked")
			caller.requireVerdict(protocol, "later", verdictUnavailable, "isolated and imported")
		}
	})
}

func TestImportAndRevocationThroughHTTP(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	operator, digest := c.openProtocolCaller("a1", c.getOperatorFiles()), client.ComputeSHA256("secret")
	post := func(caller protocolCaller, expectedStatus int, path, body string) string {
		result := caller.sendUntilAnswered(http.MethodPost, path, body, "Content-Type", "application/json")
		require.Equal(t, expectedStatus, result.statusCode, result.body)
		return result.body
	}
	request, byDigest := fmt.Sprintf(`{"tokens": [{"account": %q, "sha256": %q}]}`, ledgerAccount, digest), fmt.Sprintf(`{"imported_sha256": %q}`, digest)
	writer := c.openProtocolCaller("a1", c.issueClientCertificate("writer", "tessaly:write", "tessaly:revoke:search/"))
	post(writer, http.StatusForbidden, "/v1/tokens:import", request)
	require.Contains(t, post(operator, http.StatusBadRequest, "/v1/batch", `{"operations": [{"import_step": {}}]}`), "import_step")
	post(operator, http.StatusNotFound, "/v1/tokens:getImported", byDigest)
	require.Contains(t, post(operator, http.StatusOK, "/v1/tokens:import", request), "IMPORT_OUTCOME_IMPORTED")
	require.Contains(t, post(operator, http.StatusOK, "/v1/tokens:getImported", byDigest), ledgerAccount)
	post(writer, http.StatusForbidden, "/v1/tokens:getImported", byDigest)
	post(writer, http.StatusForbidden, "/v1/tokens:revokeImported", byDigest)
	c.requireValid("secret")
	post(operator, http.StatusOK, "/v1/tokens:revokeImported", byDigest)
	c.requireInvalid("secret", client.InvalidRevoked)
}

// Each way to revoke a secret is followed by every way to bring it back.
func TestNoImportOrRestoreRevivesARevokedSecret(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: "other"})
	runner := c.newRunner()
	revocations := map[string]func(account, secret, id string){
		"id":     func(_, _, id string) { c.commitWrite(client.RevokeToken{TokenID: id}) },
		"secret": func(_, secret, _ string) { runner.withStdin(secret).runJSON(exitSuccess, "token", "revoke", "-") },
		"rotation": func(_, secret, _ string) {
			c.requireValid(runner.withStdin(secret).runJSON(exitSuccess, "token", "rotate", "-").Token)
		},
		"deleted": func(_, secret, _ string) {
			runner.withStdin(secret).runJSON(exitSuccess, "token", "delete", "-", "--yes")
			runner.withStdin(secret).runJSON(exitSuccess, "token", "revoke", "-")
		},
		"tokens":  func(account, _, _ string) { c.commitWrite(client.RevokeAccountTokens{Account: account}) },
		"account": func(account, _, _ string) { c.commitWrite(client.RevokeAccount{Name: account}) },
		"prefix":  func(account, _, _ string) { c.commitWrite(client.RevokePrefix{Prefix: account}) },
	}
	var before time.Time
	for kind := range revocations {
		before = c.commitWrite(client.CreateAccount{Name: "old/" + kind}).CommitTime
	}
	ids := map[string]string{}
	for kind := range revocations {
		ids[kind] = c.requireImport(client.ImportImported, describeImport("old/"+kind, "secret-"+kind)).TokenID
		c.requireValid("secret-" + kind)
	}
	kept := c.requireImport(client.ImportImported, describeImport("old/id", "kept"))
	for kind, revoke := range revocations {
		revoke("old/"+kind, "secret-"+kind, ids[kind])
	}
	c.commitWrite(client.RevokeImportedToken{SHA256: client.ComputeSHA256("early")})

	requireAllRevoked := func() {
		for kind := range revocations {
			record := describeImport("old/"+kind, "secret-"+kind)
			c.requireImport(client.ImportRevoked, record)
			record.ExpireTime = time.Now().Add(time.Hour)
			require.Equal(t, client.ReasonFailedPrecondition, client.ReasonOf(c.importToken(record).Err), kind)
			require.Equal(t, client.ReasonFailedPrecondition, client.ReasonOf(c.importToken(describeImport("other", "secret-"+kind)).Err), kind)
			for _, response := range c.checkOnEveryGateway("secret-" + kind) {
				require.Equal(t, tessalyv1.CheckResult_CHECK_RESULT_INVALID, response.GetResult(), kind)
			}
		}
		c.requireImport(client.ImportRevoked, describeImport("other", "early"))
		c.requireInvalid("early", client.InvalidRevoked)
	}
	requireAllRevoked()
	c.restorePrefix("old/", before)
	requireAllRevoked()
	c.requireImport(client.ImportDeleted, describeImport("old/id", "kept"))
	c.restorePrefix("old/", kept.CommitTime)
	requireAllRevoked()
	c.requireValid("kept")
	record, err := c.operator.GetImportedToken(c.ctx, client.ComputeSHA256("kept"))
	require.NoError(t, err)
	require.Equal(t, []any{kept.TokenID, true}, []any{record.ID, record.Imported})

	// A revocation of a name also covers the secrets that are imported after it, on any account of that name.
	c.commitWrite(client.DeleteAccount{Name: "old/account"})
	c.commitWrite(client.CreateAccount{Name: "old/account"})
	for _, account := range []string{"old/account", "old/tokens", "old/prefix"} {
		c.requireImport(client.ImportRevoked, describeImport(account, "late-"+account))
		c.requireInvalid("late-"+account, client.InvalidRevoked)
	}
}

// The revocations go through a gateway that has not seen the aliases that another one is committing.
func TestRevocationThatRacesWithAnImportWins(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		c.commitWrite(client.CreateAccount{Name: ledgerAccount})
		importer, revoker := c.openGatewayClient("a1"), c.openGatewayClient("b1")
		var workers sync.WaitGroup
		errs := make([]error, 200)
		for index := range len(errs) / 2 {
			record := describeImport(ledgerAccount, fmt.Sprint("secret-", index))
			workers.Go(func() {
				_, errs[2*index] = importer.ImportTokens(c.ctx, []client.ImportedToken{record}, client.ImportOptions{})
			})
			workers.Go(func() {
				// The delays spread the revocations over the steps of the imports.
				time.Sleep(time.Duration(index) * 300 * time.Microsecond)
				_, errs[2*index+1] = revoker.Write(c.ctx, client.RevokeImportedToken{SHA256: record.SHA256})
			})
		}
		workers.Wait()
		for index, err := range errs {
			require.NoError(t, err)
			c.requireInvalid(fmt.Sprint("secret-", index/2), client.InvalidRevoked)
		}
	})
}

func TestTokenImportCommand(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount, Scopes: []string{"ledger:read", "ledger:write"}})
	formatLine := func(account, secret, rest string) string {
		return fmt.Sprintf(`{"account": %q, "sha256": %q%s}`+"\n", account, client.ComputeSHA256(secret), rest)
	}
	first := formatLine(ledgerAccount, "limited", `, "scopes": ["ledger:read"], "expire_time": "2090-01-01T00:00:00.9Z"`) +
		formatLine(ledgerAccount, "expired", `, "expire_time": "2020-01-01T00:00:00Z"`) + formatLine("", "revoked", `, "revoked": true`)
	var rest strings.Builder
	const restCount = 9000
	for index := range restCount {
		rest.WriteString(formatLine(ledgerAccount, fmt.Sprint("secret-", index), ""))
	}
	runImport := func(expectedExitCode int, content string, flags ...string) (report importReport) {
		c.newRunner().decodeJSON(&report, expectedExitCode, append([]string{"token", "import", writeTemporaryFile(t, content)}, flags...)...)
		return report
	}

	mistaken := first + formatLine("payments/misspelled", "moved", "") + formatLine(ledgerAccount, "limited", "") + "{\n" + rest.String()
	require.Equal(t, importReport{Imported: 1 + restCount, Revoked: 1, Expired: 1, Failed: 3}, runImport(exitFailure, mistaken, "--dry-run"))
	c.requireInvalid("limited", client.InvalidMalformed)
	c.requireInvalid("revoked", client.InvalidMalformed)
	_, stderr := c.newRunner().withStdin(mistaken).runText(exitFailure, "token", "import", "-")
	require.Contains(t, stderr, "line 4: ")
	require.Equal(t, importReport{Existing: 1, Revoked: 1, Expired: 1, Failed: 3, ResumeLine: 4}, runImport(exitFailure, mistaken))

	// The misspelled account has bound no alias.
	corrected := first + formatLine(ledgerAccount, "moved", "") + rest.String()
	require.Equal(t, importReport{Imported: 1 + restCount}, runImport(exitSuccess, corrected, "--start-line", "4", "--dry-run"))
	// A repeated attempt reports what the one before it has imported as existing.
	report := runImport(exitSuccess, corrected, "--start-line", "4")
	require.Equal(t, importReport{Imported: 1 + restCount - report.Existing, Existing: report.Existing}, report)
	require.Positive(t, report.Imported)
	require.Equal(t, importReport{Existing: 2 + restCount, Revoked: 1, Expired: 1}, runImport(exitSuccess, corrected))
	c.requireValid("moved")
	c.requireValid(fmt.Sprint("secret-", restCount-1))
	c.requireInvalid("revoked", client.InvalidRevoked)
	checked := c.checkUntilAnswered(c.operator, "limited")
	require.Equal(t, []string{"ledger:read"}, checked.Scopes)
	require.Equal(t, time.Date(2090, 1, 1, 0, 0, 0, 0, time.UTC), checked.ExpireTime.UTC())
}

// reissuedSecret is a line of the file that token reissue writes.
type reissuedSecret struct {
	OldTokenID string `json:"old_token_id"`
	TokenID    string `json:"token_id"`
	Token      string `json:"token"`
}

func readReissuedSecrets(t *testing.T, path string) map[string]reissuedSecret {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	secrets := map[string]reissuedSecret{}
	for line := range strings.Lines(string(content)) {
		var secret reissuedSecret
		require.NoError(t, json.Unmarshal([]byte(line), &secret))
		require.NotContains(t, secrets, secret.OldTokenID)
		secrets[secret.OldTokenID] = secret
	}
	return secrets
}

// The test follows the runbook's steps for malicious revocations.
func TestMaliciousRevocationsAreListedAndReissued(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{})
	stolen := c.createAccountWithToken("services/admin", "tessaly:write", "tessaly:revoke")
	thief := c.openClient(func(options *client.Options) { options.AdminToken = stolen.Token })
	steal := func(operation client.Operation) client.WriteResult {
		result, err := thief.Write(c.ctx, operation)
		require.NoError(t, err)
		return result
	}
	// victims maps the ID of each token that must be reissued to its document. The large ones fill several pages.
	victims, uids := map[string][]byte{}, map[string]uint64{}
	issue := func(account string, documentSize int) client.WriteResult {
		document := generateDocument(documentSize)
		issued := c.commitWrite(client.IssueToken{Account: account, Scopes: []string{"read"}, Audiences: []string{account}, Document: document})
		victims[issued.TokenID] = document
		return issued
	}
	for _, name := range []string{"apps/by-id", "apps/by-tokens", "apps/by-account", "apps/deleted"} {
		uids[name] = c.commitWrite(client.CreateAccount{Name: name, Scopes: []string{"read", "write"}, Document: []byte(name)}).AccountUID
	}
	for _, name := range []string{"apps/by-tokens", "apps/by-account", "apps/deleted"} {
		issue(name, 10)
	}
	var byID []client.WriteResult
	for range 4 {
		issue("apps/by-tokens", 900<<10)
		byID = append(byID, issue("apps/by-id", 900<<10))
	}
	spared := c.commitWrite(client.IssueToken{Account: "apps/by-id"})
	imported := client.ImportedToken{Account: "apps/by-id", SHA256: client.ComputeSHA256("old"), Scopes: []string{"read"}, Audiences: []string{"apps/by-id"}}
	victims[c.requireImport(client.ImportImported, imported).TokenID] = nil
	leaked, removed := c.commitWrite(client.IssueToken{Account: "apps/by-tokens"}), c.commitWrite(client.IssueToken{Account: "apps/by-tokens"})
	c.commitWrite(client.DeleteToken{TokenID: removed.TokenID})
	c.commitWrite(client.RevokeToken{TokenID: leaked.TokenID})
	before := steal(client.RevokeToken{TokenID: c.commitWrite(client.IssueToken{Account: "apps/by-id"}).TokenID}).CommitTime

	steal(client.UpdateToken{TokenID: byID[0].TokenID, Document: []byte("tampered")})
	steal(client.UpdateAccount{Name: "apps/by-account", Scopes: &[]string{"tampered"}, Document: new([]byte("tampered"))})
	steal(client.IssueToken{Account: "apps/by-tokens"})
	steal(client.DeleteAccount{Name: "apps/deleted"})
	for _, issued := range byID {
		steal(client.RevokeToken{TokenID: issued.TokenID})
	}
	steal(client.RevokeImportedToken{SHA256: imported.SHA256})
	steal(client.RevokeImportedToken{SHA256: client.ComputeSHA256("never imported")})
	steal(client.RevokeAccountTokens{Account: "apps/by-tokens"})
	steal(client.RevokeAccount{Name: "apps/by-account"})
	steal(client.RevokeAccount{Name: "apps/deleted"})
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: stolen.TokenID}).CommitTime)

	listPath, secretsPath := filepath.Join(t.TempDir(), "revoked.jsonl"), filepath.Join(t.TempDir(), "secrets.jsonl")
	var listed, reissued struct {
		AccountCount  int            `json:"account_count"`
		TokenCount    int            `json:"token_count"`
		SkippedCounts map[string]int `json:"skipped_counts"`
		HasGap        bool           `json:"has_gap"`
	}
	c.vaultRunner.decodeJSON(&listed, exitSuccess,
		"vault", "revocations", "--principal", "token:"+stolen.TokenID, "--from", formatTime(before.Add(time.Nanosecond)), "--output", listPath)
	require.Equal(t, map[string]int{"deleted": 1, "revoked_by_others": 1, "created_in_interval": 1, "never_issued": 1}, listed.SkippedCounts)
	require.Equal(t, []any{2, len(victims), false}, []any{listed.AccountCount, listed.TokenCount, listed.HasGap})

	c.restorePrefix("apps/", before)
	c.liveRunner.decodeJSON(&reissued, exitSuccess, "token", "reissue", listPath, "--output", secretsPath)
	secrets := readReissuedSecrets(t, secretsPath)
	require.Len(t, secrets, len(victims))
	// A second run, after a crash has torn the file's end, issues nothing new.
	file, err := os.OpenFile(secretsPath, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = file.WriteString(`{"account":"apps/by`)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	c.liveRunner.decodeJSON(&reissued, exitSuccess, "token", "reissue", listPath, "--output", secretsPath)
	require.Equal(t, secrets, readReissuedSecrets(t, secretsPath))
	require.Equal(t, []int{2, len(victims)}, []int{reissued.AccountCount, reissued.TokenCount})

	for id, document := range victims {
		checked := c.checkUntilAnswered(c.operator, secrets[id].Token)
		require.True(t, checked.Valid)
		require.Equal(t, [][]string{{"read"}, {checked.Account}}, [][]string{checked.Scopes, checked.Audiences})
		record, err := c.operator.GetToken(c.ctx, secrets[id].TokenID)
		require.NoError(t, err)
		require.Equal(t, digestDocument(document), digestDocument(record.Document))
		account, err := c.operator.GetAccount(c.ctx, checked.Account)
		require.NoError(t, err)
		require.Equal(t, account.Name, string(account.Document))
		require.Equal(t, account.Name == "apps/by-id" || account.Name == "apps/by-tokens", account.UID == uids[account.Name])
	}
	c.requireValid(spared.Token)
	c.requireInvalid("old", client.InvalidRevoked)

	require.NoError(t, os.Chmod(secretsPath, 0o644))
	_, stderr := c.liveRunner.runText(exitUsage, "token", "reissue", listPath, "--output", secretsPath)
	require.Contains(t, stderr, "only its owner")
}
