package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

// replaceTwoVoters returns an idle group in which stores 4 and 5 have replaced the stopped stores 2 and 3.
func replaceTwoVoters(t *testing.T) (c *testCluster, voters []uint64) {
	c, voters = startGroup(t, 5, nil), []uint64{1, 4, 5}
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4, 5})
	c.waitForConvergence(testGroup, 1, 2, 3, 4, 5)
	c.moveLeader(testGroup, 1)
	c.changeConfiguration(voters, nil)
	for _, id := range voters {
		waitUntil(t, "the voters are durable", func() bool { return c.stores[id].getReplica().HasDurableVoters(voters) })
	}
	for _, s := range c.stores {
		s.isIsolated.Store(true)
	}
	for _, s := range c.stores {
		s.stop()
		s.isIsolated.Store(false)
	}
	return c, voters
}

func TestNewVotersElectALeaderAfterARestartWithoutTheOldOnes(t *testing.T) {
	t.Parallel()
	c, voters := replaceTwoVoters(t)
	for _, id := range voters {
		c.stores[id].bootCount++
		c.stores[id].start()
	}
	c.waitForConvergence(testGroup, voters...)
}

// Store 4 has logged a further entry, and has lost power before it learned that the change is committed.
func TestVoterWithTheLongestLogLearnsTheConfigurationFromAPreVote(t *testing.T) {
	t.Parallel()
	c, _ := replaceTwoVoters(t)
	c.stores[4].editLog(func(log *raftlog.Group) {
		record, err := readRecord(log)
		require.NoError(t, err)
		record.AppliedVoters = nil
		last := log.LastPosition()
		require.NoError(t, commitRecord(log, record, raftlog.Write{Entries: []*raftpb.Entry{{Index: new(last.Index + 1), Term: &last.Term}}}))
	})
	c.stores[4].start()
	c.stores[5].start()
	c.waitForConvergence(testGroup, 4, 5)
}

func TestVotersAreNotDurableBeforeTheirRecordIs(t *testing.T) {
	t.Parallel()
	c, voters := startGroup(t, 3, nil), []uint64{1, 2, 3}
	host, r := c.stores[1].host, c.stores[1].getReplica()
	require.True(t, r.HasDurableVoters(voters))
	require.False(t, r.HasDurableVoters([]uint64{1, 2, 4}))
	host.SetSyncDelay(time.Hour)
	defer host.SetSyncDelay(0)
	r.mutex.Lock()
	r.recordVoters(r.applied.Index)
	r.mutex.Unlock()
	require.False(t, r.HasDurableVoters(voters))
	host.SetSyncDelay(0)
	waitUntil(t, "the voters are durable", func() bool { return r.HasDurableVoters(voters) })
}
