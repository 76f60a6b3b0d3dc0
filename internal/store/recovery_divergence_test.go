package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// startIntactReplica returns a follower's replica whose history no longer grows, and the end of that history.
func startIntactReplica(t *testing.T) (*replica, *logentry.Position) {
	c := startCluster(t, withUpgradedTopology(t))
	leader := c.waitForLeader(0)
	sequence := leader.createAccounts("account", 3)
	follower := c.listOtherNodes(leader)[0]
	intact := follower.store.getReplica(0)
	waitUntil(t, "the follower has the write", func() bool { return intact.committed.Load().GetPosition().GetSequence() >= sequence })
	for _, node := range c.listOtherNodes(follower) {
		node.stop()
	}
	waitUntil(t, "the follower has applied its log", func() bool {
		return follower.getStatus().AppliedIndex >= intact.raft.Status().CommitIndex
	})
	return intact, intact.committed.Load().GetPosition()
}

func withUpgradedTopology(t *testing.T) func(*Options) {
	return func(options *Options) {
		require.NoError(t, options.Topology.Update(&nodepb.Topology{Version: 2, ClusterId: testClusterID, ShardCount: 1, Nodes: []*nodepb.Node{
			{Name: "store-0", Zone: "a", StoreId: 1, NodeAddress: "store-0:1", FormatLevel: logentry.FormatLevel},
		}}))
	}
}

func contradictShard(t *testing.T, r *replica) {
	require.NoError(t, r.store.options.Topology.RecordContradictions("gateway:a1", []*nodepb.Contradiction{{Witness: "gateway:a1", CommitTime: 1}}))
}

// Two stores that were rolled back can lead, and send a snapshot to the only store that has a revocation.
func TestSnapshotOfARolledBackLeaderStopsTheReplica(t *testing.T) {
	const later, earlier = time.Minute, -time.Minute
	for name, test := range map[string]struct {
		// The offsets are from the replica's own sequence and commit time. The snapshot has one discontinuity.
		endOffset, discontinuityOffset    int64
		timeOffset, previousTimeOffset    time.Duration
		isDropped, isContradicted, isKept bool
	}{
		"continues the replica's history":       {endOffset: 10, discontinuityOffset: 5, timeOffset: later, previousTimeOffset: 1},
		"ends in another entry":                 {discontinuityOffset: 1, timeOffset: later, isKept: true},
		"ends before the replica's last entry":  {endOffset: -1, discontinuityOffset: 1, timeOffset: earlier, isKept: true},
		"has passed the replica's last entry":   {endOffset: 10, timeOffset: later, previousTimeOffset: earlier, isKept: true},
		"has passed it with earlier times":      {endOffset: 10, timeOffset: earlier, previousTimeOffset: 2 * earlier, isKept: true},
		"has passed it before a clock step":     {endOffset: 10, discontinuityOffset: 5, timeOffset: later, previousTimeOffset: earlier, isKept: true},
		"has dropped the rollback from its row": {endOffset: 10, timeOffset: later, previousTimeOffset: earlier, isDropped: true, isKept: true},
		"is of a contradicted shard":            {endOffset: 10, discontinuityOffset: 5, timeOffset: later, previousTimeOffset: 1, isContradicted: true, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			intact, own := startIntactReplica(t)
			listed := &logentry.Discontinuity{
				Sequence:   uint64(int64(own.GetSequence()) + test.discontinuityOffset),
				CommitTime: own.GetCommitTime() + int64(test.timeOffset), PreviousCommitTime: own.GetCommitTime() + int64(test.previousTimeOffset),
			}
			value, err := (&logentry.DiscontinuitiesRow{Discontinuities: []*logentry.Discontinuity{listed}}).MarshalVT()
			require.NoError(t, err)
			key := logentry.SingletonKey(logentry.KindDiscontinuities)
			if test.isDropped {
				key = logentry.DroppedDiscontinuityKey(listed.GetSequence())
			}
			end := &logentry.Position{Sequence: uint64(int64(own.GetSequence()) + test.endOffset), CommitTime: own.GetCommitTime() + int64(2*later), Hash: make([]byte, len(own.GetHash()))}
			if test.endOffset < 0 {
				end.CommitTime = own.GetCommitTime() + int64(earlier)
			}
			if test.isContradicted {
				contradictShard(t, intact)
			}

			sink, err := intact.CreateSnapshotSink(multiraft.AppliedState{Index: 1000})
			require.NoError(t, err)
			defer sink.Abort()
			err = sink.Write(encodeVersioned(nil, snapshotFormatVersion, &nodepb.SnapshotChunk{Position: end, Rows: []*logentry.Row{{Key: key, Value: value}}}))
			require.Equal(t, test.isKept, err != nil, "divergence rule: error=%v", err)
			require.Equal(t, test.isKept && !test.isContradicted, intact.raft.Status().Diverged)
		})
	}
}

func TestMovedReplicaIsKeptUnlessTheGroupHasItsHistory(t *testing.T) {
	errUnreachable := errors.New("unreachable")
	for name, test := range map[string]struct {
		// change turns the replica's comparison with itself into that of the group.
		change             func(*testing.T, *replica, *nodepb.ComparedReplica)
		addsDiscontinuity  bool
		err                error
		isKept, isDiverged bool
	}{
		"same history":      {},
		"unreachable group": {err: errUnreachable, isKept: true},
		"lagging store":     {change: func(_ *testing.T, _ *replica, own *nodepb.ComparedReplica) { own.CommitIndex += 100 }, isKept: true},
		"other entry": {change: func(_ *testing.T, _ *replica, own *nodepb.ComparedReplica) {
			own.Position = &logentry.Position{Sequence: own.Position.GetSequence(), Hash: []byte("other")}
		}, isKept: true, isDiverged: true},
		"rollback in a truncated log": {addsDiscontinuity: true, isKept: true, isDiverged: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			intact, position := startIntactReplica(t)
			err := intact.store.CheckReplicaRedundant(0, func(own *nodepb.ComparedReplica) (*nodepb.ReplicaComparison, error) {
				if test.change != nil {
					test.change(t, intact, own)
				}
				comparison, err := intact.store.CompareReplica(own)
				if test.addsDiscontinuity {
					comparison.Discontinuities = append(comparison.Discontinuities, &logentry.Discontinuity{Sequence: position.GetSequence(), CommitTime: 1})
				}
				return comparison, errors.Join(err, test.err)
			})
			require.Equal(t, test.isKept, err != nil, "divergence rule: error=%v", err)
			require.Equal(t, test.isDiverged, intact.raft.Status().Diverged, "divergence rule: stop")
			if !test.isDiverged {
				contradictShard(t, intact)
			}
			agree := func(*nodepb.ComparedReplica) (*nodepb.ReplicaComparison, error) {
				return new(nodepb.ReplicaComparison), nil
			}
			require.ErrorContains(t, intact.store.CheckReplicaRedundant(0, agree), "diverged or contradicted", "divergence rule: known evidence")
		})
	}
}

func TestShardKeepsEveryDiscontinuity(t *testing.T) {
	t.Parallel()
	const gapCount = 80
	c := startCluster(t, withUpgradedTopology(t))
	leader := c.waitForLeader(0)
	leader.createAccounts("first", 1)
	for index := range gapCount {
		leader.clock.SetOffset(time.Duration(index+1) * 2 * minDiscontinuityInterval)
		leader.write(buildCreateAccount(fmt.Sprint("account-", index), nil))
	}
	sequence := leader.getStatus().ReleasedSequence
	for _, node := range c.nodes {
		waitUntil(t, "the replica has applied the writes", func() bool { return node.getStatus().AppliedSequence >= sequence })
		all, err := node.store.getReplica(0).readAllDiscontinuities()
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(all.GetDiscontinuities()), gapCount, "divergence rule: dropped discontinuities")
		own, err := node.store.getReplica(0).readOwnHistory()
		require.NoError(t, err)
		require.False(t, own.isExcludedBy(all.GetDiscontinuities()...))
	}
}
