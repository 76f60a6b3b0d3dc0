package store

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
)

// testProbeTime precedes every wait that a store starts, so only the waits of requireWaitReason count the peer reports.
const testProbeTime time.Duration = 1

// coldCluster expects a vault with three copies.
type coldCluster struct {
	*testCluster
	// archived precedes every restart. lost has the same sequence, and another hash.
	archived, lost *logentry.Position
	// peerReports holds a *nodepb.ProbeResponse by store ID.
	peerReports sync.Map
}

func startColdCluster(t *testing.T) *coldCluster {
	c := new(coldCluster)
	c.testCluster = startCluster(t, func(options *Options) {
		withLease(100 * time.Millisecond)(options)
		options.ArchiveCopyCount = 2
		options.GetPeerReport = func(storeID uint64) (*nodepb.ProbeResponse, time.Duration) {
			stored, _ := c.peerReports.Load(storeID)
			report, _ := stored.(*nodepb.ProbeResponse)
			return report, testProbeTime
		}
	})
	for _, node := range c.nodes {
		node.setBootstrapIncarnation(node.store.GetIncarnation(node.id))
		if !node.getRaft().HasStartedEmpty() {
			// It was verified after the first election.
			node.endWait(nil)
		}
		waitUntil(t, "the wait of the bootstrap has ended", node.hasEndedWait)
		c.setEndedReport(node, nil)
	}
	c.archived = c.waitForLeader(0).writeAndProbe("account")
	c.peerReports.Clear()
	c.lost = &logentry.Position{Sequence: c.archived.GetSequence(), CommitTime: c.archived.GetCommitTime(), Hash: []byte("other")}
	for _, node := range c.nodes {
		c.waitUntilCommitted(node)
	}
	return c
}

func (n *testNode) setBootstrapIncarnation(incarnation uint64) {
	next := proto.CloneOf(n.store.options.Topology.Get())
	next.Version, next.BootstrapIncarnations = next.Version+1, map[uint64]uint64{n.id: incarnation}
	require.NoError(n.cluster.t, n.store.options.Topology.Update(next))
}

// rebootAll makes every store start without a mark.
func (c *coldCluster) rebootAll() {
	c.cutPower()
	for _, node := range c.nodes {
		node.start()
	}
	c.waitForLeader(0)
	for _, node := range c.nodes {
		c.waitUntilCommitted(node)
	}
}

func (c *coldCluster) waitUntilCommitted(node *testNode) {
	waitUntil(c.t, "the replica has the archived entry", func() bool {
		status := node.getStatus()
		return status.Serving && status.CommittedSequence >= c.archived.GetSequence()
	})
}

func (n *testNode) reportHead(copyName string, head *logentry.Position, otherEpochShards ...uint32) {
	ctx := metadata.AppendToOutgoingContext(newContext(n.cluster.t), copyHeader, copyName)
	_, err := n.feed.AcknowledgeArchive(ctx, &nodepb.AcknowledgeArchiveRequest{
		Heads: map[uint32]*logentry.Position{0: head}, OtherEpochShards: otherEpochShards, CopyCount: 3,
	})
	require.NoError(n.cluster.t, err)
}

func (n *testNode) hasEndedWait() bool {
	return !n.store.isInColdStartWait(0) && n.getRaft().IsCompared()
}

// endWait reports head for every copy.
func (n *testNode) endWait(head *logentry.Position) {
	for _, copyName := range []string{"a", "b", "c"} {
		n.reportHead(copyName, head)
	}
	waitUntil(n.cluster.t, "the wait has ended", n.hasEndedWait)
}

// setEndedReport makes node report that its wait has ended at position.
func (c *coldCluster) setEndedReport(node *testNode, position *logentry.Position) *nodepb.ComparedShards {
	compared := &nodepb.ComparedShards{Incarnation: node.store.GetIncarnation(node.id), Shards: []uint32{0}, Positions: map[uint32]*logentry.Position{0: position}}
	c.peerReports.Store(node.id, &nodepb.ProbeResponse{ComparedShards: compared})
	return compared
}

// requireWaitReason evaluates a new wait that has started at startTime.
func (n *testNode) requireWaitReason(expected WaitReason, startTime time.Duration, rule string) {
	n.cluster.t.Helper()
	wait := &coldStartWait{startTime: startTime, requiredIndex: 1, voterPositions: map[uint64]*logentry.Position{}}
	require.Equal(n.cluster.t, expected, n.store.getReplica(0).findWaitReason(wait), "rule 18: "+rule)
}

func requireWaitingLeader(t *testing.T, leader *testNode) {
	_, logTail := leader.store.readLog(0)
	require.Nil(t, logTail, "rule 18: probe")
	_, err := leader.shards.Read(newContext(t), &nodepb.ReadRequest{Stale: true})
	require.ErrorContains(t, err, "no replica on this store that was compared", "rule 18: read")
	require.ErrorContains(t, <-leader.startWrite(buildCreateAccount("refused", nil)), "no replica on this store that was compared", "rule 18: write")
	_, err = (&restoreApplyService{store: leader.store}).CancelRestoreJob(newContext(t), &nodepb.CancelRestoreJobRequest{JobId: "job"})
	require.ErrorContains(t, err, "no replica on this store that was compared", "rule 18: restore call")
	require.Zero(t, leader.store.ReadConfirmableTerm(0)+leader.store.ConfirmTerm(0), "rule 18: local store")
	_, err = leader.store.Submit(newContext(t), 0, Task{Evaluate: func(registry.Reader, registry.Environment) (registry.Outcome, error) {
		return registry.Outcome{NeedsNoEntry: true}, nil
	}})
	require.NoError(t, err, "the vault must be able to read the recovery of a waiting shard")
	gateway := subscribe(t, leader, 0)
	// A grant would precede the updates of the later entries.
	for range 10 {
		gateway.requestGrant()
		_, err := leader.store.Submit(newContext(t), 0, Task{Evaluate: func(registry.Reader, registry.Environment) (registry.Outcome, error) {
			return registry.Outcome{}, nil
		}})
		require.NoError(t, err)
		sequence := leader.getStatus().ReleasedSequence
		gateway.receiveUntil(func() bool { return gateway.received >= sequence })
		require.Nil(t, gateway.grant, "rule 18: grant or lease")
	}
}

func (n *testNode) isLeadershipConfirmed() bool {
	confirmed := make(chan bool, 1)
	claims := []multiraft.Claim{{Group: GetGroup(0), Term: n.getRaft().Status().Term}}
	require.NoError(n.cluster.t, n.store.confirmLeadership(claims, func(outcomes []multiraft.Confirmation) { confirmed <- outcomes[0].Confirmed }))
	return <-confirmed
}

func TestColdStartRuleForTheVault(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	c.rebootAll()
	first := c.waitForLeader(0)
	first.setBootstrapIncarnation(first.store.GetIncarnation(first.id))
	first.requireWaitReason(WaitForVaultMajority, 0, "no copy")
	requireWaitingLeader(t, first)
	c.transferLeadership(first, c.listOtherNodes(first)[0])
	leader := c.waitForLeader(0)
	requireWaitingLeader(t, leader)

	checkCount := &leader.store.timeGaps.checkCount
	checkCount.Store(1 << 30)
	leader.reportHead("b", c.archived)
	leader.requireWaitReason(WaitForVaultMajority, 0, "minority of the copies")
	require.Empty(t, leader.store.ListVaultMajorityShards())
	leader.reportHead("a", c.lost)
	leader.requireWaitReason(WaitForArchivedEntries, 0, "head that the leader has passed")
	leader.reportHead("a", &logentry.Position{Sequence: 1 << 20, Hash: c.lost.GetHash()})
	leader.requireWaitReason(WaitForArchivedEntries, 0, "head beyond the log")
	checkCount.Store(-1 << 30)
	leader.reportHead("a", c.archived)
	leader.requireWaitReason(WaitForRemainingCopies, 0, "copy that reports later")
	checkCount.Store(1 << 30)
	leader.requireWaitReason(waitEnded, 0, "majority of the copies")
	checkCount.Store(-1 << 30)
	leader.reportHead("c", c.lost, 0)
	leader.requireWaitReason(waitEnded, 0, "every copy")

	// The leader now stands for a lagging voter that has kept running.
	waitUntil(t, "the wait has ended", leader.hasEndedWait)
	require.False(t, leader.isLeadershipConfirmed(), "rule 18: confirmation by waiting voters")
	require.Equal(t, []uint32{GetGroup(0)}, first.store.ListUnprovenGroups())
	require.ErrorContains(t, <-leader.startWrite(buildCreateAccount("refused", nil)), "too few voters", "rule 18: write on waiting voters")
	_, err := leader.shards.Read(newContext(t), &nodepb.ReadRequest{Stale: true})
	require.ErrorContains(t, err, "too few voters", "rule 18: stale read beside waiting voters")
	first.endWait(c.archived)
	c.setEndedReport(first, c.archived)
	leader.writeAndProbe("later")
	subscribe(t, leader, 0).obtainLease()
}

func TestColdStartRuleForOtherVoters(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	c.rebootAll()
	node, second, third := c.nodes[0], c.nodes[1], c.nodes[2]
	c.setEndedReport(second, c.archived)
	node.requireWaitReason(WaitForVaultMajority, 0, "one lagging voter")
	require.Error(t, node.store.validateVoters(GetGroup(0), []uint64{second.id}), "rule 18: change of the voters during the wait")
	c.peerReports.Store(third.id, &nodepb.ProbeResponse{ComparedShards: third.store.DescribeComparedShards(true)})
	node.requireWaitReason(WaitForVaultMajority, 0, "verified voter in its wait")
	c.peerReports.Store(third.id, &nodepb.ProbeResponse{Node: &nodepb.Node{FormatLevel: logentry.FormatLevel - 1}})
	node.requireWaitReason(WaitForVaultMajority, 0, "voter of the previous format level")
	c.setEndedReport(third, c.lost)
	node.requireWaitReason(WaitForVoterEntries, 0, "voter's position")
	c.setEndedReport(third, c.archived)
	node.requireWaitReason(WaitForVaultMajority, testProbeTime+1, "earlier probe")
	node.requireWaitReason(waitEnded, 0, "voters in every quorum")
	started := &coldStartWait{awaitsVerification: true, requiredIndex: 1, voterPositions: map[uint64]*logentry.Position{}}
	require.Equal(t, WaitForVaultMajority, node.store.getReplica(0).findWaitReason(started), "rule 18: probe from before the verification")
	lagging := &coldStartWait{requiredIndex: 1 << 30, voterPositions: map[uint64]*logentry.Position{}}
	require.Equal(t, WaitForVaultMajority, node.store.getReplica(0).findWaitReason(lagging), "rule 18: configuration that may be outdated")
	c.peerReports.Delete(third.id)
	lagging.requiredIndex = 1
	require.Equal(t, WaitForVaultMajority, node.store.getReplica(0).findWaitReason(lagging), "rule 18: voter that may have restarted since its report")
	c.setEndedReport(third, c.archived)
	require.NoError(t, node.store.validateVoters(GetGroup(0), []uint64{second.id, third.id}))
	require.Error(t, node.store.validateVoters(GetGroup(0), []uint64{node.id, second.id}), "rule 18: new voters in their wait")
	c.peerReports.Store(third.id, &nodepb.ProbeResponse{ComparedShards: &nodepb.ComparedShards{Incarnation: third.store.GetIncarnation(third.id) - 1, Shards: []uint32{0}}})
	node.requireWaitReason(WaitForVaultMajority, 0, "voter's earlier incarnation")
}

// The leader's election timeout stands still, as during a pause. Both followers may have elected another leader, committed a
// revocation and returned to backups meanwhile.
func TestColdStartRuleForALeaderThatKeepsItsTerm(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	leader := c.waitForLeader(0)
	followers := c.listOtherNodes(leader)
	for _, node := range followers {
		c.setEndedReport(node, c.archived)
	}
	leader.write(buildCreateAccount("before", nil))
	for _, node := range followers {
		node.setIsolated(true)
	}
	// An acknowledgement above the commit index would end the term.
	waitUntil(t, "every acknowledged entry is committed", func() bool {
		status := leader.getRaft().Status()
		return !slices.ContainsFunc(status.Followers, func(follower multiraft.FollowerStatus) bool { return follower.MatchIndex > status.CommitIndex })
	})
	for _, node := range followers {
		node.cutPower()
	}
	for _, node := range followers {
		node.setIsolated(false)
		node.start()
	}
	for _, node := range followers {
		waitUntil(t, "the follower is verified", node.getRaft().IsVerified)
	}
	leader = c.waitForLeader(0)
	require.ErrorContains(t, <-leader.startWrite(buildCreateAccount("refused", nil)), "compared with the vault", "rule 18: write after a reboot of the followers")
	_, err := leader.shards.Read(newContext(t), &nodepb.ReadRequest{Stale: true})
	require.ErrorContains(t, err, "compared with the vault", "rule 18: stale read after a reboot of the followers")
	for _, node := range followers {
		node.endWait(c.archived)
		c.setEndedReport(node, c.archived)
	}
	leader.write(buildCreateAccount("after", nil))
}

func TestColdStartRuleForMarks(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	node, second := c.nodes[0], c.nodes[1]
	restartProcess := func() {
		node.stop()
		node.start()
		c.waitUntilCommitted(node)
	}
	restartProcess()
	node.requireWaitReason(WaitForVaultMajority, 0, "mark alone")
	c.setEndedReport(second, c.archived)
	node.requireWaitReason(waitEnded, 0, "mark and a running voter")

	c.rebootAll()
	restartProcess()
	c.setEndedReport(second, c.archived)
	node.requireWaitReason(WaitForVaultMajority, 0, "mark of a disk that was not compared")
}

func TestColdStartRuleForABootstrap(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	// The voters that elected the first leader had no entry yet.
	node := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.getRaft().HasStartedEmpty() })]
	node.requireWaitReason(waitEnded, 0, "bootstrap")
	node.setBootstrapIncarnation(node.store.GetIncarnation(node.id) - 1)
	for _, copyName := range []string{"a", "b", "c"} {
		node.reportHead(copyName, c.lost)
	}
	node.requireWaitReason(WaitForArchivedEntries, 0, "backup from before the bootstrap")
}

// A backup from a pending recovery has the plan on its disk, or receives it from another backup.
func TestColdStartRuleForTheFirstVotersOfAnEpoch(t *testing.T) {
	t.Parallel()
	now := new(clock.Clock)
	planTime := time.Unix(0, now.UnixNano()).Add(-time.Hour)
	epoch := uint64(planTime.UnixMicro())
	for name, test := range map[string]struct {
		runDuration                 time.Duration
		startVersion, operatorEpoch uint64
		isExempt                    bool
	}{
		"has run since the plan":            {runDuration: 2 * time.Hour, startVersion: 1, isExempt: true},
		"has started with the plan":         {runDuration: 2 * time.Hour, startVersion: epoch},
		"has received an earlier plan":      {runDuration: time.Minute, startVersion: 1},
		"has seen only a change of seeds":   {runDuration: 2 * time.Hour, startVersion: 1, operatorEpoch: uint64(planTime.Add(-2 * time.Hour).UnixMicro())},
		"has run since the operator's plan": {runDuration: 2 * time.Hour, startVersion: 1, operatorEpoch: epoch - 1, isExempt: true},
	} {
		s := &Store{id: 1, options: Options{Clock: now, MajorityTime: clock.NewMajority(now), Topology: topology.NewCache()}}
		require.NoError(t, s.options.Topology.Update(&nodepb.Topology{Version: epoch, ShardCount: 1, Shards: []*nodepb.GroupPlacement{
			{Epoch: epoch, BootstrapStoreIds: []uint64{s.id}, Recovery: &nodepb.PendingRecovery{OperatorEpoch: test.operatorEpoch}},
		}}))
		s.timeGaps.runStart.Store(&runStart{monotonicTime: now.Monotonic() - test.runDuration, topologyVersion: test.startVersion})
		wait := new(coldStartWait)
		(&replica{store: s}).recordFoundedEpoch(wait)
		require.Equal(t, test.isExempt, wait.foundedEpoch == epoch, "rule 18: a store that %s", name)
	}
}

func TestColdStartRuleForTheFeed(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	c.rebootAll()
	node, second := c.nodes[0], c.nodes[1]
	found, caller := node.store.getReplica(0), pki.Identity{Copy: "a"}
	node.reportHead("a", c.archived)
	require.True(t, found.isWithheldFrom(caller), "rule 18: lagging copy")
	ctx := metadata.AppendToOutgoingContext(newContext(t), copyHeader, "a")
	image, err := node.feed.ReadImage(ctx, &nodepb.SnapshotRequest{})
	require.NoError(t, err)
	_, err = image.Recv()
	require.ErrorContains(t, err, "cold-start wait", "rule 18: image")
	// The stream is nil, so it must not be used.
	feed := &feedStream{cursor: logCursor{replica: found, sequence: 1}, caller: caller}
	require.NotPanics(t, func() { require.NoError(t, feed.sendCommittedEntries()) }, "rule 18: entries")
	node.reportHead("a", c.lost)
	require.False(t, found.isWithheldFrom(caller), "a copy needs an entry to report the fork")

	node.endWait(c.archived)
	require.False(t, found.isWithheldFrom(caller), "the last survivor feeds the vault")
	c.peerReports.Store(second.id, &nodepb.ProbeResponse{ComparedShards: second.store.DescribeComparedShards(true)})
	require.True(t, found.isWithheldFrom(caller), "rule 18: feed of a lagging voter")
}

func TestColdStartRuleForAWithdrawal(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	node, second, third := c.nodes[0], c.nodes[1], c.nodes[2]
	node.endWait(c.archived)
	c.setEndedReport(second, c.archived)
	node.store.withdrawComparison(GetGroup(0))
	require.True(t, node.hasEndedWait(), "rule 18: withdrawal in a shard that serves")

	c.peerReports.Clear()
	node.store.withdrawComparison(GetGroup(0))
	heads, _ := node.store.copyReports.listHeads(0)
	require.Empty(t, heads, "rule 18: report from before the withdrawal")
	require.True(t, node.store.isInColdStartWait(0), "rule 18: withdrawal")
	require.False(t, node.getRaft().IsCompared())
	c.setEndedReport(second, c.archived)
	c.setEndedReport(third, c.archived)
	wait := &coldStartWait{cause: causeWithdrawal, requiredIndex: 1, voterPositions: map[uint64]*logentry.Position{}}
	require.Equal(t, WaitForVaultMajority, node.store.getReplica(0).findWaitReason(wait), "rule 18: other voters after a withdrawal")
	for _, copyName := range []string{"a", "b", "c"} {
		node.reportHead(copyName, c.archived)
	}
	node.endWait(c.archived)
}

func TestColdStartRuleForAGapInTime(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	c.rebootAll()
	node := c.listOtherNodes(c.waitForLeader(0))[0]
	node.endWait(c.archived)
	startBeforeGap := node.store.timeGaps.runStart.Load()
	// The lock keeps the store from handling the gap.
	node.store.copyReports.mutex.Lock()
	node.clock.SetOffset(time.Minute)
	_, logTail := node.store.readLog(0)
	conditionVersion := node.store.readConditionVersion()
	node.store.copyReports.mutex.Unlock()
	require.Nil(t, logTail, "rule 18: answer before the gap is handled")
	require.Zero(t, conditionVersion)
	waitUntil(t, "the gap is handled", func() bool { return !node.store.hasTimeGap() })
	require.True(t, node.store.isInColdStartWait(0), "rule 18: gap")
	require.NotSame(t, startBeforeGap, node.store.timeGaps.runStart.Load(), "rule 18: recovery from before a gap")
	wait := node.store.getReplica(0).coldStartWait.Load()
	waitUntil(t, "the wait is evaluated", func() bool { return wait.reason.Load() != 0 })

	c.setEndedReport(c.waitForLeader(0), c.archived)
	node.requireWaitReason(WaitForVaultMajority, 0, "mark or report from before a gap")
	for _, copyName := range []string{"a", "b", "c"} {
		node.reportHead(copyName, c.archived)
	}
	node.requireWaitReason(WaitForVaultMajority, 0, "report that was in transit")
	node.endWait(c.archived)
	require.False(t, node.store.isInColdStartWait(0))
}
