package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestElectionRefillsNoBytesThatOneOfManyShardsUsed(t *testing.T) {
	const account, documentBytes, writesPerMinute = "bulk/limited", 4 << 10, 60
	c := startCluster(t, devcluster.Options{ShardCount: 12})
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
	writeUntilRefused()
	start := time.Now()
	time.Sleep(debtReportDelay)
	require.NoError(t, c.KillNodes("b1"))
	c.waitForLeader(account, "a1", "c1")
	count := writeUntilRefused()
	require.LessOrEqual(t, count, 1+writesPerMinute*time.Since(start).Minutes())
}
