package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// Two stores that were rolled back can lead, and send a snapshot to the only store that has a revocation.
func TestSnapshotOfARolledBackLeaderStopsTheReplica(t *testing.T) {
	for name, test := range map[string]struct {
		// The offsets are from the replica's own sequence. Every entry that they name is later than the replica's.
		endOffset, discontinuityOffset uint64
		expectsDivergence              bool
	}{
		"continues the replica's history":     {endOffset: 10, discontinuityOffset: 5},
		"ends in another entry":               {endOffset: 0, discontinuityOffset: 1, expectsDivergence: true},
		"has passed the replica's last entry": {endOffset: 10, discontinuityOffset: 0, expectsDivergence: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, nil)
			leader := c.waitForLeader(0)
			sequence := leader.createAccounts("account", 1)
			follower := c.listOtherNodes(leader)[0]
			intact := follower.store.getReplica(0)
			waitUntil(t, "the follower has the write", func() bool { return intact.committed.Load().GetPosition().GetSequence() >= sequence })
			for _, node := range c.listOtherNodes(follower) {
				node.stop()
			}
			waitUntil(t, "the follower has applied its log", func() bool {
				status := intact.raft.Status()
				return status.AppliedIndex >= status.CommitIndex
			})
			own := intact.committed.Load().GetPosition()
			laterTime := own.GetCommitTime() + int64(testTimeout)
			var discontinuities logentry.DiscontinuitiesRow
			discontinuities.AddDiscontinuity(&logentry.Position{Sequence: own.GetSequence() + test.discontinuityOffset - 1}, laterTime)
			value, err := discontinuities.MarshalVT()
			require.NoError(t, err)

			sink, err := intact.CreateSnapshotSink(multiraft.AppliedState{Index: 1000})
			require.NoError(t, err)
			defer sink.Abort()
			err = sink.Write(encodeVersioned(nil, snapshotFormatVersion, &nodepb.SnapshotChunk{
				Position: &logentry.Position{Sequence: own.GetSequence() + test.endOffset, CommitTime: laterTime + 1, Hash: own.GetHash()},
				Rows:     []*logentry.Row{{Key: logentry.SingletonKey(logentry.KindDiscontinuities), Value: value}},
			}))
			require.Equal(t, test.expectsDivergence, err != nil, "error=%v", err)
			require.Equal(t, test.expectsDivergence, intact.raft.Status().Diverged)
		})
	}
}
