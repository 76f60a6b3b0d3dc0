//go:build integration

package tests

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// takeFreeSpace extends a file on the node's small disk until that has no free byte.
func (c *testCluster) takeFreeSpace(name string) {
	filler, err := os.OpenFile(filepath.Join(c.getNode(name).DataDirectory, "filler"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	require.ErrorIs(c.t, err, syscall.ENOSPC)
	require.NoError(c.t, filler.Close())
}

func (c *testCluster) growSmallDisk(name string) {
	require.NoError(c.t, unix.Mount("tmpfs", c.getNode(name).DataDirectory, "tmpfs", unix.MS_REMOUNT, "size=1g"))
}

func startFullDiskCluster(t *testing.T, smallDiskNames ...string) *testCluster {
	c := startCluster(t, devcluster.Options{ShardCount: 2, ConfigOverrides: map[string]any{
		"store.minimum_free_space": "64MiB", "store.memtable_size": "4MiB", "store.flush_interval": "1s",
		"raft.retained_log_size": "1MiB", "raft.segment_size": "256KiB",
	}})
	for _, name := range smallDiskNames {
		c.mountSmallDisk(name, "96m")
		c.waitUntilHealthy()
	}
	return c
}

// The majority has space, so no leader refuses a write.
func TestStoreWithASmallerDiskFallsBehindAndCatchesUp(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const documentBytes = 1 << 20
	c := startFullDiskCluster(t, "a1")
	load := c.startSteadyLoad()
	for index := range 128 {
		c.commitWrite(client.CreateAccount{Name: fmt.Sprint("apps/large-", index), Document: generateDocument(documentBytes)})
	}
	c.waitForProblem("a1", "store.minimum_free_space")
	load.waitForProgress()

	c.growSmallDisk("a1")
	c.requireCompleteReplica("a1", load)
}

func TestDeletesFreeTheDiskOfAStoreThatHasFallenBehind(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const accountCount, documentBytes = 128, 1 << 20
	c := startFullDiskCluster(t, "a1")
	for index := range accountCount {
		c.commitWrite(client.CreateAccount{Name: fmt.Sprint("apps/large-", index), Document: generateDocument(documentBytes)})
	}
	c.waitForProblem("a1", "store.minimum_free_space")
	for index := range accountCount {
		c.commitWrite(client.DeleteAccount{Name: fmt.Sprint("apps/large-", index)})
	}
	// A compaction can give the store the space to catch up.
	knownbug.AllowFailure(t, func(t assert.TestingT) {
		assert.Eventually(t, func() bool {
			status, err := c.GetNodeStatus(c.ctx, "a1")
			return err == nil && len(status.GetProblems()) == 0
		}, 15*time.Second, 100*time.Millisecond)
	})
}

// Another program takes the space. Revocations use the log's preallocated segments first.
func TestStoresWithoutAFreeByteRefuseWritesAndResume(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startFullDiskCluster(t, "a1", "b1", "c1")
	kept, revoked := c.createAccountWithToken(ledgerAccount), c.commitWrite(client.IssueToken{Account: ledgerAccount})
	c.commitWrite(client.RevokeToken{TokenID: revoked.TokenID})
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	for isRefused := false; !isRefused; {
		require.NoError(t, c.ctx.Err())
		for _, name := range c.listGateways() {
			c.takeFreeSpace(name)
		}
		// The writes that are in progress when a log begins to wait can only time out.
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		_, err := service.RevokeToken(ctx, &tessalyv1.RevokeTokenRequest{TokenId: revoked.TokenID})
		cancel()
		isRefused = client.ReasonOf(err) == client.ReasonOverloaded && strings.Contains(err.Error(), "no disk space left")
	}

	for _, name := range c.listGateways() {
		c.growSmallDisk(name)
	}
	c.waitUntil(func() error {
		_, err := c.operator.Write(c.ctx, client.IssueToken{Account: ledgerAccount})
		return err
	})
	c.waitUntilHealthy()
	c.requireInvalid(revoked.Token, client.InvalidRevoked)
	c.requireValid(kept.Token)
}
