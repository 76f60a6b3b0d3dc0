package multiraft

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/raftlog"
)

// confirmClaims waits for all outcomes. A claim that is reported twice makes the WaitGroup panic.
func confirmClaims(t testing.TB, host *Host, claims ...Claim) []bool {
	outcomes := make([]bool, len(claims))
	var pending sync.WaitGroup
	pending.Add(len(claims))
	require.NoError(t, host.ConfirmLeadership(claims, func(confirmations []Confirmation) {
		for _, confirmation := range confirmations {
			outcomes[confirmation.Index] = confirmation.Confirmed && confirmation.Claim == claims[confirmation.Index]
			pending.Done()
		}
	}))
	pending.Wait()
	return outcomes
}

func TestEachClaimIsConfirmedByItsOwnQuorum(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.bootstrap(1, 1, 2, 3)
	c.bootstrap(2, 1, 4, 5)
	var first, second Claim
	waitUntil(t, "both claims are confirmed", func() bool {
		first, second = Claim{1, c.moveLeader(1, 1)}, Claim{2, c.moveLeader(2, 1)}
		outcomes := confirmClaims(t, c.stores[1].host, first, second)
		return outcomes[0] && outcomes[1]
	})
	require.Equal(t, []bool{false, false}, confirmClaims(t, c.stores[1].host, Claim{1, first.Term - 1}, Claim{99, first.Term}))
	require.Equal(t, []bool{false}, confirmClaims(t, c.stores[2].host, first))

	for _, id := range []uint64{3, 4, 5} {
		c.stores[id].stop()
	}
	waitUntil(t, "the group with a quorum is confirmed", func() bool {
		outcomes := confirmClaims(t, c.stores[1].host, second, Claim{1, c.moveLeader(1, 1)})
		require.False(t, outcomes[0])
		return outcomes[1]
	})
}

// Holding the replica's lock stands for a paused process: it still believes that it leads.
func TestDeposedLeaderIsNotConfirmed(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	old, term := c.waitForLeader(testGroup)
	old.isIsolated.Store(true)
	old.getReplica().mutex.Lock()
	defer old.getReplica().mutex.Unlock()
	c.commit(testGroup, "newer")
	old.isIsolated.Store(false)
	for range 5 {
		require.Equal(t, []bool{false}, confirmClaims(t, old.host, Claim{testGroup, term}))
	}
}

func TestConfirmationDoesNotWaitForTheDisk(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	waitUntil(t, "the claim is confirmed while every log writer is blocked", func() bool {
		leader, term := c.waitForLeader(testGroup)
		unblock, blocked := make(chan struct{}), sync.WaitGroup{}
		defer close(unblock)
		for _, s := range c.stores {
			blocked.Add(1)
			require.NoError(t, s.getReplica().log.Enqueue(raftlog.Write{}, func(error) { blocked.Done(); <-unblock }))
		}
		blocked.Wait()
		return confirmClaims(t, leader.host, Claim{testGroup, term})[0]
	})
}

func TestJointClaimNeedsBothMajorities(t *testing.T) {
	configuration := Configuration{Voters: []uint64{1, 4, 5}, OutgoingVoters: []uint64{1, 2, 3}}
	claim := pendingClaim{view: &termView{configuration: configuration, voters: configuration.listVoters()}}
	mask := claim.getVoterBit(1) | claim.getVoterBit(4) | claim.getVoterBit(5)
	require.False(t, claim.HasQuorum(mask))
	require.True(t, claim.HasQuorum(mask|claim.getVoterBit(2)))
}

func TestPendingClaimsAreBoundedAndFailOnClose(t *testing.T) {
	t.Parallel()
	s := &testStore{cluster: &testCluster{t: t}, id: 1, disk: vfs.NewMem(), runtimeDirectory: vfs.NewMem()}
	host, err := Open(s.buildOptions())
	require.NoError(t, err)
	failedCount := 0
	report := func(confirmations []Confirmation) {
		for _, confirmation := range confirmations {
			require.False(t, confirmation.Confirmed)
			failedCount++
		}
	}
	require.NoError(t, host.ConfirmLeadership(make([]Claim, MaxPendingClaims), report))
	require.ErrorIs(t, host.ConfirmLeadership(make([]Claim, 1), report), ErrOverloaded)
	require.NoError(t, host.Close())
	require.Equal(t, MaxPendingClaims, failedCount)
	require.ErrorIs(t, host.ConfirmLeadership(make([]Claim, 1), report), ErrStopped)
}
