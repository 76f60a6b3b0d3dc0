package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A recovery counts quorums by these voters. With the replaced one among them, trust-disk would skip the group.
func TestInspectReportsTheNewestVotersAfterTheStateMachineHasGoneBack(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 4, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	restarted := c.stores[2]
	flushed := restarted.getMachine(testGroup).getState()
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	c.changeConfiguration([]uint64{1, 2, 4}, nil)
	c.waitForConvergence(testGroup, 1, 2, 4)
	require.NoError(t, restarted.host.log.WaitDurable())
	durable := restarted.getMachine(testGroup).durable
	for _, s := range c.stores {
		s.stop()
	}
	durable.setState(testGroup, flushed)
	restarted.start()

	inspected := restarted.getReplica().Inspect()
	require.False(t, inspected.Verified)
	require.Equal(t, []uint64{1, 2, 4}, inspected.Voters)
}

// proposeUncheckedChange proposes a configuration that ChangeConfiguration would refuse, or would wait for.
func (r *Replica) proposeUncheckedChange(target Configuration) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.flush()
	return r.node.ProposeConfChange(buildConfigurationChange(r.configuration, target))
}

func TestInspectReportsARecordedJointConfiguration(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, _ := c.pinLeader()
	flushed, durable := leader.getMachine(testGroup).getState(), leader.durable
	// Store 9 does not exist, so the group cannot leave the joint configuration.
	incoming := []uint64{leader.id, 9}
	require.NoError(t, leader.getReplica().proposeUncheckedChange(Configuration{Voters: incoming}))
	waitUntil(t, "the configuration is joint", func() bool { return leader.getReplica().Status().Configuration.IsJoint() })
	require.NoError(t, leader.host.log.WaitDurable())
	for _, s := range c.stores {
		s.stop()
	}
	durable.setState(testGroup, flushed)
	leader.start()

	inspected := leader.getReplica().Inspect()
	require.Equal(t, [][]uint64{incoming, {1, 2, 3}}, [][]uint64{inspected.Voters, inspected.OutgoingVoters})
}

func TestInspectReportsTheVotersOfAnUnappliedChange(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, _ := c.pinLeader()
	for _, s := range c.stores {
		if s != leader {
			s.stop()
		}
	}
	incoming := []uint64{leader.id, 8, 9}
	require.NoError(t, leader.getReplica().proposeUncheckedChange(Configuration{Voters: incoming}))
	waitUntil(t, "the change is in the log", func() bool { return len(leader.getReplica().log.FindConfigurationIndexes(0)) > 0 })
	require.NoError(t, leader.host.log.WaitDurable())
	leader.stop()
	leader.start()

	inspected := leader.getReplica().InspectWithLog()
	require.False(t, inspected.LogUnreadable)
	require.Equal(t, []uint64{1, 2, 3}, inspected.Voters)
	require.Len(t, inspected.LoggedVoters, 1)
	require.Equal(t, incoming, inspected.LoggedVoters[0].StoreIds)
}

func TestInspectGroupsIncludesAReplicaWhoseStateIsBeingReplaced(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	host, replica := c.stores[1].host, c.stores[1].getReplica()
	require.True(t, replica.Retire(1<<40))
	var actual uint64
	require.NoError(t, host.ReplaceState(replica, func() error {
		actual = host.InspectGroups()[testGroup].GetAppliedIndex()
		return nil
	}))
	require.Equal(t, replica.Inspect().AppliedIndex, actual)
}

func TestTaskOfARetiredReplicaReadsItsTail(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	replica := c.stores[1].getReplica()
	// The test stands for the receipt of a snapshot.
	replica.mutex.Lock()
	replica.tasks.Add(1)
	replica.mutex.Unlock()
	defer replica.tasks.Done()
	require.True(t, replica.Retire(1<<40))
	_, commitIndex, err := replica.ReadTail(replica.FirstIndex())
	require.NoError(t, err)
	require.NotZero(t, commitIndex)
}
