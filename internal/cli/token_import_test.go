package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestImportProgressNamesTheLineAfterTheFinishedRecords(t *testing.T) {
	var stderr bytes.Buffer
	importer := &tokenImporter{app: &application{stderr: &stderr}, startLine: 5}
	for _, lineNumber := range []int{5, 8} {
		importer.countResult(lineNumber, client.ImportResult{Outcome: client.ImportImported})
	}
	progress := newCountProgress(importer.app, "processed", "tokens")
	progress.reportTime = time.Time{}
	importer.reportProgress(progress)
	require.Regexp(t, `^processed 2 tokens .*; --start-line 9 would resume`, stderr.String())
}

func TestImportOmitsASecretWhoseRevocationFailed(t *testing.T) {
	mock, revoked, unrelated := startMockRegistry(t), client.ComputeSHA256("revoked"), client.ComputeSHA256("unrelated")
	// The revocation has another encoding of the same digest.
	records := "account,sha256,revoked\napp," + revoked + ",f\napp," + strings.ToUpper(revoked) + ",t\napp," + unrelated + ",f\n"
	stdout, _ := mock.runCommand(t, getExitCode(&client.Error{Reason: client.ReasonPermissionDenied}), records, "token import -")
	mock.runLocked(func() { require.Equal(t, []string{unrelated}, mock.importedDigests) })
	require.Contains(t, stdout, "line 2: not imported, because the revocation on line 3 failed")
	require.Contains(t, stdout, "Imported 1 tokens")
}

func TestImportOmitsASecretThatAnotherBatchRevokes(t *testing.T) {
	revoked := client.ComputeSHA256("revoked")
	var otherRecords strings.Builder
	for index := range minTokenBatchCount {
		fmt.Fprintf(&otherRecords, "app,%s,f\n", client.ComputeSHA256(fmt.Sprint(index)))
	}
	buildRecords := func(isFirstRevoked bool) string {
		return fmt.Sprintf("account,sha256,revoked\napp,%s,%t\n%sapp,%s,%t\n", revoked, isFirstRevoked, &otherRecords, revoked, !isFirstRevoked)
	}
	path := filepath.Join(t.TempDir(), "tokens.csv")
	require.NoError(t, os.WriteFile(path, []byte(buildRecords(false)), 0o600))
	for _, arguments := range []string{"-", "- --start-line 3", path} {
		mock := startMockRegistry(t)
		stdout, _ := mock.runCommand(t, getExitCode(&client.Error{Reason: client.ReasonPermissionDenied}), buildRecords(true), "token import "+arguments)
		mock.runLocked(func() { require.NotContains(t, mock.importedDigests, revoked, "arguments=%s", arguments) })
		require.Contains(t, stdout, fmt.Sprintf("Imported %d tokens", minTokenBatchCount))
	}

	mock := startMockRegistry(t)
	mock.runCommand(t, getExitCode(&client.Error{Reason: client.ReasonPermissionDenied}), buildRecords(false), "token import -")
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		mock.runLocked(func() {
			assert.False(t, slices.Contains(mock.importedDigests, revoked), "a pipe has its revoked record after the other one")
		})
	})
}

func TestImportOmitsASecretWhoseRevokedRecordIsBad(t *testing.T) {
	digest := client.ComputeSHA256("revoked")
	for _, records := range []string{
		"account,sha256,revoked\napp,$1,f\napp,$1,t,extra\n",
		`{"account": "app", "sha256": "$1"}` + "\n" + `{"reason": {"a": 1}, "sha256": "$1", "revoked": true}`,
	} {
		mock := startMockRegistry(t)
		stdout, _ := mock.runCommand(t, getExitCode(&client.Error{Reason: client.ReasonInvalidArgument}), strings.ReplaceAll(records, "$1", digest), "token import -")
		mock.runLocked(func() { require.Empty(t, mock.importedDigests) })
		require.Contains(t, stdout, "revokes the secret and has an error")
	}
}
