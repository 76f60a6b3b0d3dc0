package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

const testHolderID = 77

// testGateway follows shard 0 on one store, and verifies that the updates are consecutive.
type testGateway struct {
	t      *testing.T
	stream nodepb.ShardService_FollowClient

	isLeading          bool
	received, released uint64
	isSnapshotRequired bool
	changes            []*nodepb.ValidityChange
	requestNumber      uint64
	grant              *nodepb.Grant
}

func subscribe(t *testing.T, node *testNode, receivedSequence uint64) *testGateway {
	stream, err := node.shards.Follow(newContext(t))
	require.NoError(t, err)
	gateway := &testGateway{t: t, stream: stream, received: receivedSequence}
	gateway.receiveUntil(func() bool { return gateway.isLeading })
	gateway.send(&nodepb.FollowRequest{Subscriptions: []*nodepb.Subscription{{HolderId: testHolderID, ReceivedSequence: receivedSequence}}})
	return gateway
}

func (g *testGateway) send(request *nodepb.FollowRequest) {
	require.NoError(g.t, g.stream.Send(request))
}

func (g *testGateway) receiveUntil(condition func() bool) {
	for !condition() {
		response, err := g.stream.Recv()
		require.NoError(g.t, err)
		require.NotZero(g.t, response.GetWallTime())
		for _, leadership := range response.GetLeaderships() {
			g.isLeading = leadership.GetLeading()
		}
		for _, update := range response.GetUpdates() {
			require.Equal(g.t, g.received, update.GetAfterSequence())
			g.received, g.released, g.isSnapshotRequired = update.GetThroughSequence(), update.GetReleasedSequence(), update.GetSnapshotRequired()
			var entries nodepb.ValidityChanges
			require.NoError(g.t, entries.UnmarshalVT(update.GetChanges()))
			g.changes = append(g.changes, entries.GetChanges()...)
		}
		for _, grant := range response.GetGrants() {
			g.grant = grant
		}
	}
}

func (g *testGateway) countChanges(kind logentry.Kind) (count int) {
	for _, change := range g.changes {
		for _, mutation := range change.GetMutations() {
			if logentry.KindOf(mutation.GetKey()) == kind {
				count++
			}
		}
	}
	return count
}

func (g *testGateway) acknowledge() {
	g.send(&nodepb.FollowRequest{Acknowledgements: []*nodepb.Acknowledgement{{HolderId: testHolderID, ReceivedSequence: g.received}}})
}

func (g *testGateway) requestGrant() {
	g.requestNumber++
	g.send(&nodepb.FollowRequest{GrantRequests: []*nodepb.GrantRequest{{HolderId: testHolderID, RequestNumber: g.requestNumber, LeaseRequested: true}}})
}

func (g *testGateway) obtainGrant() *nodepb.Grant {
	g.requestGrant()
	g.receiveUntil(func() bool { return g.grant.GetRequestNumber() == g.requestNumber })
	return g.grant
}

// obtainLease returns a time before the request that was granted a lease.
func (g *testGateway) obtainLease() (requestTime time.Time) {
	waitUntil(g.t, "the holder is on the roster", func() bool {
		g.acknowledge()
		requestTime = time.Now()
		return g.obtainGrant().GetLeaseDuration() > 0
	})
	return requestTime
}

func withLease(duration time.Duration) func(*Options) {
	return func(options *Options) {
		options.Lease = freshness.LeaderConfig{LeaseDuration: duration, Margin: 100 * time.Millisecond, MaxHolders: 4}
	}
}

func TestStreamAndGrantsDoNotWaitForApply(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	leader.store.SetApplyDelay(time.Hour)
	gateway := subscribe(t, leader, 0)
	leader.createAccounts("account", 1)
	sequence := leader.write(buildIssueToken("account/0")).GetRevision()

	grant := gateway.obtainGrant()
	require.GreaterOrEqual(t, grant.GetSequence(), sequence)
	require.GreaterOrEqual(t, gateway.released, grant.GetSequence())
	require.Zero(t, grant.GetLeaseDuration())
	require.Equal(t, 1, gateway.countChanges(logentry.KindToken))
	require.Zero(t, gateway.countChanges(logentry.KindAccountDocument)+gateway.countChanges(logentry.KindTokenMarker))
}

func TestWritesDoNotWaitForTheLeadersDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, nil)
	leader := cluster.waitForLeader(0)
	leader.createAccounts("account", 1)
	gateway := subscribe(t, leader, 0)
	resumeSyncs := leader.blockLogSyncs()
	var sequence uint64
	for range 3 {
		sequence = leader.write(buildIssueToken("account/0")).GetRevision()
	}
	gateway.receiveUntil(func() bool { return gateway.released >= sequence })
	require.Less(t, leader.getStatus().CommittedSequence, sequence, "the state must not be ahead of the log")

	resumeSyncs()
	sequence = leader.write(buildIssueToken("account/0")).GetRevision()
	gateway.receiveUntil(func() bool { return gateway.released >= sequence })
	require.Equal(t, 4, gateway.countChanges(logentry.KindToken))
	waitUntil(t, "the leader has applied the writes", func() bool { return leader.getStatus().AppliedSequence >= sequence })
}

func TestSilentHolderIsReportedUntilItLeavesTheRoster(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, withLease(time.Hour)).waitForLeader(0)
	require.False(t, leader.getStatus().HasUnresponsiveHolder)
	gateway := subscribe(t, leader, 0)
	gateway.obtainLease()
	waitUntil(t, "the holder is reported", func() bool { return leader.getStatus().HasUnresponsiveHolder })
	gateway.send(&nodepb.FollowRequest{LeaseReturns: []*nodepb.LeaseReturn{{HolderId: testHolderID}}})
	waitUntil(t, "the holder has left the roster", func() bool { return !leader.getStatus().HasUnresponsiveHolder })
}

func TestWriteWaitsForLeaseHolder(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, withLease(time.Hour)).waitForLeader(0)
	gateway := subscribe(t, leader, 0)
	gateway.obtainLease()

	result := leader.startWrite(buildCreateAccount("acknowledged", nil))
	gateway.receiveUntil(func() bool { return gateway.countChanges(logentry.KindAccount) == 1 })
	sequence := gateway.changes[len(gateway.changes)-1].GetSequence()
	require.Less(t, gateway.obtainGrant().GetSequence(), sequence)
	require.Empty(t, result)
	gateway.acknowledge()
	require.NoError(t, <-result)
	gateway.receiveUntil(func() bool { return gateway.released >= sequence })

	result = leader.startWrite(buildCreateAccount("returned", nil))
	gateway.send(&nodepb.FollowRequest{LeaseReturns: []*nodepb.LeaseReturn{{HolderId: testHolderID}}})
	require.NoError(t, <-result)
}

func TestSilentHolderDelaysWritesUntilItsLeaseEnds(t *testing.T) {
	t.Parallel()
	const leaseDuration = 1500 * time.Millisecond
	cluster := startCluster(t, withLease(leaseDuration))
	leader := cluster.waitForLeader(0)
	gateway := subscribe(t, leader, 0)
	requestTime := gateway.obtainLease()
	leader.createAccounts("same-term", 1)
	require.Greater(t, time.Since(requestTime), leaseDuration)

	// The successor knows of the lease only through the roster.
	requestTime = gateway.obtainLease()
	successor := cluster.listOtherNodes(leader)[0]
	cluster.transferLeadership(leader, successor)
	waitUntil(t, "the successor leads", func() bool { return successor.getStatus().Leading })
	successor.createAccounts("next-term", 1)
	require.Greater(t, time.Since(requestTime), leaseDuration)
}

func TestIsolatedLeaderGivesNoGrant(t *testing.T) {
	t.Parallel()
	leader := startCluster(t, nil).waitForLeader(0)
	gateway := subscribe(t, leader, 0)
	confirmed := gateway.obtainGrant()
	leader.setIsolated(true)
	gateway.requestGrant()
	gateway.receiveUntil(func() bool { return !gateway.isLeading })
	require.Same(t, confirmed, gateway.grant)
}

// A running replica has the recent changes in memory, and a restarted one only in its log.
func TestSubscriptionCatchesUpFromLog(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			cluster := startCluster(t, nil)
			first := cluster.waitForLeader(0)
			second := cluster.listOtherNodes(first)[0]
			second.read(buildGetAccount("earlier/0", first.createAccounts("earlier", 100)))
			if isRestarted {
				second.stop()
				second.start()
			}
			cluster.transferLeadership(first, second)

			gateway := subscribe(t, second, 0)
			sequence := second.createAccounts("later", 5)
			gateway.receiveUntil(func() bool { return gateway.released >= sequence || gateway.isSnapshotRequired })
			require.Equal(t, 105, gateway.countChanges(logentry.KindAccount))
		})
	}
}

func TestSubscriptionBeforeLogRequiresSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, truncateEagerly)
	first := cluster.waitForLeader(0)
	second := cluster.listOtherNodes(first)[0]
	second.read(buildGetAccount("account/0", first.createAccounts("account", 5)))
	cluster.writeUntilTruncated(second, 1)
	// A running replica has the recent changes in memory as well.
	second.stop()
	second.start()
	cluster.transferLeadership(first, second)

	gateway := subscribe(t, second, 0)
	gateway.receiveUntil(func() bool { return gateway.isSnapshotRequired })
	require.Zero(t, gateway.received)
}
