package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// shutDownInOrder is stop after SIGTERM.
func (s *testStore) shutDownInOrder() {
	for _, storeID := range s.host.listPeerVoters() {
		isRunning := s.cluster.stores[storeID].host != nil
		waitUntil(s.cluster.t, "exactly the running voters are connected", func() bool { return s.host.getPeer(storeID).wasConnected.Load() == isRunning })
	}
	s.host.isOrderlyStop.Store(true)
	s.stop()
}

// sealStore2 stops store 1, and then store 2 with store 3 as its witness.
func sealStore2(t *testing.T, storeCount int) *testCluster {
	c := startGroup(t, storeCount, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[1].stop()
	c.commit(testGroup, "sealed")
	sealed := c.stores[2].getReplica()
	c.stores[2].shutDownInOrder()
	require.NotZero(t, sealed.record.Seal.GetNonce())
	return c
}

func TestOrderlyRebootsNeedOnlyTheWitness(t *testing.T) {
	t.Parallel()
	c := sealStore2(t, 3)
	for _, storeID := range []uint64{2, 2, 3, 2} {
		rebooted := c.stores[storeID]
		if rebooted.host != nil {
			rebooted.shutDownInOrder()
		}
		rebooted.bootCount++
		rebooted.start()
		require.Contains(t, c.waitForConvergence(testGroup, 2, 3), "sealed")
	}
	c.stores[1].start()
	c.waitForConvergence(testGroup, 1, 2, 3)
}

func TestOrderlyStopAmongRunningVotersLeavesNoSeal(t *testing.T) {
	t.Parallel()
	for _, remainingID := range []uint64{1, 3} {
		c := startGroup(t, 3, nil)
		c.stores[2].shutDownInOrder()
		c.stores[4-remainingID].stop()
		c.stores[2].start()
		c.waitForConvergence(testGroup, 2, remainingID)
	}
}

func TestAnyTwoVotersResumeAfterAllHaveStoppedInTurn(t *testing.T) {
	t.Parallel()
	for _, restartedIDs := range [][]uint64{{1, 2}, {1, 3}, {2, 3}} {
		c := startGroup(t, 3, nil)
		for storeID := range uint64(3) {
			c.stores[storeID+1].shutDownInOrder()
		}
		for _, storeID := range restartedIDs {
			c.stores[storeID].start()
		}
		c.waitForConvergence(testGroup, restartedIDs...)
	}
}

// Store 1's last call does not reach store 2, whose server has closed at the same time.
func TestAnnouncedStopOfAVoterLeavesNoSeal(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	waitUntil(t, "store 2 has the announcement", func() bool {
		c.stores[1].host.AnnounceStop()
		return c.stores[2].host.getPeer(1).stopTime.Load() != nil
	})
	c.stores[1].stop()
	stopped := c.stores[2].getReplica()
	c.stores[2].shutDownInOrder()
	require.Nil(t, stopped.record.Seal)
}

func TestVoterThatStoppedLongAgoCountsAsFailed(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.stores[1].shutDownInOrder()
	c.stores[2].host.getPeer(1).stopTime.Store(new(time.Now().Add(-clusterStopDuration)))
	c.stores[2].shutDownInOrder()
	c.stores[2].bootCount++
	c.stores[2].start()
	c.waitForConvergence(testGroup, 2, 3)
}

// Store 1 resumes with store 3's report, and so never asks store 2 for one.
func TestVoterThatHasRestartedCountsAsFailed(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[1].shutDownInOrder()
	require.NotNil(t, c.stores[2].host.getPeer(1).stopTime.Load())
	c.stores[2].isIsolated.Store(true)
	c.stores[1].start()
	c.waitForConvergence(testGroup, 1, 3)
	c.stores[2].isIsolated.Store(false)
	c.commit(testGroup, "restarted")
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.waitUntilAbleToSeal()
	c.stores[1].stop()
	sealed := c.stores[2].getReplica()
	c.stores[2].shutDownInOrder()
	require.NotZero(t, sealed.record.Seal.GetNonce())
}

// A partition has held back the last call of store 1's earlier process.
func TestDelayedStopAnnouncementOfARestartedVoterPreventsNoSeal(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	delayed := &nodepb.DepositSealRequest{Header: c.stores[1].host.newHeader(2)}
	c.stores[1].stop()
	c.stores[1].start()
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.waitUntilAbleToSeal()
	client, err := c.stores[1].host.dialPeer(2, transport.LaneControl)
	require.NoError(t, err)
	_, err = client.DepositSeal(t.Context(), delayed, grpc.WaitForReady(true))
	require.NoError(t, err)
	waitUntil(t, "store 1 counts as running", func() bool { return c.stores[2].host.getPeer(1).stopTime.Load() == nil })
	c.waitUntilAbleToSeal()
	c.stores[1].stop()
	sealed := c.stores[2].getReplica()
	c.stores[2].shutDownInOrder()
	require.NotZero(t, sealed.record.Seal.GetNonce())
}

func TestWitnessDropsAnOldSeal(t *testing.T) {
	t.Parallel()
	c := sealStore2(t, 3)
	witness := c.stores[3].getReplica()
	witness.mutex.Lock()
	witness.heldSeals[2].depositTime = time.Now().Add(-maxSealAge)
	witness.mutex.Unlock()
	c.stores[2].bootCount++
	c.stores[2].start()
	c.requireWaitingForStore1()
}

func TestCopyOfASealedDiskCannotUseTheSealAgain(t *testing.T) {
	t.Parallel()
	for firstRebootCount := range 2 {
		for secondRebootCount := range 2 {
			t.Run(fmt.Sprintf("reboots=%d,%d", firstRebootCount, secondRebootCount), func(t *testing.T) {
				t.Parallel()
				c := sealStore2(t, 3)
				sealed := c.stores[2]
				// The second copy has the incarnation that claims the seal.
				copies := []diskImage{sealed.copyDisk()}
				sealed.bootCount += firstRebootCount
				sealed.isIsolated.Store(true)
				sealed.start()
				copies = append(copies, sealed.copyDisk())
				sealed.isIsolated.Store(false)
				c.stores[1].start()
				c.waitForConvergence(testGroup, 1, 2, 3)
				c.stores[3].isIsolated.Store(true)
				c.commit(testGroup, "revocation")
				c.stores[1].stop()
				for _, older := range copies {
					sealed.restoreDisk(older)
					sealed.bootCount += secondRebootCount
					c.stores[3].isIsolated.Store(false)
					sealed.start()
					c.requireWaitingForStore1()
				}
				c.stores[1].start()
				require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "revocation")
			})
		}
	}
}

// Only the witness knows that the sealed disk has run on a second host, so the first host's mark is not enough.
func TestSealedDiskDoesNotResumeWithoutItsWitness(t *testing.T) {
	t.Parallel()
	c := sealStore2(t, 3)
	moveBack := c.stores[2].moveToAnotherHost()
	c.commit(testGroup, "revocation")
	c.stores[3].stop()
	moveBack()
	c.stores[2].start()
	c.stores[1].start()
	waitUntil(t, "store 1 has resumed", c.stores[1].getReplica().IsVerified)
	c.stores[2].waitForTicks()
	require.False(t, c.stores[2].getReplica().IsVerified())
	c.stores[3].start()
	require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "revocation")
}

func TestDiskFromBeforeASealCannotUseIt(t *testing.T) {
	t.Parallel()
	c := sealStore2(t, 3)
	sealed := c.stores[2]
	older := sealed.copyDisk()
	sealed.start()
	c.commit(testGroup, "revocation")
	sealed.shutDownInOrder()
	sealed.restoreDisk(older)
	sealed.bootCount++
	sealed.start()
	c.requireWaitingForStore1()
}

func TestRestartedWitnessSufficesOnlyWithTheMark(t *testing.T) {
	t.Parallel()
	for rebootCount := range 2 {
		c := sealStore2(t, 3)
		c.stores[3].stop()
		c.stores[3].start()
		c.stores[2].bootCount += rebootCount
		c.stores[2].start()
		if rebootCount > 0 {
			c.requireWaitingForStore1()
			c.stores[1].start()
		}
		require.Contains(t, c.waitForConvergence(testGroup, 2, 3), "sealed")
	}
}

// After the witness has left the group, another copy of the disk can be verified without it.
func TestConfigurationChangeVoidsASeal(t *testing.T) {
	t.Parallel()
	c := sealStore2(t, 4)
	c.stores[1].start()
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	c.stores[1].stop()
	c.stores[2].bootCount++
	c.stores[2].start()
	c.requireWaitingForStore1()
}

// missBootstrap lets stores 1 and 3 form the group and commit, before store 2 has created its replica.
func missBootstrap(t *testing.T) *testCluster {
	c := newTestCluster(t, 3, func(options *Options) { options.IsNewStore = true })
	c.configure = nil
	c.stores[2].stop()
	for _, storeID := range []uint64{1, 3} {
		require.NoError(t, c.stores[storeID].host.Bootstrap(testGroup, []uint64{1, 2, 3}))
	}
	c.commit(testGroup, "first")
	return c
}

func TestFirstIncarnationNeedsOneVoterAfterAMissedBootstrap(t *testing.T) {
	t.Parallel()
	c := missBootstrap(t)
	c.stores[1].stop()
	c.stores[2].start()
	require.NoError(t, c.stores[2].host.Bootstrap(testGroup, []uint64{1, 2, 3}))
	require.Contains(t, c.waitForConvergence(testGroup, 2, 3), "first")
}

func TestLeaderContactBeforeTheBootstrapCallNeedsOneVoter(t *testing.T) {
	t.Parallel()
	c, voters := missBootstrap(t), []uint64{1, 2, 3}
	c.configure = func(options *Options) { options.ListBootstrapVoters = func(uint32) []uint64 { return voters } }
	leader, _ := c.waitForLeader(testGroup)
	c.stores[4-leader.id].stop()
	late := c.stores[2]
	late.start()
	late.host.contacts <- leaderContact{group: testGroup, term: leader.getReplica().Status().Term, leaderID: leader.id}
	waitUntil(t, "the contact has created the replica", func() bool { return late.getReplica() != nil })
	require.NoError(t, late.host.Bootstrap(testGroup, voters))
	require.Contains(t, c.waitForConvergence(testGroup, 2, leader.id), "first")
}

func TestDiskFromBeforeTheBootstrapWaitsForEveryVoter(t *testing.T) {
	t.Parallel()
	for rebootCount := range 2 {
		c := missBootstrap(t)
		late := c.stores[2]
		older := late.copyDisk()
		c.stores[3].isIsolated.Store(true)
		late.start()
		require.NoError(t, late.host.Bootstrap(testGroup, []uint64{1, 2, 3}))
		c.commit(testGroup, "revocation")
		c.stores[1].stop()
		late.restoreDisk(older)
		late.bootCount += rebootCount
		c.stores[3].isIsolated.Store(false)
		late.start()
		require.NoError(t, late.host.Bootstrap(testGroup, []uint64{1, 2, 3}))
		c.requireWaitingForStore1()
	}
}

// The older copy claims the seal, and catches up in so few frames that the sealed disk still reaches its mark.
func TestSealedDiskDoesNotContinueTheIncarnationOfAnotherCopy(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	sealed := c.stores[2]
	older := sealed.copyDisk()
	c.stores[1].stop()
	for range 100 {
		require.NoError(t, sealed.host.log.Probe())
	}
	sealed.shutDownInOrder()
	current := sealed.copyDisk()
	sealed.restoreDisk(older)
	sealed.bootCount++
	sealed.start()
	c.stores[1].start()
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[3].isIsolated.Store(true)
	c.commit(testGroup, "revocation")
	c.stores[1].stop()
	sealed.restoreDisk(current)
	c.stores[3].isIsolated.Store(false)
	sealed.start()
	c.requireWaitingForStore1()
}

// Two copies of the sealed disk boot. The one with the higher incarnation reaches only store 1, and stops unverified.
func TestResumedSealedDiskOutlastsAnIncarnationThatWasNeverVerified(t *testing.T) {
	t.Parallel()
	c := sealStore2(t, 3)
	sealed := c.stores[2]
	original, copies := sealed.copyDisk(), map[uint64]func(){}
	sealed.isIsolated.Store(true)
	for len(copies) < 2 {
		sealed.restoreDisk(original)
		image, mark := sealed.copyDisk(), vfs.NewMem()
		startCopy := func() {
			sealed.restoreDisk(image)
			sealed.runtimeDirectory = mark
			sealed.start()
		}
		startCopy()
		copies[sealed.host.incarnations.getOwn()] = startCopy
	}
	incarnations := slices.Sorted(maps.Keys(copies))
	c.stores[3].isIsolated.Store(true)
	copies[incarnations[1]]()
	sealed.isIsolated.Store(false)
	c.stores[1].start()
	waitUntil(t, "store 1 knows the higher incarnation", func() bool { return c.stores[1].host.incarnations.getHighest(sealed.id) == incarnations[1] })
	require.NoError(t, c.stores[1].host.log.WaitDurable())
	c.stores[1].stop()

	copies[incarnations[0]]()
	c.stores[3].isIsolated.Store(false)
	c.waitForConvergence(testGroup, 2, 3)
	c.stores[1].start()
	waitUntil(t, "store 2 has heard of that incarnation", func() bool {
		return sealed.host.Err() != nil || sealed.host.incarnations.getOwn() > incarnations[1]
	})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, sealed.host.Err()) })
	require.NoError(t, sealed.host.Close())
	require.Error(t, <-sealed.runResult)
	sealed.runResult <- nil
}
