package tests

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// Each page reads at least one document of every shard, so an export's cost follows its number of pages.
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
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.GreaterOrEqual(t, len(page.GetAccounts())*documentBytes, registry.MaxPageBytes/2, "bytes of documents in the first page")
	})
}
