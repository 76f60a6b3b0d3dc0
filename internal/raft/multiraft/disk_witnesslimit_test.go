package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

// waitForExclusion waits until store 1 rules out a seal of store 2 with store 3, or no longer does.
func (c *testCluster) waitForExclusion(expected bool) {
	waitUntil(c.t, "store 1 has the expected limit", func() bool { return ExcludesWitness(c.stores[1].getReplica().Inspect(), 2, 3) == expected })
}

// waitForUnlimitedWitnesses waits until no peer may hold an active limit of the store.
func (s *testStore) waitForUnlimitedWitnesses() {
	waitUntil(s.cluster.t, "the store has withdrawn its limits", func() bool {
		sent, _ := s.host.incarnations.getActiveLimits()
		return len(sent) == 0
	})
}

// waitUntilAbleToSeal waits until each store has heard from its peer voters, and has withdrawn its limits.
func (c *testCluster) waitUntilAbleToSeal() {
	for _, s := range c.stores {
		for _, storeID := range s.host.listPeerVoters() {
			waitUntil(c.t, "the voter has reported", func() bool { return s.host.getHealth(storeID) != nil })
		}
		s.waitForUnlimitedWitnesses()
	}
}

func TestWitnessLimitPreventsASealUntilItIsWithdrawn(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"withdrawn", "receiver fails", "sender restarts", "sender is rolled back"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			c := startGroup(t, 3, nil)
			c.waitForConvergence(testGroup, 1, 2, 3)
			receiver, sender, witness := c.stores[1], c.stores[2], c.stores[3]
			waitUntil(t, "the witness has reported", func() bool { return sender.host.getHealth(witness.id) != nil })
			older := sender.copyDisk()
			witness.stop()
			c.waitForExclusion(true)
			switch variant {
			case "withdrawn":
				witness.start()
				sender.waitForUnlimitedWitnesses()
				require.False(t, ExcludesWitness(receiver.getReplica().Inspect(), sender.id, witness.id))
			case "sender is rolled back":
				sender.restoreDisk(older)
				sender.bootCount++
				sender.start()
				sender.host.getPeer(receiver.id).isSendingLimit.Store(true) // The receiver fails before the withdrawal.
				witness.start()
				c.waitForConvergence(testGroup, 1, 2, 3)
			}
			if receiver.stop(); variant == "sender restarts" {
				sender.stop()
				sender.start()
			}
			if witness.host == nil {
				witness.start()
			}
			c.waitForConvergence(testGroup, 2, 3)
			stopped := sender.getReplica()
			sender.shutDownInOrder()
			require.Equal(t, variant == "withdrawn", stopped.record.Seal != nil)
		})
	}
}

func TestOrderlyStopWithoutASealLeavesADurableLimit(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.stores[2].shutDownInOrder()
	c.stores[1].losePower()
	c.stores[1].start()
	c.waitForExclusion(true)
}

func TestLimitDoesNotExcludeTheWitnessOfALoggedSeal(t *testing.T) {
	t.Parallel()
	c := sealStore2(t, 3)
	require.Equal(t, []uint64{3}, c.stores[3].getReplica().Inspect().WitnessLimits[2].GetStoreIds())
	c.stores[3].stop()
	c.stores[1].start()
	c.stores[2].start()
	waitUntil(t, "store 1 has resumed", c.stores[1].getReplica().IsVerified)
	c.stores[2].shutDownInOrder()
	require.False(t, ExcludesWitness(c.stores[1].getReplica().Inspect(), 2, 3))
}

// Store 2 runs on a backup, while its own disk has a seal with store 3. In a second group, which store 3 is not in, it is verified.
func TestStoreWithAnUnverifiedReplicaSendsNoLimit(t *testing.T) {
	t.Parallel()
	const secondGroup = testGroup + 1
	c := startGroup(t, 4, nil)
	c.bootstrap(secondGroup, 1, 2, 4)
	holder, sender := c.stores[1], c.stores[2]
	c.waitUntilAbleToSeal()
	backup := sender.copyDisk()
	holder.stop()
	sealed := sender.getReplica()
	sender.shutDownInOrder()
	require.EqualValues(t, 3, sealed.record.Seal.GetWitnessStoreId())
	c.stores[3].isIsolated.Store(true)
	sender.restoreDisk(backup)
	sender.bootCount++
	sender.start()
	holder.start()
	c.waitForConvergence(secondGroup, 1, 2, 4)
	waitUntil(t, "store 2 has called store 1", func() bool { return sender.host.getPeer(holder.id).limitIncarnation.Load() != 0 })

	c.stores[4].stop()
	waitUntil(t, "store 2 has lost store 4", func() bool { return sender.host.getPeer(4).contactTime.Load().IsZero() })
	sender.waitForTicks()
	require.False(t, ExcludesWitness(holder.getReplica().Inspect(), sender.id, 3), "after the loss of a voter")
	sender.shutDownInOrder()
	require.False(t, ExcludesWitness(holder.getReplica().Inspect(), sender.id, 3), "after an orderly stop")
}

func TestLimitOfAnEarlierReleaseExcludesNoWitness(t *testing.T) {
	t.Parallel()
	const senderID = 9
	holder, limit := startGroup(t, 3, nil).stores[1], &nodepb.WitnessLimit{Active: true}
	require.True(t, holder.host.incarnations.storeReceivedLimit(senderID, limit))
	require.NotContains(t, holder.getReplica().Inspect().WitnessLimits, uint64(senderID))
	require.False(t, ExcludesWitness(&nodepb.InspectedReplica{WitnessLimits: map[uint64]*nodepb.WitnessLimit{senderID: limit}}, senderID, 3))
}

func TestDelayedLimitDoesNotReplaceItsWithdrawal(t *testing.T) {
	t.Parallel()
	const senderID = 2
	receiver := newTestCluster(t, 1, nil).stores[1].host.incarnations
	receiver.record(map[uint64]uint64{senderID: 7})
	require.True(t, receiver.storeReceivedLimit(senderID, &nodepb.WitnessLimit{Incarnation: 7, Sequence: 2}))
	require.False(t, receiver.storeReceivedLimit(senderID, &nodepb.WitnessLimit{Incarnation: 7, Sequence: 1, Active: true}))
	require.False(t, receiver.storeReceivedLimit(senderID, &nodepb.WitnessLimit{Incarnation: 6, Sequence: 3, Active: true}))
}

func TestUnverifiedReplicaMayHaveASealedCopyUntilSealsExpire(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	require.Zero(t, c.stores[2].getReplica().Inspect().RemainingSealLifetime)
	c.stores[3].stop()
	c.stores[2].losePower()
	c.stores[2].start()
	rebooted := c.stores[2].getReplica()
	require.Positive(t, rebooted.Inspect().RemainingSealLifetime)
	rebooted.mutex.Lock()
	rebooted.verifier.startTime = time.Now().Add(-sealExpiryWait - time.Second)
	rebooted.mutex.Unlock()
	require.Zero(t, rebooted.Inspect().RemainingSealLifetime)
}

func TestReplyOfALostVoterWithdrawsTheLimit(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	holder, sender, witness := c.stores[1], c.stores[2], c.stores[3]
	stalledLink := witness.host.getPeer(sender.id).controlLink
	stalledLink.sendMutex.Lock()
	defer stalledLink.sendMutex.Unlock()
	c.waitForExclusion(true)

	waitUntil(t, "the limit is withdrawn", func() bool {
		err := sender.host.sendWitnessLimit(t.Context(), witness.id, new(nodepb.WitnessLimit))
		return err == nil && !ExcludesWitness(holder.getReplica().Inspect(), sender.id, witness.id)
	})
}
