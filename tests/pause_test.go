package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devcluster"
)

const (
	queuedBatchCount = 50
	// socketWriteDelay lets gRPC write queued messages to the socket of a paused process.
	socketWriteDelay = 100 * time.Millisecond
)

// checkQueue is a check stream that was opened before its gateway was paused.
type checkQueue struct {
	cluster                  *testCluster
	stream                   tessalyv1.CheckService_CheckStreamClient
	sentCount, receivedCount uint64
}

func (c *testCluster) openCheckQueue(gateway, secret string) *checkQueue {
	stream, err := tessalyv1.NewCheckServiceClient(c.dialGateway(gateway)).CheckStream(c.ctx)
	require.NoError(c.t, err)
	queue := &checkQueue{cluster: c, stream: stream}
	queue.sendChecks(secret)
	queue.receiveResults(queue.sentCount)
	return queue
}

// sendChecks returns the ID of the first check that it sent.
func (q *checkQueue) sendChecks(secret string) (firstCheckID uint64) {
	firstCheckID = q.sentCount
	for range queuedBatchCount {
		request := &tessalyv1.CheckStreamRequest{FirstCheckId: q.sentCount, Tokens: []string{secret}, SendTimeUnixNanos: time.Now().UnixNano()}
		require.NoError(q.cluster.t, q.stream.Send(request))
		q.sentCount++
	}
	time.Sleep(socketWriteDelay)
	return firstCheckID
}

// receiveResults waits for all outstanding results, and requires that none from firstLateCheckID on is valid.
func (q *checkQueue) receiveResults(firstLateCheckID uint64) {
	for q.receivedCount < q.sentCount {
		response, err := q.stream.Recv()
		require.NoError(q.cluster.t, err)
		for index, result := range response.GetResults() {
			if checkID := response.GetCheckIds()[index]; checkID >= firstLateCheckID {
				require.NotEqual(q.cluster.t, tessalyv1.CheckResult_CHECK_RESULT_VALID, result.GetResult(), "check_id=%d", checkID)
			}
			q.receivedCount++
		}
	}
}

// pauseAcrossRevocation pauses a gateway with checks queued, revokes through b1, queues more checks and
// resumes it. None of the later checks may be valid. An isolated gateway cannot read the revocation
// from its socket before it answers its queue; a connected one races that message against the queue.
func pauseAcrossRevocation(c *testCluster, paused string, isIsolated bool) {
	monitor, token := c.startMonitor(ledgerAccount)
	c.pinLeader(ledgerAccount, "a1")
	monitor.waitForAnswers(paused)
	queue := c.openCheckQueue(paused, token.Token)
	require.NoError(c.t, c.PauseNode(paused))
	if isIsolated {
		require.NoError(c.t, c.Isolate(paused))
	}
	queue.sendChecks(token.Token)
	monitor.revokeToken(token, "b1")
	firstLateCheckID := queue.sendChecks(token.Token)
	require.NoError(c.t, c.ResumeNode(paused))

	queue.receiveResults(firstLateCheckID)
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

// Heartbeat responses of the old term are in flight when the leader is paused, and arrive after it
// resumes, ahead of any message of the new term. See https://github.com/etcd-io/etcd/issues/20418.
func TestDelayedHeartbeatResponsesDoNotConfirmADeposedLeader(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		monitor, token := c.startMonitor(ledgerAccount)
		c.pinLeader(ledgerAccount, "a1")
		queue := c.openCheckQueue("a1", token.Token)
		require.NoError(t, c.CutOneWay("zone-b", "a1"))
		require.NoError(t, c.CutOneWay("zone-c", "a1"))
		queue.sendChecks(token.Token)
		require.NoError(t, c.PauseNode("a1"))
		monitor.revokeToken(token, "b1")
		c.waitForLeader(ledgerAccount, "b1", "c1")
		firstLateCheckID := queue.sendChecks(token.Token)

		require.NoError(t, c.ResumeNode("a1"))
		require.NoError(t, c.Heal())
		queue.receiveResults(firstLateCheckID)
		monitor.waitForAnswers(c.listGateways()...)
	})
}

// The gateway's wall clock is stepped back, so that by that clock its lease seems to continue.
func TestClockStepDoesNotExtendALease(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	monitor, token := c.startMonitor(ledgerAccount)
	c.pinLeader(ledgerAccount, "a1")
	require.NoError(t, c.Isolate("c1"))
	require.NoError(t, c.SetClockOffset(c.ctx, "c1", -time.Minute))
	monitor.revokeToken(token, "b1")
	_, err := sendCheck(c.ctx, c.dialGateway("c1"), token.Token)
	require.Error(t, err)

	require.NoError(t, c.Heal())
	monitor.waitForAnswers(c.listGateways()...)
}
