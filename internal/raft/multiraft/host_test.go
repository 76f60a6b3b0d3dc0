package multiraft

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// retainLittle makes the host truncate as soon as the state machines allow it.
func retainLittle(options *Options) { options.SegmentSize, options.RetainedLogBytes = 4<<10, 1 }

func (c *testCluster) commitMany(group uint32, prefix string, count int) (values []string) {
	for i := range count {
		values = append(values, fmt.Sprint(prefix, i, strings.Repeat("-", 1000)))
		c.commit(group, values[i])
	}
	return values
}

func TestGroupsReplicateInProposalOrder(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, func(o *Options) { o.Metrics = prometheus.NewRegistry() })
	const groupCount = 8
	for group := range uint32(groupCount) {
		c.bootstrap(group, 1, 2, 3)
	}
	for group := range uint32(groupCount) {
		var expected []string
		waitUntil(t, "one term has accepted all proposals", func() bool {
			leader, term := c.waitForLeader(group)
			expected = nil
			for i := range 200 {
				expected = append(expected, fmt.Sprint(rand.Uint64(), "-", i))
				if _, err := leader.host.Replica(group).Propose(term, []byte(expected[i])); err != nil {
					return false
				}
			}
			return leader.tryCommit(group, term, fmt.Sprint(rand.Uint64()))
		})
		values := c.waitForConvergence(group, 1, 2, 3)
		start := slices.Index(values, expected[0])
		require.Equal(t, expected, values[start:start+len(expected)])
	}
}

func TestProposeRefusesAnotherTermAFollowerAndAnOversizedEntry(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.waitForLeader(testGroup)
	_, err := leader.getReplica().Propose(term-1, []byte("refused"))
	require.ErrorIs(t, err, ErrNotLeader)
	_, err = c.stores[leader.id%3+1].getReplica().Propose(term, []byte("refused"))
	require.ErrorIs(t, err, ErrNotLeader)
	_, err = leader.getReplica().Propose(term, make([]byte, MaxProposalSize+1))
	require.ErrorContains(t, err, "expected at most")
	require.Empty(t, c.waitForConvergence(testGroup, 1, 2, 3))
}

func TestLargestProposalIsReplicated(t *testing.T) {
	// Not parallel: under the race detector, allocations of many MiB stall every cluster in the process.
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	value := strings.Repeat("x", MaxProposalSize)
	require.True(t, leader.tryCommit(testGroup, term, value))
	require.True(t, slices.Contains(c.waitForConvergence(testGroup, 1, 2, 3), value))
}

func TestStarvedStoresKeepTheirLeaderUntilTheyRecover(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	// Only a heartbeat makes the leader repeat what the follower has missed.
	follower := c.stores[leader.id%3+1]
	follower.isIsolated.Store(true)
	require.True(t, leader.tryCommit(testGroup, term, "missed"))
	follower.isIsolated.Store(false)
	waitUntil(t, "the follower has caught up", func() bool { return follower.getMachine(testGroup).hasValue("missed") })

	leader.isIsolated.Store(true)
	for _, s := range c.stores {
		expectedCount := s.tickCount.Load() + 3*electionTicks
		waitUntil(t, "the longest election timeout has passed", func() bool { return s.tickCount.Load() >= expectedCount })
		require.Equal(t, Leadership{Term: term, LeaderID: leader.id, IsLeader: s == leader}, s.getReplica().Status().Leadership)
	}
	c.setStarved(false)
	c.commit(testGroup, "after the election")
}

func TestLeaderRefusesProposalsBeyondItsUnappliedLimit(t *testing.T) {
	// Not parallel: under the race detector, allocations of many MiB stall every cluster in the process.
	c := newTestCluster(t, 1, nil)
	c.bootstrap(testGroup, 1)
	leader, term := c.waitForLeader(testGroup)
	machine, data := leader.getMachine(testGroup), make([]byte, MaxProposalSize)
	var errs []error
	machine.mutex.Lock() // Blocks Apply.
	for range maxUnappliedProposalBytes/MaxProposalSize + 1 {
		_, err := leader.getReplica().Propose(term, data)
		errs = append(errs, err)
	}
	machine.mutex.Unlock()
	require.NoError(t, errors.Join(errs[:len(errs)-1]...))
	require.ErrorIs(t, errs[len(errs)-1], ErrOverloaded)
	require.Len(t, c.waitForConvergence(testGroup, 1), len(errs)-1)
}

func TestSoleVoterCommitsAndRestartsAlone(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	c.bootstrap(testGroup, 1)
	c.commit(testGroup, "a")
	c.stores[1].losePower()
	c.stores[1].start()
	require.Equal(t, []string{"a"}, c.waitForConvergence(testGroup, 1))
	require.Equal(t, uint64(1), c.stores[1].getMachine(testGroup).getLeadership().LeaderID)
}

func TestBootstrapValidatesVotersAndIsIdempotent(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	host := c.stores[1].host
	require.ErrorContains(t, host.Bootstrap(1, []uint64{2, 3}), "expected to include")
	require.ErrorContains(t, host.Bootstrap(1, []uint64{1, 1, 2}), "distinct")
	require.Nil(t, host.Replica(1))
	c.commit(testGroup, "a")
	c.bootstrap(testGroup, 1, 2, 3)
	require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "a")
}

func TestIsolatedLeaderLosesItsUncommittedEntries(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	var old *testStore
	waitUntil(t, "an isolated leader has accepted a proposal", func() bool {
		var term uint64
		old, term = c.waitForLeader(testGroup)
		old.isIsolated.Store(true)
		_, err := old.getReplica().Propose(term, []byte("lost"))
		old.isIsolated.Store(err == nil)
		return err == nil
	})
	c.commit(testGroup, "kept")
	waitUntil(t, "the old leader is told that it has stepped down", func() bool { return !old.getMachine(testGroup).getLeadership().IsLeader })
	old.isIsolated.Store(false)
	values := c.waitForConvergence(testGroup, 1, 2, 3)
	require.Contains(t, values, "kept")
	require.NotContains(t, values, "lost")
}

func TestRestartedFollowerCatchesUpFromTheLeadersDisk(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[3].stop()
	expected := c.commitMany(testGroup, "v", 50)
	for _, id := range []uint64{1, 2} {
		c.stores[id].stop() // Empties the entry cache.
		c.stores[id].start()
	}
	c.stores[3].start()
	require.Subset(t, c.waitForConvergence(testGroup, 1, 2, 3), expected)

	replica := c.stores[3].getReplica()
	var read []string
	for index := replica.FirstIndex(); ; {
		entries, err := replica.ReadEntries(index, 1<<40, 4000)
		require.NoError(t, err)
		if len(entries) == 0 {
			break
		}
		for _, entry := range entries {
			read, index = append(read, string(entry.Data)), entry.Index+1
		}
	}
	require.Subset(t, read, expected)
}

func TestFollowerBehindTheTruncatedLogReceivesASnapshot(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, retainLittle)
	c.waitForConvergence(testGroup, 1, 2, 3)
	lastIndex := c.stores[3].getReplica().Status().LastIndex
	c.stores[3].stop()
	staleLog := c.stores[3].copyDisk().disk
	expected := c.commitMany(testGroup, "v", 40)
	for _, id := range []uint64{1, 2} {
		waitUntil(t, "the log is truncated", func() bool { return c.stores[id].getReplica().FirstIndex() > lastIndex+10 })
	}
	_, err := c.stores[1].getReplica().ReadEntries(lastIndex, lastIndex+1, 1)
	require.ErrorIs(t, err, ErrCompacted)
	c.stores[3].start()
	require.Subset(t, c.waitForConvergence(testGroup, 1, 2, 3), expected)

	// A crash between the snapshot's commit and the log's reset leaves the new state with the old log.
	c.stores[3].stop()
	c.stores[3].disk = staleLog
	c.stores[3].start()
	require.Subset(t, c.waitForConvergence(testGroup, 1, 2, 3), expected)

	// State that is older than the log's first entry cannot be repaired locally.
	c.stores[3].stop()
	c.stores[3].durable = newDurableStates()
	_, err = Open(c.stores[3].buildOptions())
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestDeadVoterIsReplacedThroughALearner(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 4, nil)
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.commit(testGroup, "before")
	c.stores[3].stop()
	waitUntil(t, "a voter that was no learner is refused", func() bool {
		leader, _ := c.waitForLeader(testGroup)
		return errors.Is(leader.getReplica().ChangeConfiguration(t.Context(), []uint64{1, 2, 4}, nil), ErrNotReady)
	})
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	c.changeConfiguration([]uint64{1, 2, 4}, nil)
	c.waitForConvergence(testGroup, 1, 2, 4)
	require.Equal(t, Configuration{Voters: []uint64{1, 2, 4}}, c.stores[4].getMachine(testGroup).getState().applied.Configuration)

	c.stores[1].stop()
	require.Contains(t, c.waitForConvergence(testGroup, 2, 4), "before")
}

func TestLeaderCanDemoteItself(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.moveLeader(testGroup, 1)
	c.changeConfiguration([]uint64{2, 3}, []uint64{1})
	c.waitForConvergence(testGroup, 1, 2, 3)
	require.False(t, c.stores[1].getReplica().Status().IsLeader)
	c.changeConfiguration([]uint64{1, 2, 3}, nil)
	c.moveLeader(testGroup, 1)
}

func TestConfigurationChangeIsValidated(t *testing.T) {
	t.Parallel()
	errZoneRule := errors.New("one zone would hold a majority")
	c := startGroup(t, 3, func(o *Options) {
		o.ValidateVoters = func(_ uint32, voters []uint64) error {
			if len(voters) < 3 {
				return errZoneRule
			}
			return nil
		}
	})
	leader, _ := c.waitForLeader(testGroup)
	require.ErrorIs(t, leader.getReplica().ChangeConfiguration(t.Context(), []uint64{1, 2}, nil), errZoneRule)
	require.ErrorContains(t, leader.getReplica().ChangeConfiguration(t.Context(), nil, nil), "at least one voter")
	require.ErrorContains(t, leader.getReplica().ChangeConfiguration(t.Context(), []uint64{1, 2, 3}, []uint64{3}), "distinct")
	require.Equal(t, []uint64{1, 2, 3}, leader.getReplica().Status().Configuration.Voters)
}

func TestRemovedReplicaKeepsItsTermAndCanRejoin(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	term := c.moveLeader(testGroup, 1)
	c.commit(testGroup, "a")
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.changeConfiguration([]uint64{1, 2}, nil)
	s := c.stores[3]
	s.isIsolated.Store(true)
	removed := s.getReplica()
	s.stop()
	s.start()
	require.NoError(t, s.host.RemoveReplica(testGroup))
	_, err := removed.Propose(term, nil)
	require.ErrorIs(t, err, ErrStopped)

	s.stop()
	s.start()
	require.NoError(t, s.host.Bootstrap(testGroup, []uint64{1, 2, 3}))
	require.Empty(t, s.host.Replicas())
	require.GreaterOrEqual(t, s.host.log.Group(testGroup).HardState().Term, term)
	require.Zero(t, s.host.log.Group(testGroup).LiveBytes())

	s.isIsolated.Store(false)
	c.changeConfiguration([]uint64{1, 2}, []uint64{3})
	c.changeConfiguration([]uint64{1, 2, 3}, nil)
	require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "a")
}

func TestIneligibleLeaderHandsOverAndIsNotChosenAgain(t *testing.T) {
	t.Parallel()
	faults := map[string]func(s *testStore, isActive bool){
		"stalled disk": func(s *testStore, isActive bool) { s.host.SetSyncDelay(selectDelay(isActive, time.Second)) },
		"slow disk":    func(s *testStore, isActive bool) { s.host.SetSyncDelay(selectDelay(isActive, 60*time.Millisecond)) },
		"skewed clock": func(s *testStore, isActive bool) { s.cannotLead.Store(isActive) },
	}
	for name, setFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startGroup(t, 3, nil)
			c.moveLeader(testGroup, 1)
			setFault(c.stores[1], true)
			waitUntil(t, "another store leads and refuses to transfer back", func() bool {
				leader, term := c.waitForLeader(testGroup)
				_, _ = leader.getReplica().Propose(term, []byte("load"))
				if leader.id == 1 {
					return false
				}
				follower := findFollower(leader.getReplica().Status().Followers, 1)
				return follower.Active && !follower.CanLead && errors.Is(leader.getReplica().TransferLeadership(1), ErrNotReady)
			})
			c.commit(testGroup, "during")
			setFault(c.stores[1], false)
			c.moveLeader(testGroup, 1)
			require.Contains(t, c.waitForConvergence(testGroup, 1, 2, 3), "during")
		})
	}
}

func TestHandoverAvoidsALaggingSuccessorIfItCan(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	// chooseSuccessors returns the choices of two consecutive handovers by a store that is shutting down.
	chooseSuccessors := func() []uint64 {
		c.moveLeader(testGroup, 1)
		replica := c.stores[1].getReplica()
		replica.mutex.Lock()
		defer replica.mutex.Unlock()
		if !replica.leadership.IsLeader {
			return nil
		}
		return slices.Sorted(slices.Values([]uint64{replica.elector.chooseSuccessor(&storeHealth{}, false), replica.elector.chooseSuccessor(&storeHealth{}, false)}))
	}
	for _, scenario := range []struct{ lagging, expected []uint64 }{
		{[]uint64{2}, []uint64{3, 3}}, {[]uint64{3}, []uint64{2, 2}}, {[]uint64{2, 3}, []uint64{2, 3}},
	} {
		for _, storeID := range []uint64{2, 3} {
			c.stores[storeID].isLagging.Store(slices.Contains(scenario.lagging, storeID))
		}
		waitUntil(t, fmt.Sprintf("lagging=%v gives successors=%v", scenario.lagging, scenario.expected), func() bool {
			return slices.Equal(scenario.expected, chooseSuccessors())
		})
	}
}

func TestOverloadOfAVoterCountsOnlyWhileItLeads(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	waitForOverload := func(leaderID uint64, expected bool) {
		waitUntil(t, fmt.Sprintf("leader_id=%d gives is_overloaded=%t on every store", leaderID, expected), func() bool {
			c.moveLeader(testGroup, leaderID)
			return !slices.ContainsFunc([]uint64{1, 2, 3}, func(storeID uint64) bool { return c.stores[storeID].host.IsOverloaded() != expected })
		})
	}
	waitForOverload(1, false)
	c.stores[1].hasApplyBacklog.Store(true)
	waitForOverload(1, true)
	waitForOverload(2, false)

	// With every disk stalled, no store is a better leader.
	c.stores[1].hasApplyBacklog.Store(false)
	for _, store := range c.stores {
		store.host.SetSyncDelay(2 * stallTicks * store.host.tickInterval)
	}
	waitUntil(t, "a stalled disk is an overload", func() bool {
		if leader, term := c.findLeader(testGroup); leader != nil {
			leader.tryCommit(testGroup, term, "value")
		}
		return c.stores[3].host.IsOverloaded()
	})
}

func selectDelay(isActive bool, delay time.Duration) time.Duration {
	if isActive {
		return delay
	}
	return 0
}

func TestElectionSucceedsWhenTheQuorumNeedsASlowDisk(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	c.moveLeader(testGroup, 1)
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[2].host.SetSyncDelay(500 * time.Millisecond)
	c.stores[1].stop()
	c.commit(testGroup, "a")
}

func TestFailedDiskStopsTheHostWithoutAcknowledging(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	c := startGroup(t, 3, func(o *Options) {
		if o.StoreID == 2 {
			o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFull.Load() && op.Kind == errorfs.OpFileWriteAt {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
	})
	c.waitForConvergence(testGroup, 1, 2, 3)
	c.stores[3].stop()
	c.moveLeader(testGroup, 1)
	isFull.Store(true)
	if leader, term := c.findLeader(testGroup); leader != nil {
		require.False(t, leader.tryCommit(testGroup, term, "unacknowledged"))
	}
	waitUntil(t, "the host has stopped", func() bool { return len(c.stores[2].runResult) > 0 })
	require.ErrorIs(t, <-c.stores[2].runResult, syscall.ENOSPC)
	c.stores[2].runResult <- nil

	isFull.Store(false)
	c.stores[2].stop()
	c.stores[2].start()
	c.waitForConvergence(testGroup, 1, 2)
}

// TestRandomFaultsLoseNoCommittedValue commits values on several groups between kills, power losses,
// older disks, partitions and transfers, with truncation and snapshots running.
func TestRandomFaultsLoseNoCommittedValue(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c := newTestCluster(t, 3, retainLittle)
	expected := map[uint32][]string{1: nil, 2: nil, 3: nil}
	commitValues := func(prefix string) {
		for group := range expected {
			expected[group] = append(expected[group], c.commitMany(group, prefix, 4)...)
		}
	}
	for group := range expected {
		c.bootstrap(group, 1, 2, 3)
	}
	for step := range 16 {
		for group := range expected {
			c.waitForConvergence(group, 1, 2, 3)
		}
		s := c.stores[1+random.Uint64N(3)]
		stopLoad := c.startBackgroundLoad()
		switch random.IntN(4) {
		case 0:
			s.stop()
			commitValues(fmt.Sprint("down", step))
			s.bootCount += random.IntN(2)
			s.start()
		case 1:
			s.isIsolated.Store(true)
			commitValues(fmt.Sprint("isolated", step))
			s.isIsolated.Store(false)
		case 2:
			s.stop()
			older := s.copyDisk()
			s.start()
			commitValues(fmt.Sprint("forgotten", step))
			s.restoreDisk(older)
			s.start()
		case 3:
			c.moveLeader(1+random.Uint32N(3), s.id)
		}
		commitValues(fmt.Sprint("after", step))
		stopLoad()
	}
	for group, values := range expected {
		require.Subset(t, c.waitForConvergence(group, 1, 2, 3), values)
	}
}

// startBackgroundLoad keeps entries in flight on the current hosts, without waiting for outcomes.
func (c *testCluster) startBackgroundLoad() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var tasks sync.WaitGroup
	for _, s := range c.stores {
		host := s.host
		tasks.Go(func() {
			for wakeup.Sleep(ctx, 5*time.Millisecond) {
				for _, replica := range host.Replicas() {
					_, _ = replica.Propose(replica.Status().Term, fmt.Append(nil, rand.Uint64()))
				}
			}
		})
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}
