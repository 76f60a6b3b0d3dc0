package tests

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// pauseAcrossRevocation pauses a gateway with checks queued, revokes through b1, queues more checks and
// resumes it. None of the later checks may be valid. An isolated gateway cannot read the revocation
// from its socket before it answers its queue; a connected one races that message against the queue.
func pauseAcrossRevocation(c *testCluster, paused string, isIsolated bool) {
	monitor, token := c.startMonitor(ledgerAccount)
	c.pinLeader(ledgerAccount, "a1")
	queue := c.openCheckQueue(paused, token.Token)
	queue.waitUntilValid()
	require.NoError(c.t, c.PauseNode(paused))
	if isIsolated {
		require.NoError(c.t, c.Isolate(paused))
	}
	queue.sendChecks(queuedCheckCount)
	monitor.revokeToken(token, "b1")
	firstLateCheckID := queue.sendChecks(queuedCheckCount)
	require.NoError(c.t, c.ResumeNode(paused))

	require.Zero(c.t, queue.receiveResults(firstLateCheckID), "valid checks after the revocation")
	require.NoError(c.t, c.Heal())
	monitor.waitForAnswers(c.listGateways()...)
	c.requireInvalid(token.Token, reasonRevoked)
}

func TestPausedGatewayGivesNoStaleAnswer(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{GatewaysPerZone: 1}, func(_ *testing.T, c *testCluster) {
		pauseAcrossRevocation(c, "gateway-c1", true)
	})
}

func TestPausedLeaderGivesNoStaleAnswer(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(_ *testing.T, c *testCluster) {
		pauseAcrossRevocation(c, "a1", true)
	})
}

func TestPausedConnectedLeaderGivesNoStaleAnswer(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(_ *testing.T, c *testCluster) {
		pauseAcrossRevocation(c, "a1", false)
	})
}

// Responses of the old term are in flight when the leader is paused, and arrive after it resumes, ahead of any
// message of the new term. See https://github.com/etcd-io/etcd/issues/20418.
func TestDelayedHeartbeatResponsesDoNotConfirmADeposedLeader(t *testing.T) {
	// A leader steps down after an election timeout without responses. This one outlasts a lease.
	const electionTimeout = 2 * time.Second
	options := devcluster.Options{ConfigOverrides: map[string]any{"raft.election_timeout": electionTimeout.String()}}
	runOnBothPaths(t, options, func(t *testing.T, c *testCluster) {
		monitor, token := c.startMonitor(ledgerAccount)
		queue := c.openCheckQueue("a1", token.Token)
		c.waitUntil(func() error {
			c.pinLeader(ledgerAccount, "a1")
			queue.waitUntilValid()
			err := pauseWhileAwaitingResponses(c, queue, electionTimeout)
			if err != nil {
				require.NoError(t, errors.Join(c.ResumeNode("a1"), c.Heal()))
			}
			return err
		})
		monitor.revokeToken(token, "b1")
		c.waitForLeader(ledgerAccount, "b1", "c1")
		firstLateCheckID := queue.sendChecks(queuedCheckCount)

		require.NoError(t, c.ResumeNode("a1"))
		require.NoError(t, c.Heal())
		require.Zero(t, queue.receiveResults(firstLateCheckID), "valid checks after the revocation")
		monitor.waitForAnswers(c.listGateways()...)
	})
}

// pauseWhileAwaitingResponses withholds what the other zones send to the leader a1, and pauses it once it holds checks that only those
// responses can answer. It returns an error if a1 was not in that state, or may have stepped down.
func pauseWhileAwaitingResponses(c *testCluster, queue *checkQueue, electionTimeout time.Duration) error {
	cutTime := time.Now()
	require.NoError(c.t, errors.Join(c.CutOneWay("zone-b", "a1"), c.CutOneWay("zone-c", "a1")))
	c.waitUntil(func() error {
		status, err := c.GetNodeStatus(c.ctx, "a1")
		if count := status.GetGateway().GetLeasedShardCount(); count > 0 {
			return fmt.Errorf("leased_shard_count=%d, expected 0", count)
		}
		return err
	})
	const metric = "tessaly_gateway_waiting_checks_total"
	expectedCount := c.readMetric("a1", metric) + queuedCheckCount
	queue.sendChecks(queuedCheckCount)
	isLeading, actualCount := c.getReplica("a1", ledgerAccount).GetLeading(), c.readMetric("a1", metric)
	require.NoError(c.t, c.PauseNode("a1"))
	if elapsed := time.Since(cutTime); !isLeading || actualCount < expectedCount || elapsed >= electionTimeout {
		return fmt.Errorf("leading=%t, waiting_check_count=%v, elapsed=%s, expected true, %v and under %s", isLeading, actualCount, elapsed, expectedCount, electionTimeout)
	}
	return nil
}

// The wall clocks of the gateway and of its caller are stepped back, so that by both the lease seems to continue.
func TestClockStepDoesNotExtendALease(t *testing.T) {
	const clockOffset = -time.Minute
	c := startCluster(t, devcluster.Options{EnableLeases: true, GatewaysPerZone: 1})
	monitor, token := c.startMonitor(ledgerAccount)
	c.pinLeader(ledgerAccount, "a1")
	queue := c.openCheckQueue("gateway-c1", token.Token)
	queue.waitUntilValid()
	require.NoError(t, c.Isolate("gateway-c1"))
	require.NoError(t, c.SetClockOffset(c.ctx, "gateway-c1", clockOffset))
	queue.clockOffset = clockOffset
	monitor.revokeToken(token, "b1")
	require.Zero(t, queue.receiveResults(queue.sendChecks(queuedCheckCount)), "valid checks after the revocation")
	_, err := sendCheck(c.ctx, c.dialGateway("gateway-c1"), token.Token)
	require.Error(t, err)

	require.NoError(t, c.Heal())
	monitor.waitForAnswers(c.listGateways()...)
}
