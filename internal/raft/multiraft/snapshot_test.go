package multiraft

import (
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// snapshotGate blocks the snapshots of the stores that it has been given, until it opens.
type snapshotGate struct {
	sourceID, sinkID          uint64
	blockedCount, commitCount atomic.Int32
	opened                    chan struct{}
	open                      func()
}

type gatedMachine struct {
	StateMachine
	gate    *snapshotGate
	storeID uint64
}

type gatedSource struct {
	SnapshotSource
	machine gatedMachine
}

type gatedSink struct {
	SnapshotSink
	machine gatedMachine
}

func (m gatedMachine) waitIfStore(storeID uint64) {
	if m.storeID == storeID {
		m.gate.blockedCount.Add(1)
		<-m.gate.opened
	}
}

func (m gatedMachine) OpenSnapshot() (SnapshotSource, error) {
	source, err := m.StateMachine.OpenSnapshot()
	return gatedSource{source, m}, err
}

func (m gatedMachine) CreateSnapshotSink(applied AppliedState) (SnapshotSink, error) {
	sink, err := m.StateMachine.CreateSnapshotSink(applied)
	return gatedSink{sink, m}, err
}

// Stream blocks after the first chunk.
func (s gatedSource) Stream(send func([]byte) error) error {
	return s.SnapshotSource.Stream(func(chunk []byte) error {
		err := send(chunk)
		if err == nil {
			s.machine.waitIfStore(s.machine.gate.sourceID)
		}
		return err
	})
}

func (s gatedSink) Write(chunk []byte) error {
	s.machine.waitIfStore(s.machine.gate.sinkID)
	return s.SnapshotSink.Write(chunk)
}

func (s gatedSink) Commit() error {
	// A voter that lags may need a snapshot too.
	if s.machine.storeID == s.machine.gate.sinkID {
		s.machine.gate.commitCount.Add(1)
	}
	return s.SnapshotSink.Commit()
}

func startGatedGroup(t *testing.T, storeCount int, gate *snapshotGate, configure func(*Options)) *testCluster {
	gate.opened = make(chan struct{})
	gate.open = sync.OnceFunc(func() { close(gate.opened) })
	c := startGroup(t, storeCount, func(options *Options) {
		configure(options)
		openMachine := options.OpenStateMachine
		options.OpenStateMachine = func(replica *Replica) (StateMachine, error) {
			machine, err := openMachine(replica)
			return gatedMachine{machine, gate, options.StoreID}, err
		}
	})
	t.Cleanup(gate.open)
	c.commit(testGroup, "first")
	return c
}

// keepLeader makes store 1 the leader, and stops every election timeout.
func (c *testCluster) keepLeader() {
	waitUntil(c.t, "store 1 leads with the timeouts stopped", func() bool {
		c.setStarved(false)
		term := c.moveLeader(testGroup, 1)
		c.setStarved(true)
		return c.stores[1].tryCommit(testGroup, term, time.Now().String())
	})
}

func TestLogIsPinnedForASlowSnapshotUnlessSpaceIsLow(t *testing.T) {
	t.Parallel()
	for _, isLowOnSpace := range []bool{false, true} {
		gate := &snapshotGate{sinkID: 4}
		c := startGatedGroup(t, 4, gate, func(options *Options) {
			retainLittle(options)
			options.SnapshotTimeout, options.IsLowOnSpace = testTimeout, func() bool { return isLowOnSpace }
		})
		c.keepLeader()
		c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
		waitUntil(t, "the snapshot has started", func() bool { return gate.blockedCount.Load() > 0 })
		leader := c.stores[1].getReplica()
		lastIndex := leader.Status().LastIndex
		c.commitMany(testGroup, "v", 40)
		require.NoError(t, c.stores[1].host.truncateLogs())
		require.Equal(t, isLowOnSpace, leader.FirstIndex() > lastIndex+1)
		gate.open()
		c.waitForConvergence(testGroup, 1, 2, 3, 4)
		require.Equal(t, isLowOnSpace, gate.commitCount.Load() > 1)
		waitUntil(t, "the pin has ended", func() bool { return leader.FirstIndex() > lastIndex+10 })
	}
}

func TestLogIsPinnedForAReader(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, retainLittle)
	c.keepLeader()
	source := c.stores[1].getReplica()
	pinnedIndex := source.Status().LastIndex
	setDeadline := func(remaining time.Duration) {
		source.mutex.Lock()
		defer source.mutex.Unlock()
		require.Contains(t, source.pins.readerDeadlines, pinnedIndex)
		source.pins.readerDeadlines[pinnedIndex] = time.Now().Add(remaining)
	}
	source.PinLog(pinnedIndex)
	setDeadline(time.Hour)
	c.commitMany(testGroup, "v", 40)
	require.NoError(t, c.stores[1].host.truncateLogs())
	require.LessOrEqual(t, source.FirstIndex(), pinnedIndex+1)
	setDeadline(0)
	waitUntil(t, "the pin has ended", func() bool { return source.FirstIndex() > pinnedIndex+10 })
}

func shortenSnapshotTimeout(options *Options) { options.SnapshotTimeout = 200 * time.Millisecond }

func TestStalledReceiversDoNotBlockOtherSnapshots(t *testing.T) {
	t.Parallel()
	gate, voters := &snapshotGate{sinkID: 4}, []uint64{1, 2, 3}
	c := startGatedGroup(t, 5, gate, shortenSnapshotTimeout)
	for group := range uint32(maxConcurrentSnapshots) {
		c.bootstrap(group, voters...)
		c.commit(group, "first")
		waitUntil(t, "store 4 is a learner", func() bool {
			c.moveLeader(group, 1)
			return c.stores[1].host.Replica(group).ChangeConfiguration(t.Context(), voters, []uint64{4}) == nil
		})
	}
	waitUntil(t, "both snapshots have stalled", func() bool { return gate.blockedCount.Load() == maxConcurrentSnapshots })
	c.keepLeader()
	c.changeConfiguration(voters, []uint64{5})
	c.waitForConvergence(testGroup, 1, 2, 3, 5)
}

func TestAnotherVoterSendsTheSnapshotOfAStalledLeader(t *testing.T) {
	t.Parallel()
	c := startGatedGroup(t, 4, &snapshotGate{sourceID: 1}, shortenSnapshotTimeout)
	c.moveLeader(testGroup, 1)
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	c.waitForConvergence(testGroup, 1, 2, 3, 4)
}

// hasFirstValue reports whether the store has the value that startGatedGroup committed.
func (s *testStore) hasFirstValue() bool {
	machine := s.getMachine(testGroup)
	return machine != nil && machine.hasValue("first")
}

func TestStalledLeaderHandsOverOnceAVoterCanLead(t *testing.T) {
	t.Parallel()
	gate := &snapshotGate{sourceID: 1}
	c := startGatedGroup(t, 4, gate, shortenSnapshotTimeout)
	c.moveLeader(testGroup, 1)
	c.stores[2].cannotLead.Store(true)
	c.stores[3].cannotLead.Store(true)
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	// On a starved machine another voter may be elected first, and send the snapshot.
	waitUntil(t, "the read has timed out or store 4 has the snapshot", func() bool {
		return gate.blockedCount.Load() > 0 && len(c.stores[1].host.outgoingSnapshots.slots) == 0 || c.stores[4].hasFirstValue()
	})
	tickCount := c.stores[1].tickCount.Load()
	waitUntil(t, "the first handover has found no successor", func() bool { return c.stores[1].tickCount.Load() > tickCount+electionTicks })
	c.stores[2].cannotLead.Store(false)
	c.waitForConvergence(testGroup, 1, 2, 3, 4)
}

func TestStalledLeaderRepeatsALostHandover(t *testing.T) {
	t.Parallel()
	var stalledStore atomic.Pointer[testStore]
	// The leader logs its successor before it starts the transfer.
	cutLinkToSuccessor := func(_ []string, attribute slog.Attr) slog.Attr {
		for _, storeID := range []uint64{2, 3} {
			if store := stalledStore.Load(); store != nil && attribute.Equal(slog.String("successor", formatStoreID(storeID))) {
				store.unreachableID.CompareAndSwap(0, storeID)
			}
		}
		return attribute
	}
	c := startGatedGroup(t, 4, &snapshotGate{sourceID: 1}, func(options *Options) {
		shortenSnapshotTimeout(options)
		//nolint:sloglint // slog.DiscardHandler would not call ReplaceAttr.
		options.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: cutLinkToSuccessor}))
	})
	c.moveLeader(testGroup, 1)
	stalledStore.Store(c.stores[1])
	c.changeConfiguration([]uint64{1, 2, 3}, []uint64{4})
	waitUntil(t, "store 4 has the snapshot", c.stores[4].hasFirstValue)
	stalledStore.Swap(nil).unreachableID.Store(0)
	c.waitForConvergence(testGroup, 1, 2, 3, 4)
}
