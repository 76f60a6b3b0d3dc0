package cli

import (
	"bytes"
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
