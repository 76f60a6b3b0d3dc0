//go:build integration

package tests

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The documents to bring back have the lowest names, and exceed the reserve. The space is taken by later names: by new accounts,
// and by enlarged documents of old ones.
func TestRestoreOnALowDiskFreesSpaceBeforeItNeedsIt(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const documentBytes, emptiedCount, enlargedCount, originalBytes = 256 << 10, 320, 240, 4 << 10
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2, ConfigOverrides: map[string]any{
		"store.minimum_free_space": "96MiB", "store.memtable_size": "4MiB", "store.flush_interval": "1s",
		"raft.retained_log_size": "4MiB", "raft.segment_size": "2MiB",
	}})
	c.extendTimeout(longTestTimeout)
	for _, name := range c.listGateways() {
		c.mountSmallDisk(name, "272m")
		c.waitUntilHealthy()
	}
	limiter := rate.NewLimiter(16<<20, documentBytes)
	formatName := func(kind string, index int) string { return fmt.Sprintf("app/%s/%04d", kind, index) }
	for index := range emptiedCount {
		require.NoError(t, limiter.WaitN(c.ctx, documentBytes))
		c.commitWrite(client.CreateAccount{Name: formatName("a", index), Document: generateDocument(documentBytes)})
	}
	target := c.writeInBulk(enlargedCount, func(index int) client.Operation {
		return client.CreateAccount{Name: formatName("m", index), Document: generateDocument(originalBytes)}
	})
	c.writeInBulk(emptiedCount, func(index int) client.Operation {
		return client.UpdateAccount{Name: formatName("a", index), Document: new([]byte("emptied"))}
	})
	// A low disk frees the space of the overwritten documents, so only a lasting refusal ends the flood.
	for index, acceptTime := 0, time.Now(); time.Since(acceptTime) < 5*time.Second; {
		require.NoError(t, limiter.WaitN(c.ctx, documentBytes))
		var operation client.Operation = client.CreateAccount{Name: "app/z/" + strings.ToLower(rand.Text()), Document: generateDocument(documentBytes)}
		if index < enlargedCount {
			operation = client.UpdateAccount{Name: formatName("m", index), Document: new(generateDocument(documentBytes))}
		}
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		if _, err := c.operator.Write(ctx, operation); err == nil {
			index, acceptTime = index+1, time.Now()
		}
		cancel()
	}

	c.restorePrefix("app/", target)
	require.Len(t, c.listAccountNames("app/"), emptiedCount+enlargedCount)
	for name, expectedBytes := range map[string]int{formatName("a", emptiedCount-1): documentBytes, formatName("m", 0): originalBytes} {
		account, err := c.operator.GetAccount(c.ctx, name)
		require.NoError(t, err)
		require.Len(t, account.Document, expectedBytes)
	}
	c.waitUntil(func() error {
		_, err := c.operator.Write(c.ctx, client.IssueToken{Account: formatName("a", 0)})
		return err
	})
}
