package cli

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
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
