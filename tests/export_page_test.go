package tests

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// Each page lists the names of every shard, so an export's cost follows its number of pages.
func TestPageWithLargeDocumentsHasSeveralAccounts(t *testing.T) {
	const shardCount, accountCount, documentBytes = 12, 36, 200 << 10
	c := startCluster(t, devcluster.Options{ShardCount: shardCount})
	for index := range accountCount {
		document := make([]byte, documentBytes)
		_, _ = rand.Read(document) // It never fails.
		c.commitWrite(client.CreateAccount{Name: fmt.Sprintf("exported/%02d", index), Document: document})
	}
	service := tessalyv1.NewRegistryServiceClient(c.operator.Connection())
	var page *tessalyv1.ListAccountsResponse
	c.waitUntil(func() (err error) {
		page, err = service.ListAccounts(c.ctx, &tessalyv1.ListAccountsRequest{IncludeDocuments: true})
		return err
	})
	require.NotEmpty(t, page.GetAccounts())
	require.GreaterOrEqual(t, len(page.GetAccounts())*documentBytes, registry.MaxPageBytes/2, "bytes of documents in the first page")
}

func TestListingReturnsEveryDocumentOfMixedSizesOnce(t *testing.T) {
	const accountCount = 600
	c := startCluster(t, devcluster.Options{ShardCount: 24})
	var expected []client.Account
	for chunk := range accountCount / 20 {
		var operations []client.Operation
		for index := chunk * 20; index < (chunk+1)*20; index++ {
			size := index % 7 * 500
			if index%97 == 3 || index/10 == 30 {
				size = registry.MaxDocumentSize / (1 + 3*(index%2))
			}
			document := make([]byte, size)
			_, _ = rand.Read(document) // It never fails.
			expected = append(expected, client.Account{Name: fmt.Sprintf("exported/%03d", index), Document: document})
			operations = append(operations, client.CreateAccount{Name: expected[index].Name, Document: document})
		}
		_, err := c.operator.WriteBatch(c.ctx, operations)
		require.NoError(t, err)
	}
	for account, err := range c.operator.ListAccounts(c.ctx, client.KeyRange{}, client.IncludeDocuments()) {
		require.NoError(t, err)
		require.NotEmpty(t, expected, "account=%s", account.Name)
		require.Equal(t, expected[0].Name, account.Name)
		require.True(t, bytes.Equal(expected[0].Document, account.Document), "document of account=%s", account.Name)
		expected = expected[1:]
	}
	require.Zero(t, len(expected), "accounts that are not listed")
}
