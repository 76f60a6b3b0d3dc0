package multiraft

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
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
		waitUntil(t, "the voters are durable", func() bool { return c.stores[id].getReplica().IsDurableVoterAmong(voters) })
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
	require.True(t, r.IsDurableVoterAmong(voters))
	require.False(t, r.IsDurableVoterAmong([]uint64{1, 2, 4}))
	host.SetSyncDelay(time.Hour)
	defer host.SetSyncDelay(0)
	r.mutex.Lock()
	r.recordVoters(r.applied.Index)
	r.mutex.Unlock()
	require.False(t, r.IsDurableVoterAmong(voters))
	host.SetSyncDelay(0)
	waitUntil(t, "the voters are durable", func() bool { return r.IsDurableVoterAmong(voters) })
}

// The old voters have applied the end of the joint configuration, so they cannot campaign, and have logged a further entry, so
// they refuse their votes. The new ones have stopped before they learned that the change is committed.
func TestNewVotersElectALeaderAlthoughTheOldOnesHaveLongerLogs(t *testing.T) {
	t.Parallel()
	for rebootCount := range 2 {
		t.Run(fmt.Sprintf("reboots=%d", rebootCount), func(t *testing.T) {
			t.Parallel()
			oldVoters, newVoters := []uint64{1, 2, 3}, []uint64{4, 5, 6}
			c := startGroup(t, 6, nil)
			c.changeConfiguration(oldVoters, newVoters)
			c.waitForConvergence(testGroup, 1, 2, 3, 4, 5, 6)
			var newest raftlog.Position
			var shared []*raftpb.Entry
			for _, s := range c.stores {
				s.stop()
			}
			for _, id := range oldVoters {
				c.stores[id].editLog(func(log *raftlog.Group) {
					if last := log.LastPosition(); newest.IsOlderThan(last) {
						entries, err := log.ReadEntries(log.FirstIndex(), last.Index+1, math.MaxUint32)
						require.NoError(t, err)
						newest, shared = last, entries
					}
				})
			}
			entry, err := proto.Marshal(buildConfigurationChange(Configuration{Voters: oldVoters, Learners: newVoters}, Configuration{Voters: newVoters}))
			require.NoError(t, err)
			jointIndex, term := newest.Index+1, newest.Term+1000
			shared = append(shared,
				&raftpb.Entry{Index: &jointIndex, Term: &term, Type: raftpb.EntryConfChangeV2.Enum(), Data: entry},
				&raftpb.Entry{Index: new(jointIndex + 1), Term: &term, Type: raftpb.EntryConfChangeV2.Enum()})
			for id, s := range c.stores {
				s.editLog(func(log *raftlog.Group) {
					record, err := readRecord(log)
					require.NoError(t, err)
					state := raftlog.HardState{Term: term, Commit: jointIndex}
					entries := slices.DeleteFunc(slices.Clone(shared), func(entry *raftpb.Entry) bool {
						return entry.GetIndex() < log.FirstIndex() || log.Contains(getEntryPosition(entry))
					})
					if slices.Contains(oldVoters, id) {
						record.AppliedVoters = &nodepb.VoterSet{Index: jointIndex + 1, StoreIds: newVoters}
						entries = append(entries, &raftpb.Entry{Index: new(jointIndex + 2), Term: &term})
					}
					require.NoError(t, commitRecord(log, record, raftlog.Write{HardState: &state, Entries: entries}))
				})
				s.bootCount += rebootCount
			}
			for _, id := range slices.Concat(oldVoters, newVoters) {
				c.stores[id].start()
			}
			c.waitForConvergence(testGroup, newVoters...)
		})
	}
}
