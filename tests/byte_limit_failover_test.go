package tests

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestElectionRefillsNoBytesThatOneOfManyShardsUsed(t *testing.T) {
	const account, documentBytes, writesPerMinute, shardCount = "bulk/limited", 4 << 10, 60, 12
	c := startCluster(t, devcluster.Options{ShardCount: shardCount})
	c.commitWrite(client.CreateAccount{Name: account})
	c.pinLeader(account, "b1")
	writer := c.openWriter("bulk/", client.IssueToken{WriteBytesPerMinute: documentBytes * writesPerMinute})
	writeUntilRefused := func() (count float64) {
		for ; ; count++ {
			if _, err := writer.Write(c.ctx, client.UpdateAccount{Name: account, Document: new(generateDocument(documentBytes))}); err != nil {
				require.ErrorContains(t, err, "write_bytes_per_minute")
				return count
			}
		}
	}
	start := time.Now()
	count := writeUntilRefused()
	time.Sleep(debtReportDelay)
	require.NoError(t, c.KillNodes("b1"))
	leader := c.waitForLeader(account, "a1", "c1")
	count += writeUntilRefused()
	elapsed := time.Since(start)
	var leaders []string
	c.waitUntil(func() error {
		leaders = c.GetLeaders(c.ctx)
		return expectTrue(!slices.Contains(leaders, ""), "leaders=%q", leaders)
	})
	// The new leader enforces the part of the limit of all of its shards.
	ledShards := slices.DeleteFunc(leaders, func(name string) bool { return name != leader })
	require.LessOrEqual(t, count, 1+writesPerMinute*(float64(len(ledShards))/shardCount+elapsed.Minutes()))
}
