//go:build integration

package tests

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The writes in progress, and the memtables, each exceed the reserve.
func TestUnpacedFloodStopsBeforeTheDisksAreFull(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const writerCount, documentBytes = 96, 1 << 20
	c := startCluster(t, devcluster.Options{ShardCount: 3, ConfigOverrides: map[string]any{
		"store.minimum_free_space": "48MiB", "raft.retained_log_size": "4MiB", "raft.segment_size": "4MiB",
	}})
	c.extendTimeout(longTestTimeout)
	for _, name := range c.listGateways() {
		c.mountSmallDisk(name, "256m")
		c.waitUntilHealthy()
	}
	kept, revoked := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
	service, document := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")), generateDocument(documentBytes)
	var createdCount atomic.Int64
	var isLow atomic.Bool
	var writers errgroup.Group
	for range writerCount {
		writers.Go(func() error {
			for c.ctx.Err() == nil && !isLow.Load() {
				_, err := service.CreateAccount(c.ctx, &tessalyv1.CreateAccountRequest{Name: fmt.Sprintf("apps/%x", rand.Text()[:12]), Document: document})
				if err == nil {
					createdCount.Add(1)
				} else if strings.Contains(err.Error(), "accepts only revocations") {
					isLow.Store(true)
				} else {
					time.Sleep(pollInterval)
				}
			}
			return c.ctx.Err()
		})
	}
	require.NoError(t, writers.Wait())
	require.Greater(t, createdCount.Load(), int64(48))

	// An orderly stop flushes the memtables.
	for _, name := range c.listGateways() {
		require.NoError(t, c.StopNodes(name))
		require.NotContains(t, c.readLog(name), "no space left on device")
		c.startNodes(name)
	}
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	c.requireValid(kept.Token)
}
