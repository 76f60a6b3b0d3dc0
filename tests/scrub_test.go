package tests

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestStoreFindsADamagedDocumentThatNothingReads(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	document := generateDocument(256 << 10)
	c.commitWrite(client.CreateAccount{Name: ledgerAccount, Document: document})
	_, err := c.openGatewayClient("c1").GetAccount(c.ctx, ledgerAccount)
	require.NoError(t, err)
	require.NoError(t, c.StopNodes("c1"))
	paths, err := filepath.Glob(filepath.Join(c.getNode("c1").DataDirectory, "state", "*.blob"))
	require.NoError(t, err)
	require.NotEmpty(t, paths, "the stop flushes the document")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 0xff
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	c.startNodes("c1")
	require.Contains(t, c.waitForExit("c1"), "state database is corrupt")
	require.NoError(t, c.WipeData("c1"))
	c.startNodes("c1")
	account, err := c.operator.GetAccount(c.ctx, ledgerAccount)
	require.NoError(t, err)
	require.Equal(t, document, account.Document)
}
