package multiraft

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/raft/raftlog"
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
		first, second = Claim{Group: 1, Term: c.moveLeader(1, 1)}, Claim{Group: 2, Term: c.moveLeader(2, 1)}
		outcomes := confirmClaims(t, c.stores[1].host, first, second)
		return outcomes[0] && outcomes[1]
	})
	require.Equal(t, []bool{false, false}, confirmClaims(t, c.stores[1].host, Claim{Group: 1, Term: first.Term - 1}, Claim{Group: 99, Term: first.Term}))
	require.Equal(t, []bool{false}, confirmClaims(t, c.stores[2].host, first))

	for _, id := range []uint64{3, 4, 5} {
		c.stores[id].stop()
	}
	waitUntil(t, "the group with a quorum is confirmed", func() bool {
		outcomes := confirmClaims(t, c.stores[1].host, second, Claim{Group: 1, Term: c.moveLeader(1, 1)})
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
		require.Equal(t, []bool{false}, confirmClaims(t, old.host, Claim{Group: testGroup, Term: term}))
	}
}

func TestGatewayStoreReplacesTheRoundOnlyIfItCompletesAQuorum(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 4, nil)
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	term := c.moveLeader(testGroup, 1)
	leader := c.stores[1]
	leader.getReplica().mutex.Lock()
	defer leader.getReplica().mutex.Unlock()
	leader.isIsolated.Store(true)
	require.Zero(t, c.stores[2].host.ReadConfirmableTerm(testGroup+1))

	outcomes := make(chan Confirmation, 5)
	claims := []Claim{{GatewayStoreID: 2}, {GatewayStoreID: 1}, {GatewayStoreID: 4}, {GatewayStoreID: 99}, {}}
	for i := range claims {
		claims[i].Group, claims[i].Term = testGroup, term
	}
	require.NoError(t, leader.host.ConfirmLeadership(claims, func(confirmations []Confirmation) {
		for _, confirmation := range confirmations {
			outcomes <- confirmation
		}
	}))
	require.Len(t, outcomes, 1)
	require.Equal(t, Confirmation{Claim: claims[0], Confirmed: true}, <-outcomes)

	// Once a later leader exists, no other voter can be a gateway store of the old term.
	c.commit(testGroup, "newer")
	require.Greater(t, min(c.stores[2].host.ReadConfirmableTerm(testGroup), c.stores[3].host.ReadConfirmableTerm(testGroup)), term)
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
		return confirmClaims(t, leader.host, Claim{Group: testGroup, Term: term})[0]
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
	c := startGroup(t, 3, func(o *Options) { o.ElectionTimeout = time.Second })
	require.NoError(t, c.stores[1].getReplica().Campaign())
	leader, term := c.waitForLeader(testGroup)
	leader.isIsolated.Store(true)
	// The lock keeps the leader from noticing its isolation.
	host, replica := leader.host, leader.getReplica()
	replica.mutex.Lock()
	claims := slices.Repeat([]Claim{{Group: testGroup, Term: term}}, MaxPendingClaims)
	failedCount := 0
	report := func(confirmations []Confirmation) {
		for _, confirmation := range confirmations {
			require.False(t, confirmation.Confirmed)
			failedCount++
		}
	}
	require.NoError(t, host.ConfirmLeadership(claims, report))
	require.ErrorIs(t, host.ConfirmLeadership(make([]Claim, 1), report), ErrOverloaded)
	replica.mutex.Unlock()
	require.NoError(t, host.Close())
	require.Equal(t, MaxPendingClaims, failedCount)
	require.ErrorIs(t, host.ConfirmLeadership(make([]Claim, 1), report), ErrStopped)
}

func TestBusyStoreDefersARoundOnlyIfAllItsClaimsAllowThat(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	isDeferred := func() bool {
		return c.stores[leader.id%3+1].hasDeferrableRequest.Load() || c.stores[(leader.id+1)%3+1].hasDeferrableRequest.Load()
	}
	confirm := func(claims ...Claim) {
		waitUntil(t, "the claims are confirmed", func() bool { return !slices.Contains(confirmClaims(t, leader.host, claims...), false) })
	}
	urgent, deferrable := Claim{Group: testGroup, Term: term}, Claim{Group: testGroup, Term: term, IsDeferrable: true}
	leader.host.output.followerWriteTime.Store(int64(-time.Hour))
	confirm(deferrable)
	require.False(t, isDeferred(), "an idle store")
	leader.host.output.followerWriteTime.Store(int64(time.Since(clockOrigin) + time.Hour))
	confirm(deferrable, urgent)
	require.False(t, isDeferred())
	confirm(deferrable)
	require.True(t, isDeferred())
}
