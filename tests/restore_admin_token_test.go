package tests

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// issueWriterAdminToken returns an archived admin token for ledgerAccount, which a restore of admins/ to targetTime removes.
func (c *restoreCluster) issueWriterAdminToken() (targetTime time.Time, adminToken string) {
	scopes := []string{"tessaly:write:" + ledgerAccount}
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	target := c.commitWrite(client.CreateAccount{Name: "admins/writer", Scopes: scopes})
	admin := c.commitWrite(client.IssueToken{Account: "admins/writer", Scopes: scopes})
	c.waitForArchive(admin.CommitTime)
	return target.CommitTime, admin.Token
}

// startAdminTokenWriters writes through gateway-a1 until stopWriters, which returns the latest commit time. The gateway's
// delay keeps writes in transit whose adminToken it has already checked.
func (c *restoreCluster) startAdminTokenWriters(adminToken string) (stopWriters func() time.Time) {
	const writerCount, maxWriteInterval = 32, 500 * time.Millisecond
	require.NoError(c.t, c.SetNetworkDelay("gateway-a1", 100*time.Millisecond))
	service, ctx := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")), metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+adminToken)

	var writers sync.WaitGroup
	var commitCount atomic.Int64
	lastCommitTimes, stop := make([]time.Time, writerCount), make(chan struct{})
	stopWriters = sync.OnceValue(func() time.Time {
		close(stop)
		writers.Wait()
		return slices.MaxFunc(lastCommitTimes, time.Time.Compare)
	})
	c.t.Cleanup(func() { stopWriters() })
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
	return stopWriters
}

func TestNoWriteCommitsAfterTheRestoreThatRemovesItsAdminTokenHasFinished(t *testing.T) {
	c := startIdleRestoreCluster(t, avoidElections(devcluster.Options{ShardCount: 1, GatewaysPerZone: 1}))
	targetTime, adminToken := c.issueWriterAdminToken()
	stopWriters := c.startAdminTokenWriters(adminToken)
	job := c.restorePrefix("admins/", targetTime)
	require.Equal(t, restoreCounts{TokensRemoved: 1}, job.restoreCounts)
	require.Less(t, stopWriters(), job.CloseTime)
}

// The disagreement prolongs the authorization deadlines, and the cut withholds the gateway's writes until the job has finished.
// A missing fence shows only if the cut falls between the check of a write's admin token and the delivery of that write.
func TestNoWriteCommitsAfterTheRestoreOfItsAdminTokenWhileTheClocksDisagree(t *testing.T) {
	t.Parallel()
	t.Run("same shard", func(t *testing.T) { requireNoWriteAfterRestoreWithClockSpan(t, 1) })
	t.Run("different stores", func(t *testing.T) { requireNoWriteAfterRestoreWithClockSpan(t, findSeparatingShardCount()) })
}

// findSeparatingShardCount returns the lowest shard count with which ledgerAccount and its admin token are on different shards.
func findSeparatingShardCount() uint32 {
	shardCount := uint32(2)
	for token.SlotOf(ledgerAccount).Shard(shardCount) == token.SlotOf("admins/writer").Shard(shardCount) {
		shardCount++
	}
	return shardCount
}

func requireNoWriteAfterRestoreWithClockSpan(t *testing.T, shardCount uint32) {
	c := startIdleRestoreCluster(t, avoidElections(devcluster.Options{ShardCount: int(shardCount), GatewaysPerZone: 1}))
	targetTime, adminToken := c.issueWriterAdminToken()
	if shardCount > 1 {
		c.pinLeader("admins/writer", "b1")
	}
	c.pinLeader(ledgerAccount, "c1")
	c.stepClocksOfTwoZones(30 * time.Second)
	c.waitForProblem("gateway-a1", "do not establish the time")
	stopWriters := c.startAdminTokenWriters(adminToken)
	require.NoError(t, c.CutOneWay("gateway-a1", "c1"))
	// The gateway sends further writes during this time. The pause keeps it from cancelling them.
	time.Sleep(300 * time.Millisecond)
	require.NoError(t, c.PauseNode("gateway-a1"))
	job := c.restorePrefix("admins/", targetTime)
	require.Equal(t, restoreCounts{TokensRemoved: 1}, job.restoreCounts)
	require.NoError(t, c.Heal())
	// The leader evaluates the withheld writes during this time.
	time.Sleep(time.Second)
	require.NoError(t, c.ResumeNode("gateway-a1"))
	stopWriters()

	lateTokenCount := 0
	for issued, err := range c.operator.ListTokens(c.ctx, ledgerAccount) {
		require.NoError(t, err)
		if issued.CreateTime.After(job.CloseTime) {
			lateTokenCount++
		}
	}
	require.Zero(t, lateTokenCount, "tokens were issued after the job's close_time")
}
