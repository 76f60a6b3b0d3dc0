package tests

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// reuseRequestIDs uses request IDs on shard 0, calls startFault, and then reuses them on shard 1 while endFault runs. It returns
// the first reason other than UNAVAILABLE of each reuse.
func (c *testCluster) reuseRequestIDs(gateway string, startFault, endFault func() error) []client.ErrorReason {
	names, service := c.createAccountOnEveryShard(), tessalyv1.NewRegistryServiceClient(c.dialGateway(gateway))
	revokeTokens := func(account string, index int) error {
		for ; ; time.Sleep(5 * time.Millisecond) {
			_, err := service.RevokeAccountTokens(c.ctx, &tessalyv1.RevokeAccountTokensRequest{Account: account, RequestId: fmt.Sprint("used-", index)})
			if client.ReasonOf(err) != client.ReasonUnavailable || c.ctx.Err() != nil {
				return err
			}
		}
	}
	reasons := make([]client.ErrorReason, 8)
	for index := range reasons {
		require.NoError(c.t, revokeTokens(names[0], index))
	}
	require.NoError(c.t, startFault())
	var writes sync.WaitGroup
	for index := range reasons {
		writes.Go(func() { reasons[index] = client.ReasonOf(revokeTokens(names[1], index)) })
		// The stores seem silent to the later requests.
		time.Sleep(60 * time.Millisecond)
	}
	err := endFault()
	writes.Wait()
	require.NoError(c.t, err)
	return reasons
}

func TestRequestIDIsNotReusedThroughAGatewayThatReachesNoStore(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	for _, reason := range c.reuseRequestIDs("gateway-a1", func() error { return c.Isolate("gateway-a1") }, c.Heal) {
		require.Equal(t, client.ReasonRequestIDReused, reason)
	}
}

// The restart discards the reservations, and a store answers for a replica that has not applied its log yet.
func TestRequestIDIsNotReusedJustAfterEveryStoreRestarts(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	reasons := c.reuseRequestIDs("a1", func() error { return c.KillNodes("a1", "b1", "c1") }, func() error {
		return errors.Join(c.StartNode("a1"), c.StartNode("b1"), c.StartNode("c1"))
	})
	knownbug.AllowFailure(t, func(t assert.TestingT) {
		for _, reason := range reasons {
			assert.Equal(t, client.ReasonRequestIDReused, reason)
		}
	})
}
