package tests

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	ledgerAccount = "payments/prod/ledger"
	followerLag   = 2 * time.Second
	// refusalTimeout is how long a request to an isolated gateway may try before it counts as refused.
	refusalTimeout = 3 * time.Second
)

// Both followers have committed the revocation and not applied it when the leader's zone is cut off. The winner of the election
// is asked while it still has not, and again while it applies 2 s late.
func TestRevocationSurvivesZoneCutWithLaggingFollowers(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		monitor, token := c.startMonitor(ledgerAccount)
		c.pinLeader(ledgerAccount, "a1")
		followers := []string{"b1", "c1"}
		for _, follower := range followers {
			c.waitUntil(func() error {
				_, err := tessalyv1.NewRegistryServiceClient(c.dialGateway(follower)).GetToken(c.ctx, &tessalyv1.GetTokenRequest{TokenId: token.TokenID})
				return err
			})
			require.NoError(t, c.SetApplyDelay(c.ctx, follower, applyStall))
		}
		before := c.getReplica("a1", ledgerAccount)
		monitor.revokeToken(token, "a1")
		commitIndex := c.getReplica("a1", ledgerAccount).GetCommitIndex()
		for _, follower := range followers {
			c.waitUntil(func() error {
				if actual := c.getReplica(follower, ledgerAccount).GetCommitIndex(); actual < commitIndex {
					return fmt.Errorf("node=%s: commit_index=%d, expected %d", follower, actual, commitIndex)
				}
				return nil
			})
		}
		require.NoError(t, c.Isolate("zone-a"))

		promoted := c.waitForLeader(ledgerAccount, followers...)
		requireRevokedOrRefused(c, promoted, token.WriteResult)
		replica := c.getReplica(promoted, ledgerAccount)
		require.Greater(t, replica.GetTerm(), before.GetTerm())
		require.LessOrEqual(t, replica.GetAppliedIndex(), before.GetLastIndex(), "the new leader had already applied the revocation")
		for _, follower := range followers {
			require.NoError(t, c.SetApplyDelay(c.ctx, follower, followerLag))
		}
		monitor.waitForAnswers("b1", "c1")
		_, err := c.openGatewayClient(promoted).Write(c.ctx, client.IssueToken{Account: ledgerAccount})
		require.NoError(t, err)
		monitor.waitForAnswers("b1", "c1")

		require.NoError(t, c.Heal())
		monitor.waitForAnswers(c.listGateways()...)
		c.requireInvalid(token.Token, reasonRevoked)
	})
}

// requireRevokedOrRefused checks and reads a revoked token once on the named gateway.
func requireRevokedOrRefused(c *testCluster, name string, token client.WriteResult) {
	connection := c.dialGateway(name)
	if response, err := sendCheck(c.ctx, connection, token.Token); client.ReasonOf(err) != client.ReasonUnavailable {
		require.Equal(c.t, reasonRevoked, response.GetInvalidReason(), "response=%v, error=%v", response, err)
	}
	ctx, cancel := context.WithTimeout(c.ctx, refusalTimeout)
	defer cancel()
	record, err := tessalyv1.NewRegistryServiceClient(connection).GetToken(ctx, &tessalyv1.GetTokenRequest{TokenId: token.TokenID})
	if client.ReasonOf(err) != client.ReasonUnavailable {
		require.Equal(c.t, tessalyv1.RecordState_RECORD_STATE_REVOKED, record.GetState(), "error=%v", err)
	}
}

func TestIsolatedZoneRefusesChecksAndWrites(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{GatewaysPerZone: 1}, func(t *testing.T, c *testCluster) {
		monitor, token := c.startMonitor(ledgerAccount)
		untouched := c.commitWrite(client.IssueToken{Account: ledgerAccount})
		c.pinLeader(ledgerAccount, "a1")
		require.NoError(t, c.Isolate("zone-a"))
		// The acknowledgement proves that the isolated gateways' leases on this shard have ended.
		monitor.revokeToken(token, "b1")

		for _, name := range []string{"a1", "gateway-a1"} {
			connection := c.dialGateway(name)
			registry := tessalyv1.NewRegistryServiceClient(connection)
			requireRefusals(c, map[string]func(context.Context) error{
				name + " check of the revoked token": func(ctx context.Context) error {
					_, err := sendCheck(ctx, connection, token.Token)
					return err
				},
				name + " check of a valid token": func(ctx context.Context) error {
					_, err := sendCheck(ctx, connection, untouched.Token)
					return err
				},
				name + " write": func(ctx context.Context) error {
					_, err := registry.IssueToken(ctx, &tessalyv1.IssueTokenRequest{Account: ledgerAccount})
					return err
				},
				name + " write that would be rejected": func(ctx context.Context) error {
					_, err := registry.CreateAccount(ctx, &tessalyv1.CreateAccountRequest{Name: ledgerAccount})
					return err
				},
				name + " read": func(ctx context.Context) error {
					_, err := registry.GetToken(ctx, &tessalyv1.GetTokenRequest{TokenId: token.TokenID})
					return err
				},
			})
		}
		monitor.waitForAnswers("b1", "c1", "gateway-b1", "gateway-c1")

		require.NoError(t, c.Heal())
		monitor.waitForAnswers(c.listGateways()...)
		_, err := c.openGatewayClient("a1").Write(c.ctx, client.IssueToken{Account: ledgerAccount})
		require.NoError(t, err)
	})
}

// requireRefusals runs the requests concurrently and requires each to end as unavailable.
func requireRefusals(c *testCluster, requests map[string]func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, refusalTimeout)
	defer cancel()
	results := map[string]chan error{}
	for description, request := range requests {
		result := make(chan error, 1)
		results[description] = result
		go func() { result <- request(ctx) }()
	}
	for description, result := range results {
		err := <-result
		require.Equal(c.t, client.ReasonUnavailable, client.ReasonOf(err), "%s: error=%v", description, err)
	}
}

func TestOneWayCutGivesNoStaleAnswer(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		for _, direction := range []string{"inbound", "outbound"} {
			account := ledgerAccount + "-" + direction
			monitor, token := c.startMonitor(account)
			c.pinLeader(account, "a1")
			for _, other := range []string{"zone-b", "zone-c"} {
				if direction == "inbound" {
					require.NoError(t, c.CutOneWay(other, "zone-a"))
				} else {
					require.NoError(t, c.CutOneWay("zone-a", other))
				}
			}
			monitor.revokeToken(token, "b1")
			monitor.waitForAnswers("b1", "c1")
			require.NoError(t, c.Heal())
			monitor.waitForAnswers(c.listGateways()...)
		}
	})
}

func TestClientFailsOverFromItsOwnZone(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		issued := c.createAccountWithToken(ledgerAccount)
		registryClient := c.openClient(func(options *client.Options) { options.Zone = "zone-a" })
		result, err := registryClient.Check(c.ctx, issued.Token)
		require.NoError(t, err)
		require.True(t, result.Valid)

		require.NoError(t, c.Isolate("zone-a"))
		_, err = registryClient.Write(c.ctx, client.RevokeToken{TokenID: issued.TokenID})
		require.NoError(t, err)
		result, err = registryClient.Check(c.ctx, issued.Token)
		require.NoError(t, err)
		require.Equal(t, client.CheckResult{Reason: reasonRevoked}, result)
	})
}

// The gateways of zone-a are cut off while they hold leases, so the revocation never reaches them. They
// still call the token valid after the acknowledgement unless the leader waits for those leases to end.
func TestRevocationDuringZoneCutWaitsForIsolatedLeases(t *testing.T) {
	// The lease is long enough to outlast a release that does not wait, also on a slow machine.
	c := startCluster(t, devcluster.Options{EnableLeases: true, GatewaysPerZone: 1, ConfigOverrides: map[string]any{"lease.duration": "3s"}})
	issued := c.createAccountWithToken(ledgerAccount)
	c.pinLeader(ledgerAccount, "b1")
	writer, requests := c.openGatewayClient("b1"), map[string]func(context.Context) error{}
	_, err := writer.Write(c.ctx, client.IssueToken{Account: ledgerAccount})
	require.NoError(t, err)
	for _, name := range []string{"a1", "gateway-a1"} {
		connection := c.dialGateway(name)
		check := func(ctx context.Context) error {
			_, err := sendCheck(ctx, connection, issued.Token)
			return err
		}
		c.waitForLeasePath(name, check)
		requests[name+" check of the revoked token"] = check
	}

	require.NoError(t, c.Isolate("zone-a"))
	_, err = writer.Write(c.ctx, client.RevokeToken{TokenID: issued.TokenID})
	require.NoError(t, err)
	requireRefusals(c, requests)

	require.NoError(t, c.Heal())
	c.requireInvalid(issued.Token, reasonRevoked)
}

// TestLeadersLeaveAZoneWithSlowLinks covers links that still carry every heartbeat, with a round trip below and above the
// election timeout. The zone's gateway asks its callers to use another meanwhile.
func TestLeadersLeaveAZoneWithSlowLinks(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startCluster(t, devcluster.Options{})
			monitor, token := c.startMonitor(ledgerAccount)
			c.pinLeader(ledgerAccount, "a1")
			require.NoError(t, c.SetNetworkDelay("zone-a", delay))
			c.waitForNoLeaders("a1")
			c.waitForPreference("a1", healthpb.HealthCheckResponse_NOT_SERVING)
			c.waitForPreference("b1", healthpb.HealthCheckResponse_SERVING)
			monitor.revokeToken(token, "b1")
			monitor.waitForAnswers("b1", "c1")
		})
	}
}

func (c *testCluster) waitForPreference(name string, expected healthpb.HealthCheckResponse_ServingStatus) {
	service := healthpb.NewHealthClient(c.dialGateway(name))
	c.waitUntil(func() error {
		response, err := service.Check(c.t.Context(), &healthpb.HealthCheckRequest{Service: tessalyv1.PreferenceHealthService})
		if err == nil && response.GetStatus() != expected {
			err = fmt.Errorf("gateway=%s has status=%s, expected %s", name, response.GetStatus(), expected)
		}
		return err
	})
}
