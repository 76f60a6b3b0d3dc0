package tests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// clockStep exceeds every token's lifetime and the expiry watermark's lag.
const clockStep = 365 * 24 * time.Hour

// requireCurrentCommitTimes writes to every shard through the named gateway.
func (c *testCluster) requireCurrentCommitTimes(gateway string) {
	c.t.Helper()
	registryClient := c.openGatewayClient(gateway)
	for index, shards := 0, map[uint32]bool{}; len(shards) < c.Manifest().ShardCount; index++ {
		name := fmt.Sprintf("clock/%d/%d", time.Now().UnixNano(), index)
		result, err := registryClient.Write(c.ctx, client.CreateAccount{Name: name})
		require.NoError(c.t, err)
		require.WithinDuration(c.t, time.Now(), result.CommitTime, testTimeout, "shard=%d", c.GetShard(name))
		shards[c.GetShard(name)] = true
	}
}

func TestClockStepMovesNeitherCommitTimeNorExpiry(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		nodesPerZone    int
		stepped, killed []string
	}{
		"one node":              {2, []string{"a1"}, nil},
		"a zone":                {2, []string{"a1", "a2"}, nil},
		"while another is down": {1, []string{"a1"}, []string{"c1"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{NodesPerZone: scenario.nodesPerZone, ShardCount: 6})
			c.commitWrite(client.CreateAccount{Name: ledgerAccount})
			expired := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 3 * time.Second})
			valid := c.commitWrite(client.IssueToken{Account: ledgerAccount})
			load := c.startSteadyLoad()
			steppedClient := c.openGatewayClient("a1")
			c.waitUntil(func() error {
				if c.checkUntilAnswered(steppedClient, expired.Token).Valid {
					return fmt.Errorf("token_id=%s is valid, expected it to expire", expired.TokenID)
				}
				return nil
			})
			require.NoError(t, c.KillNodes(scenario.killed...))
			for _, offset := range []time.Duration{clockStep, -clockStep} {
				c.leadLoadedShards(load, "a1")
				for _, name := range scenario.stepped {
					require.NoError(t, c.SetClockOffset(c.ctx, name, offset))
				}
				c.waitForProblem("a1", "the wall clock differs")
				require.InDelta(t, offset.Seconds(), c.readMetric("a1", "tessaly_clock_offset_seconds"), testTimeout.Seconds())
				c.leadLoadedShards(load, "a1")
				c.requireCurrentCommitTimes("a1")
				require.True(t, c.checkUntilAnswered(steppedClient, valid.Token).Valid)
				require.Equal(t, client.InvalidExpired, c.checkUntilAnswered(steppedClient, expired.Token).Reason)
				for _, name := range scenario.stepped {
					require.NoError(t, c.SetClockOffset(c.ctx, name, 0))
				}
			}
			load.finish("a1")
		})
	}
}

// Each request follows the step at once, so that it usually precedes the next probes.
func TestTokenThatExpiresWithinAStepOfAllClocksIsNotAccepted(t *testing.T) {
	t.Parallel()
	for name, isAccepted := range map[string]func(*testCluster, *grpc.ClientConn, client.WriteResult) bool{
		"check": func(c *testCluster, connection *grpc.ClientConn, issued client.WriteResult) bool {
			response, _ := sendCheck(c.ctx, connection, issued.Token)
			return response.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID
		},
		"read": func(c *testCluster, connection *grpc.ClientConn, issued client.WriteResult) bool {
			record, _ := tessalyv1.NewRegistryServiceClient(connection).GetToken(c.ctx, &tessalyv1.GetTokenRequest{TokenId: issued.TokenID})
			return record.GetState() == tessalyv1.RecordState_RECORD_STATE_ACTIVE
		},
		"rotation": func(c *testCluster, connection *grpc.ClientConn, issued client.WriteResult) bool {
			_, err := tessalyv1.NewRegistryServiceClient(connection).RotateToken(c.ctx, &tessalyv1.RotateTokenRequest{TokenId: issued.TokenID, Ttl: durationpb.New(day)})
			return err == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{ShardCount: 1})
			c.commitWrite(client.CreateAccount{Name: ledgerAccount})
			issuance, connection := client.IssueToken{Account: ledgerAccount, TTL: 30 * time.Minute}, c.dialGateway("a1")
			issued := c.commitWrite(issuance)
			c.waitUntil(func() error {
				return expectTrue(isAccepted(c, connection, c.commitWrite(issuance)), "a token is not accepted before the step")
			})
			// The clocks step one after another, so the others may outvote a node's first step. They cannot outvote both.
			for _, offset := range []time.Duration{time.Hour, 2 * time.Hour} {
				for _, name := range c.listGateways() {
					require.NoError(t, c.SetClockOffset(c.ctx, name, offset))
				}
			}
			require.False(t, isAccepted(c, connection, issued), "a token is accepted after its expiry")
		})
	}
}

// leadLoadedShards makes the named store lead each shard of the load of which it has a replica.
func (c *testCluster) leadLoadedShards(load *steadyLoad, name string) {
	status, err := c.GetNodeStatus(c.ctx, name)
	require.NoError(c.t, err)
	for _, replica := range status.GetStore().GetReplicas() {
		for _, history := range load.histories {
			if replica.GetGroup() == c.GetShard(history.account)+1 {
				c.pinLeader(history.account, name)
			}
		}
	}
	load.waitForProgress()
}

// Slow links make the other zones' clocks look late, which must not keep a token valid. The delay ends just
// before the expiry, so that the check's grant arrives with the last late clock readings.
func TestSlowLinksDoNotPostponeExpiry(t *testing.T) {
	const linkDelay, tokenCount = 350 * time.Millisecond, 2
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.pinLeader(ledgerAccount, "a1")
	writer, checker := c.openGatewayClient("a1"), c.openGatewayClient("c1")
	for range tokenCount {
		secret, tokenID := token.Generate(token.SlotOf(ledgerAccount), token.ExpiryAt(time.Now().Add(4*time.Second)))
		_, err := writer.Write(c.ctx, client.IssueToken{Account: ledgerAccount, TokenID: tokenID.String()})
		if client.ReasonOf(err) != client.ReasonInvalidArgument { // A slow machine can outlast the token.
			require.NoError(t, err)
		}
		require.NoError(t, c.SetNetworkDelay("zone-c", linkDelay))
		time.Sleep(time.Until(tokenID.Expiry().Time().Add(-clock.MaxSkew)))
		require.NoError(t, c.SetNetworkDelay("zone-c", 0))
		time.Sleep(time.Until(tokenID.Expiry().Time().Add(clock.MaxSkew)))
		require.False(t, c.checkUntilAnswered(checker, secret).Valid)
	}
}
