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

const lowDiskDocumentBytes, originalDocumentBytes = 256 << 10, 4 << 10

// lowDiskCluster has small disks, and accounts with the lowest names of the range whose documents exceed the reserve.
type lowDiskCluster struct {
	*restoreCluster
	limiter      *rate.Limiter
	emptiedCount int
}

func formatLowDiskName(kind string, index int) string { return fmt.Sprintf("app/%s/%04d", kind, index) }

func startLowDiskCluster(t *testing.T, emptiedCount int) *lowDiskCluster {
	c := &lowDiskCluster{emptiedCount: emptiedCount, limiter: rate.NewLimiter(16<<20, lowDiskDocumentBytes)}
	c.restoreCluster = startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2, ConfigOverrides: map[string]any{
		"store.minimum_free_space": "96MiB", "store.memtable_size": "4MiB", "store.flush_interval": "1s",
		"raft.retained_log_size": "4MiB", "raft.segment_size": "2MiB",
	}})
	c.extendTimeout(longTestTimeout)
	for _, name := range c.listGateways() {
		c.mountSmallDisk(name, "272m")
		c.waitUntilHealthy()
	}
	for index := range c.emptiedCount {
		require.NoError(t, c.limiter.WaitN(c.ctx, lowDiskDocumentBytes))
		c.commitWrite(client.CreateAccount{Name: formatLowDiskName("a", index), Document: generateDocument(lowDiskDocumentBytes)})
	}
	return c
}

// damageAndRestore empties those documents, fills the disks with the operations of build, and restores the range.
func (c *lowDiskCluster) damageAndRestore(target time.Time, build func(index int, document []byte) client.Operation) {
	c.writeInBulk(c.emptiedCount, func(index int) client.Operation {
		return client.UpdateAccount{Name: formatLowDiskName("a", index), Document: new([]byte("emptied"))}
	})
	// A low disk frees the space of the overwritten documents, so only a lasting refusal ends the flood.
	for index, acceptTime := 0, time.Now(); time.Since(acceptTime) < 5*time.Second; {
		require.NoError(c.t, c.limiter.WaitN(c.ctx, lowDiskDocumentBytes))
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		if _, err := c.operator.Write(ctx, build(index, generateDocument(lowDiskDocumentBytes))); err == nil {
			index, acceptTime = index+1, time.Now()
		}
		cancel()
	}

	c.restorePrefix("app/", target)
	c.requireDocumentSize(formatLowDiskName("a", c.emptiedCount-1), lowDiskDocumentBytes)
	c.waitUntil(func() error {
		_, err := c.operator.Write(c.ctx, client.IssueToken{Account: formatLowDiskName("a", 0)})
		return err
	})
}

func (c *lowDiskCluster) requireDocumentSize(name string, expectedBytes int) {
	account, err := c.operator.GetAccount(c.ctx, name)
	require.NoError(c.t, err)
	require.Len(c.t, account.Document, expectedBytes)
}

// The space is taken by later names: by new accounts, and by enlarged documents of old ones.
func TestRestoreOnALowDiskFreesSpaceBeforeItNeedsIt(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const enlargedCount = 240
	c := startLowDiskCluster(t, 320)
	target := c.writeInBulk(enlargedCount, func(index int) client.Operation {
		return client.CreateAccount{Name: formatLowDiskName("m", index), Document: generateDocument(originalDocumentBytes)}
	})
	c.damageAndRestore(target, func(index int, document []byte) client.Operation {
		if index < enlargedCount {
			return client.UpdateAccount{Name: formatLowDiskName("m", index), Document: &document}
		}
		return client.CreateAccount{Name: "app/z/" + strings.ToLower(rand.Text()), Document: document}
	})
	require.Len(t, c.listAccountNames("app/"), c.emptiedCount+enlargedCount)
	c.requireDocumentSize(formatLowDiskName("m", 0), originalDocumentBytes)
}

// The space is taken by the tokens of the last account, whose own document must grow like those before it.
func TestRestoreOnALowDiskShrinksTheTokensOfAGrowingAccount(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startLowDiskCluster(t, 460)
	var target time.Time
	tokenIDs := make([]string, 1000)
	for index := range tokenIDs {
		result := c.commitWrite(client.IssueToken{Account: formatLowDiskName("a", c.emptiedCount-1), Document: generateDocument(originalDocumentBytes)})
		tokenIDs[index], target = result.TokenID, result.CommitTime
	}
	c.damageAndRestore(target, func(index int, document []byte) client.Operation {
		return client.UpdateToken{TokenID: tokenIDs[index], Document: document}
	})
	record, err := c.operator.GetToken(c.ctx, tokenIDs[0])
	require.NoError(t, err)
	require.Len(t, record.Document, originalDocumentBytes)
}
