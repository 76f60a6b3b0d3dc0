package tests

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The first attempt goes to a gateway that cannot reach one shard's leader.
func TestRepeatedPrefixRevocationCoversTokensBeforeItsCommitTime(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{GatewaysPerZone: 1}))
	names := c.createAccountOnEveryShard()
	c.pinLeader(names[0], "c1")
	c.pinLeader(names[1], "a1")
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))
	revocation := &tessalyv1.RevokePrefixRequest{Prefix: "app/", RequestId: "revoke"}
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")).RevokePrefix(ctx, revocation)
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(err))

	secrets := c.issueTokenOnEach(names)
	_, err = c.operator.Write(c.ctx, client.RevokePrefix{Prefix: revocation.Prefix}, client.WithRequestID(revocation.RequestId))
	require.NoError(t, err)
	require.NoError(t, c.Heal())
	for _, secret := range secrets {
		c.requireInvalid(secret, client.InvalidRevoked)
	}
}

func TestPrefixRevocationCoversExactlyTheTokensBeforeItsCommitTime(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	names := c.createAccountOnEveryShard()
	issued := make([]client.WriteResult, 60)
	var revocation client.WriteResult
	var writes errgroup.Group
	for index := range issued {
		writes.Go(func() (err error) {
			issued[index], err = c.operator.Write(c.ctx, client.IssueToken{Account: names[index%len(names)]})
			return err
		})
		if time.Sleep(300 * time.Microsecond); index == len(issued)/3 {
			writes.Go(func() (err error) {
				revocation, err = c.operator.Write(c.ctx, client.RevokePrefix{Prefix: "app/"})
				return err
			})
		}
	}
	require.NoError(t, writes.Wait())
	c.assertRevokedThrough(t, revocation.CommitTime, issued)
}

func (c *testCluster) assertRevokedThrough(t assert.TestingT, commitTime time.Time, issued []client.WriteResult) {
	for _, result := range issued {
		assert.Equal(t, result.CommitTime.After(commitTime), c.checkUntilAnswered(c.operator, result.Token).Valid,
			"the token has commit_time=%s, and the revocation %s", result.CommitTime, commitTime)
	}
}

// The revocation reaches one shard 150 ms before the other, and tokens are issued on the first throughout.
func TestPrefixRevocationIsExactAcrossASlowLink(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2}))
	names, revoker := c.createAccountOnEveryShard(), c.openGatewayClient("a1")
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	require.NoError(t, c.SetNetworkDelay("c1", 150*time.Millisecond))
	var revocation client.WriteResult
	finished := make(chan error, 1)
	go func() {
		var err error
		revocation, err = revoker.Write(c.ctx, client.RevokePrefix{Prefix: "app/"})
		finished <- err
	}()
	var issued []client.WriteResult
	for len(finished) == 0 {
		result, err := revoker.Write(c.ctx, client.IssueToken{Account: names[0]})
		require.NoError(t, err)
		issued = append(issued, result)
	}
	require.NoError(t, errors.Join(<-finished, c.SetNetworkDelay("c1", 0)))
	c.assertRevokedThrough(t, revocation.CommitTime, issued)
}

// The first call reaches one shard, which issues again once its pause has ended.
func TestRepeatOfAnInterruptedPrefixRevocationCoversTheTokensBetweenItsCalls(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	names, revocation := c.createAccountOnEveryShard(), client.RevokePrefix{Prefix: "app/"}
	earlier := c.issueTokenOnEach(names)
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))
	request := &tessalyv1.RevokePrefixRequest{Prefix: revocation.Prefix}
	request.RequestId = requestid.Generate(&tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokePrefix{RevokePrefix: request}})
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1"))
	var interrupted errgroup.Group
	interrupted.Go(func() error {
		_, err := service.RevokePrefix(c.ctx, request)
		return err
	})
	revoker := c.openGatewayClient("b1")
	c.waitUntil(func() error {
		return expectTrue(!c.checkUntilAnswered(revoker, earlier[0]).Valid, "the first shard has not committed its part")
	})
	// The link would otherwise deliver the other part when it heals.
	require.NoError(t, c.KillNodes("gateway-a1"))
	require.Equal(t, client.ReasonUnavailable, client.ReasonOf(interrupted.Wait()))

	issueOnEach := func() []client.WriteResult {
		return []client.WriteResult{c.commitWrite(client.IssueToken{Account: names[0]}), c.commitWrite(client.IssueToken{Account: names[1]})}
	}
	between := issueOnEach()
	acknowledged, err := c.writeWithRequestID(revoker, request.RequestId, revocation)
	require.NoError(t, err)
	replacements := issueOnEach()
	replayed, err := c.writeWithRequestID(c.openGatewayClient("c1"), request.RequestId, revocation)
	require.NoError(t, err)
	assert.Equal(t, acknowledged, replayed)
	c.assertRevokedThrough(t, acknowledged.CommitTime, slices.Concat(between, replacements))
	for shard := range names {
		assert.Equal(t, client.InvalidRevoked, c.checkUntilAnswered(revoker, between[shard].Token).Reason, "shard=%d", shard)
		assert.True(t, c.checkUntilAnswered(revoker, replacements[shard].Token).Valid, "shard=%d", shard)
	}
}

// Each gateway leads one shard, so simultaneous calls split an attempt.
func TestConcurrentCallsOfAPrefixRevocationAgreeAndSpareTheirReplacements(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2}))
	names := c.createAccountOnEveryShard()
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	revokers := []*client.Client{c.openGatewayClient("a1"), c.openGatewayClient("c1")}
	for round := range 10 {
		earlier := c.issueTokenOnEach(names)
		var results, replacements [2]client.WriteResult
		var calls errgroup.Group
		for index, revoker := range revokers {
			calls.Go(func() (err error) {
				results[index], err = revoker.Write(c.ctx, client.RevokePrefix{Prefix: "app/"}, client.WithRequestID(fmt.Sprint(round)))
				if err == nil {
					replacements[index], err = revoker.Write(c.ctx, client.IssueToken{Account: names[index]})
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
		require.Equal(t, results[0], results[1])
		for index := range names {
			require.False(t, c.checkUntilAnswered(c.operator, earlier[index]).Valid)
			require.True(t, c.checkUntilAnswered(c.operator, replacements[index].Token).Valid)
		}
	}
}
