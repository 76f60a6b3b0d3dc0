package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

func TestReplicaThatWasRemovedWithAHigherTermRejoins(t *testing.T) {
	t.Parallel()
	c, voters := startGroup(t, 4, nil), []uint64{1, 2, 3}
	c.changeConfiguration(voters, []uint64{4})
	c.waitForConvergence(testGroup, 1, 2, 3, 4)
	c.changeConfiguration(voters, nil)
	removed := c.stores[4]
	// The restart discards the heartbeats that are under way.
	removed.stop()
	removed.start()
	require.NoError(t, removed.host.RemoveReplica(testGroup))
	log := removed.host.log.Group(testGroup)
	require.NoError(t, log.Commit(raftlog.Write{HardState: &raftlog.HardState{Term: log.HardState().Term + 1000, Vote: removed.id}}))
	c.changeConfiguration(voters, []uint64{4})
	waitUntil(t, "the store has a replica", func() bool { return removed.getReplica() != nil })
	c.waitForConvergence(testGroup, 1, 2, 3, 4)
}

func TestAppliedStateThatContradictsTheCommittedLogIsCorrupt(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	damaged := c.stores[3]
	state := damaged.getMachine(testGroup).getState()
	c.waitForConvergence(testGroup, 1, 2, 3)
	damaged.stop()
	state.applied.Term += 32
	damaged.durable.setState(testGroup, state)
	_, err := Open(damaged.buildOptions())
	require.ErrorIs(t, err, ErrCorrupt)
}

// A store keeps a replica for the vault while its state is behind that index.
func TestUnverifiedReplicaReportsItsDurableCommitIndex(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	rebooted := c.stores[3]
	committedIndex := rebooted.getMachine(testGroup).getState().applied.Index
	c.waitForConvergence(testGroup, 1, 2, 3)
	rebooted.losePower()
	rebooted.isIsolated.Store(true)
	rebooted.start()
	status := rebooted.getReplica().Status()
	require.False(t, status.Verified)
	require.GreaterOrEqual(t, rebooted.getReplica().FindCommitIndex(), committedIndex)
}
