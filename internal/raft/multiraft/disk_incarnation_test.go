package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// moveToAnotherHost restarts the store with an empty runtime directory. The result stops it, and returns it to its first host and disk.
func (s *testStore) moveToAnotherHost() (moveBack func()) {
	s.stop()
	older, firstMark := s.copyDisk(), s.runtimeDirectory
	s.runtimeDirectory = vfs.NewMem()
	s.start()
	waitUntil(s.cluster.t, "the store is verified on its second host", s.getReplica().IsVerified)
	return func() {
		s.restoreDisk(older)
		s.runtimeDirectory = firstMark
	}
}

func TestNewVoterKnowsTheIncarnationOfAStoreThatItNeverReached(t *testing.T) {
	t.Parallel()
	for _, isLearnerBeforeMove := range []bool{false, true} {
		t.Run(fmt.Sprint("is_learner_before_move=", isLearnerBeforeMove), func(t *testing.T) {
			t.Parallel()
			c := startGroup(t, 4, nil)
			moved, joined := c.stores[2], c.stores[4]
			joined.unreachableID.Store(moved.id)
			moved.cannotLead.Store(true)
			joined.cannotLead.Store(true)
			addLearner := func() {
				c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
				c.waitForConvergence(testGroup, 1, 2, 3, 4)
			}
			if isLearnerBeforeMove {
				addLearner()
			}
			moveBack := moved.moveToAnotherHost()
			addLearner()
			c.changeConfiguration([]uint64{1, 2, 4}, nil)
			c.waitForConvergence(testGroup, 1, 2, 4)
			c.stores[3].stop()
			joined.stop()
			c.commit(testGroup, "revocation")
			c.stores[1].stop()

			moveBack()
			joined.unreachableID.Store(0)
			moved.start()
			joined.start()
			waitUntil(t, "the older disk is detected or resumes", func() bool { return moved.getReplica().Inspect().OlderCopy || moved.getReplica().IsVerified() })
			moved.waitForTicks()
			require.False(t, moved.getReplica().IsVerified())
			c.stores[1].start()
			require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 4), "revocation")
		})
	}
}

func TestSupersededProcessStopsWhileItsDiskHangs(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	superseded := c.stores[2]
	superseded.host.SetSyncDelay(time.Hour)
	defer superseded.host.SetSyncDelay(0)
	c.stores[1].host.incarnations.record(map[uint64]uint64{superseded.id: newIncarnation(superseded.host.incarnations.getOwn())})
	waitUntil(t, "the replica stops", func() bool { return !superseded.getReplica().IsVerified() })
	require.ErrorContains(t, superseded.host.Err(), "newer than this process")
	superseded.host.SetSyncDelay(0)
	require.Error(t, <-superseded.runResult)
	superseded.runResult <- nil
}

func TestRestartedDuplicateDoesNotSupersedeTheProcessAtTheAddress(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	first := c.stores[2]
	first.isIsolated.Store(true)
	volume := first.copyDisk()
	first.server.Stop()
	duplicate := &testStore{
		cluster: c, id: 2, disk: first.disk, durable: first.durable, runtimeDirectory: first.runtimeDirectory,
		host: first.host, server: first.server, runResult: first.runResult,
	}
	// The peers now dial a second host.
	second := first
	second.disk, second.durable, second.runtimeDirectory = volume.disk, volume.durable, vfs.NewMem()
	second.start()
	second.isIsolated.Store(false)
	require.ErrorContains(t, <-duplicate.runResult, "newer than this process")
	c.waitForConvergence(testGroup, 1, 2, 3)

	duplicate.start()
	defer duplicate.server.Stop()
	waitUntil(t, "one process stops", func() bool { return duplicate.host.Err() != nil || second.host.Err() != nil })
	require.NoError(t, duplicate.host.Close())
	require.NoError(t, second.host.Err())
	require.ErrorContains(t, <-duplicate.runResult, "stop one of the two processes")
	c.waitForConvergence(testGroup, 1, 2, 3)
}

func TestGatewayStoreDoesNotCountWithASupersededProcess(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	leader.isIsolated.Store(true)
	gatewayStore := c.stores[leader.id%3+1]
	current := Claim{
		Group: testGroup, Term: term, GatewayStoreID: gatewayStore.id,
		GatewayStoreIncarnation: gatewayStore.host.incarnations.getOwn(), LeaderIncarnation: leader.host.incarnations.getOwn(),
	}
	supersededGatewayStore, supersededLeader := current, current
	supersededGatewayStore.GatewayStoreIncarnation--
	supersededLeader.LeaderIncarnation++
	claims := []Claim{current, supersededGatewayStore, supersededLeader}
	outcomes := make(chan Confirmation, len(claims))
	require.NoError(t, leader.host.ConfirmLeadership(claims, func(confirmations []Confirmation) {
		for _, confirmation := range confirmations {
			outcomes <- confirmation
		}
	}))
	for range claims {
		outcome := <-outcomes
		require.Equal(t, outcome.Claim == current, outcome.Confirmed, "index=%d", outcome.Index)
	}
}

// rebootUntilAnswered reboots store 2 while store 1 is down, and returns once store 3 has replied.
func (c *testCluster) rebootUntilAnswered() {
	rebooted := c.stores[2]
	rebooted.losePower()
	rebooted.start()
	waitUntil(c.t, "store 3 has replied", func() bool { return len(rebooted.getReplica().Status().AwaitedStores) == 1 })
}

func TestRepeatedRebootsDoNotMakeAnIntactDiskOlder(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.stores[1].stop()
	for range 20 {
		c.rebootUntilAnswered()
		require.False(t, c.stores[2].getReplica().Inspect().OlderCopy)
	}
}

func TestEvidenceOfAnOlderDiskSurvivesReboots(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	moveBack := c.stores[2].moveToAnotherHost()
	c.stores[1].stop()
	moveBack()
	for range 20 {
		c.rebootUntilAnswered()
		require.True(t, c.stores[2].getReplica().Inspect().OlderCopy)
		require.NoError(t, c.stores[2].host.log.WaitDurable())
	}
}

func TestSupersededProcessKeepsTheEvidenceAgainstItsDisk(t *testing.T) {
	t.Parallel()
	tested := startGroup(t, 3, nil).stores[2].host.incarnations
	require.True(t, tested.use(tested.getOwn()))
	_, isFatal := tested.supersede(tested.getOwn() + 1)
	require.True(t, isFatal)
	// The verifier does this until the host has stopped, because all replicas were verified in the earlier incarnation.
	tested.recordOlderCopy(false)
	tested.mutex.Lock()
	defer tested.mutex.Unlock()
	require.True(t, tested.stored.OlderCopy)
}
