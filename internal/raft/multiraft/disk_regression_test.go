package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// A leader names a commit index only if the follower has acknowledged it, so Raft panics if the follower lacks it. A
// follower on an older disk does when it could not copy the lost entries.
func TestHeartbeatCommitsNoEntryThatTheFollowerLacks(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	c.waitForConvergence(testGroup, 1, 2, 3)
	follower := c.stores[leader.id%3+1]
	replica := follower.getReplica()
	lostIndex := replica.Status().LastIndex + 100

	replica.receiveMessage(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: &leader.id, To: &follower.id, Term: &term, Commit: &lostIndex, LogTerm: &term,
	}, leader.host.incarnations.getOwn())
	replica.flushLocking()
	require.Less(t, replica.Status().CommitIndex, lostIndex)
}
