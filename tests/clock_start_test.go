package tests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// Two clocks that disagree do not say which one is right, unless one of the nodes remembers the third.
func TestStartWithWrongClockWhileAZoneIsDown(t *testing.T) {
	t.Parallel()
	const offset = 10 * time.Minute
	for name, scenario := range map[string]struct {
		offset                 time.Duration
		isThirdClockRemembered bool
	}{
		"slow, third clock remembered": {-offset, true},
		"fast, third clock remembered": {offset, true},
		"slow":                         {-offset, false},
		"fast":                         {offset, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{})
			c.commitWrite(client.CreateAccount{Name: ledgerAccount})
			expired := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 3 * time.Second})
			shortLived := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: offset - time.Minute})
			longLived := c.commitWrite(client.IssueToken{Account: ledgerAccount, TTL: 3 * offset})
			c.waitUntil(func() error {
				if c.checkUntilAnswered(c.openGatewayClient("b1"), expired.Token).Valid {
					return fmt.Errorf("token_id=%s is valid, expected it to expire", expired.TokenID)
				}
				return nil
			})
			require.NoError(t, c.KillNodes("c1"))
			c.reconfigureNode("a1", func(node *config.Node) { node.Testing.ClockOffsetSeconds = int64(scenario.offset.Seconds()) })
			if !scenario.isThirdClockRemembered {
				require.NoError(t, c.KillNodes("a1", "b1"))
				c.startNodes("a1", "b1")
			}

			for _, gateway := range []string{"a1", "b1"} {
				registryClient, connection := c.openGatewayClient(gateway), c.dialGateway(gateway)
				require.True(t, c.checkUntilAnswered(registryClient, longLived.Token).Valid)
				if scenario.isThirdClockRemembered {
					require.Equal(t, client.InvalidExpired, c.checkUntilAnswered(registryClient, expired.Token).Reason)
					require.True(t, c.checkUntilAnswered(registryClient, shortLived.Token).Valid)
					continue
				}
				undecided := expired
				if scenario.offset > 0 {
					undecided = shortLived
				}
				response, err := sendCheck(c.ctx, connection, undecided.Token)
				require.Error(t, err, "gateway=%s response=%v", gateway, response)
				record, err := tessalyv1.NewRegistryServiceClient(connection).GetToken(c.ctx, &tessalyv1.GetTokenRequest{TokenId: undecided.TokenID})
				require.Error(t, err, "gateway=%s record=%v", gateway, record)
			}
			c.waitForProblem("a1", "clock")

			revoked := c.commitWrite(client.RevokeToken{TokenID: longLived.TokenID})
			require.True(t, revoked.CommitTime.Before(time.Now().Add(time.Second)), "commit_time=%s is in the future", revoked.CommitTime)
			require.Equal(t, client.InvalidRevoked, c.checkUntilAnswered(c.openGatewayClient("a1"), longLived.Token).Reason)
		})
	}
}

func TestRevocationsCommitWhenBothSurvivingClocksAreWrong(t *testing.T) {
	t.Parallel()
	for name, failThirdZone := range map[string]func(*testCluster) error{
		"killed":       func(c *testCluster) error { return c.KillNodes("c1") },
		"stalled disk": func(c *testCluster) error { return c.SetSyncDelay(c.ctx, "c1", time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{})
			issued := c.createAccountWithToken(ledgerAccount)
			c.pinLeader(ledgerAccount, "a1")
			require.NoError(t, failThirdZone(c))
			for name, offset := range map[string]time.Duration{"a1": -time.Second, "b1": time.Second} {
				require.NoError(t, c.SetClockOffset(c.ctx, name, offset))
				c.waitForProblem(name, "clock")
			}
			c.commitWrite(client.RevokeToken{TokenID: issued.TokenID})
			for _, gateway := range []string{"a1", "b1"} {
				require.Equal(t, client.InvalidRevoked, c.checkUntilAnswered(c.openGatewayClient(gateway), issued.Token).Reason)
			}
		})
	}
}
