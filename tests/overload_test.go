package tests

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// maxResidentBytes bounds an overloaded node's memory, and leaves room for the race detector's shadow memory.
const maxResidentBytes = 4 << 30

// The callers keep several seconds of work outstanding at a node with one CPU, whatever that CPU's speed.
func TestOverloadRefusesWritesButNoRevocation(t *testing.T) {
	t.Run("barrier", func(t *testing.T) { overloadWithWrites(t, devcluster.Options{}) })
	t.Run("lease", func(t *testing.T) { overloadWithWrites(t, devcluster.Options{EnableLeases: true}) })
}

func overloadWithWrites(t *testing.T, options devcluster.Options) {
	const callerCount, revocationCount, minRefusalCount = 3000, 10, 1000
	options.Environment = []string{"GOMAXPROCS=1"}
	c := startCluster(t, options)
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	var tokens []client.WriteResult
	for range revocationCount {
		tokens = append(tokens, c.commitWrite(client.IssueToken{Account: ledgerAccount}))
	}
	ctx, stopCallers := context.WithCancel(c.ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stopCallers()
	var refusalCount atomic.Int64
	request := &tessalyv1.IssueTokenRequest{Account: ledgerAccount}
	for range 1000 {
		request.Document = append(request.Document, rand.Text()...)
	}
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	for range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				switch _, err := service.IssueToken(ctx, request); {
				case err == nil || ctx.Err() != nil:
				case client.ReasonOf(err) == client.ReasonOverloaded:
					refusalCount.Add(1)
					time.Sleep(time.Second)
				case client.ReasonOf(err) != client.ReasonUnavailable:
					t.Errorf("a write failed with an error that is not retryable: %v", err)
				}
			}
		})
	}
	c.waitUntil(func() error {
		if count := refusalCount.Load(); count < minRefusalCount {
			return fmt.Errorf("refusal_count=%d, expected %d", count, minRefusalCount)
		}
		return nil
	})

	revoker := c.openGatewayClient("a1")
	for _, token := range tokens {
		_, err := revoker.Write(c.ctx, client.RevokeToken{TokenID: token.TokenID})
		require.NoError(t, err)
		require.Equal(t, reasonRevoked, c.checkUntilAnswered(revoker, token.Token).Reason)
	}
	require.Positive(t, c.readMetric("a1", "tessaly_gateway_refused_requests_total"))
	_, metrics := c.getHTTP("a1", "/metrics")
	require.Contains(t, metrics, `tessaly_gateway_refused_requests_total{class="revocations"} 0`+"\n")
	status, err := callUntilAnswered(c, func() (*tessalyv1.NodeStatus, error) { return c.GetNodeStatus(c.ctx, "a1") })
	require.NoError(t, err)
	require.Less(t, status.GetProcess().GetResidentBytes(), uint64(maxResidentBytes))

	stopCallers()
	callers.Wait()
	c.waitUntilHealthy()
	c.waitForLeases()
	c.commitWrite(client.IssueToken{Account: ledgerAccount})
}

func TestLargeBatchCommitsInPartsAndOnlyOnce(t *testing.T) {
	const operationCount, partSize = 3000, 256
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	operations := []client.Operation{client.CreateAccount{Name: ledgerAccount}}
	for index := 1; index < operationCount; index++ {
		operations = append(operations, client.UpdateAccount{Name: ledgerAccount, Document: new(fmt.Append(nil, index))})
	}
	results, err := c.operator.WriteBatch(c.ctx, operations, client.WithRequestID("large"))
	require.NoError(t, err)
	for index := partSize; index < operationCount; index += partSize {
		require.Greater(t, results[index].Revision, results[index-1].Revision)
	}
	repeated, err := c.operator.WriteBatch(c.ctx, operations, client.WithRequestID("large"))
	require.NoError(t, err)
	require.Equal(t, results, repeated)

	// The earlier request with this ID had one part, and the later parts must be rejected all the same.
	_, err = c.operator.Write(c.ctx, client.IssueToken{Account: ledgerAccount}, client.WithRequestID("small"))
	require.NoError(t, err)
	// A client that fails over could abandon a slow attempt, and would then report an unknown outcome.
	rejected, _ := c.openGatewayClient("a1").WriteBatch(c.ctx, operations[:2*partSize], client.WithRequestID("small"))
	for _, result := range rejected {
		require.Equal(t, client.ReasonRequestIDReused, client.ReasonOf(result.Err))
	}
	account, err := c.operator.GetAccount(c.ctx, ledgerAccount)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(operationCount-1), string(account.Document))
}
