package tests

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The gateway's delay keeps writes in transit whose admin token it checked before the restore removed that.
func TestNoWriteCommitsAfterTheRestoreThatRemovesItsAdminTokenHasFinished(t *testing.T) {
	const writerCount, maxWriteInterval = 32, 500 * time.Millisecond
	c := startIdleRestoreCluster(t, avoidElections(devcluster.Options{ShardCount: 1, GatewaysPerZone: 1}))
	scopes := []string{"tessaly:write:" + ledgerAccount}
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	target := c.commitWrite(client.CreateAccount{Name: "admins/writer", Scopes: scopes})
	admin := c.commitWrite(client.IssueToken{Account: "admins/writer", Scopes: scopes})
	c.waitForArchive(admin.CommitTime)
	require.NoError(t, c.SetNetworkDelay("gateway-a1", 100*time.Millisecond))
	service, ctx := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")), metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token)

	var writers sync.WaitGroup
	var commitCount atomic.Int64
	lastCommitTimes, stop := make([]time.Time, writerCount), make(chan struct{})
	stopWriters := sync.OnceFunc(func() {
		close(stop)
		writers.Wait()
	})
	defer stopWriters()
	for index := range writerCount {
		writers.Go(func() {
			for {
				select {
				case <-stop:
					return
				case <-time.After(rand.N(maxWriteInterval)):
				}
				if result, err := service.IssueToken(ctx, &tessalyv1.IssueTokenRequest{Account: ledgerAccount}); err == nil {
					lastCommitTimes[index] = result.GetCommitTime().AsTime()
					commitCount.Add(1)
				}
			}
		})
	}
	c.waitUntil(func() error {
		return expectTrue(commitCount.Load() >= writerCount, "commit_count=%d, expected at least %d", commitCount.Load(), writerCount)
	})
	job := c.restorePrefix("admins/", target.CommitTime)
	stopWriters()
	require.Equal(t, restoreCounts{TokensRemoved: 1}, job.restoreCounts)
	for _, commitTime := range lastCommitTimes {
		require.Less(t, commitTime, job.CloseTime)
	}
}
