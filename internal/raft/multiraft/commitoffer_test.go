package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

func TestWaiterIsNotifiedOnlyByAnAcknowledgementInItsTerm(t *testing.T) {
	for name, test := range map[string]struct {
		term, index            uint64
		isRejection            bool
		isNotified, isFinished bool
	}{
		"its entry":     {term: 5, index: 10, isNotified: true, isFinished: true},
		"later entry":   {term: 5, index: 11, isNotified: true, isFinished: true},
		"earlier entry": {term: 5, index: 9},
		"rejection":     {term: 5, index: 10, isRejection: true},
		"earlier term":  {term: 4, index: 10},
		"later term":    {term: 6, index: 10, isFinished: true},
	} {
		var tracked acknowledgements
		isNotified := false
		tracked.addWaiter(raftlog.Position{Term: 5, Index: 10}, func() { isNotified = true })
		tracked.recordResponse(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: &test.term, Index: &test.index, Reject: &test.isRejection})
		require.Equal(t, test.isNotified, isNotified, name)
		require.Equal(t, test.isFinished, len(tracked.waiters) == 0, name)
	}
}

// offerEntry proposes an entry, and returns a channel for its offer.
func offerEntry(t *testing.T, leader *testStore, term, gatewayStoreID uint64) <-chan *nodepb.CommitOffer {
	replica, offers := leader.getReplica(), make(chan *nodepb.CommitOffer, 1)
	index, err := replica.QueueProposal(term, []byte("offered"))
	require.NoError(t, err)
	replica.OfferCommit(term, index, gatewayStoreID, func(offer *nodepb.CommitOffer) {
		assert.GreaterOrEqual(t, replica.log.LastPosition().Index, index, "the leader's entry must be durable")
		offers <- offer
	})
	leader.host.Flush()
	return offers
}

func TestGatewayStoreAcceptsAnOfferOnceItHasTheEntry(t *testing.T) {
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	gatewayStore := c.stores[leader.id%3+1]
	gatewayStore.isIsolated.Store(true)
	offers := offerEntry(t, leader, term, gatewayStore.id)
	waitUntil(t, "the leader offers the entry", func() bool { return len(offers) > 0 })
	offer := <-offers

	var isCommitted atomic.Bool
	gatewayStore.host.AcceptCommitOffer(offer, func() { isCommitted.Store(true) })
	require.False(t, isCommitted.Load())
	gatewayStore.isIsolated.Store(false)
	waitUntil(t, "the gateway store accepts the offer", isCommitted.Load)

	supersededGatewayStore, supersededLeader := proto.CloneOf(offer), proto.CloneOf(offer)
	supersededGatewayStore.WitnessIncarnation++
	supersededLeader.LeaderIncarnation--
	for _, refused := range []*nodepb.CommitOffer{supersededGatewayStore, supersededLeader} {
		gatewayStore.host.AcceptCommitOffer(refused, func() { t.Errorf("offer=%v was accepted", refused) })
	}
}

func TestLeaderOffersNothingToAGatewayStoreWithWhichItIsNoQuorum(t *testing.T) {
	c := newTestCluster(t, 5, nil)
	c.bootstrap(testGroup, 1, 2, 3, 4, 5)
	leader, term := c.pinLeader()
	offers := offerEntry(t, leader, term, leader.id%5+1)
	require.True(t, leader.tryCommit(testGroup, term, "later"))
	require.Empty(t, offers)
}

// syncGate blocks the fsyncs of one store.
type syncGate struct {
	storeID      atomic.Uint64
	blockedCount atomic.Int32
	open         func()
}

// startGroupWithSyncGate returns a pinned leader, which no stalled disk makes hand over, and one of its followers.
func startGroupWithSyncGate(t *testing.T) (gate *syncGate, leader, gatewayStore *testStore, term uint64) {
	opened := make(chan struct{})
	gate = &syncGate{open: sync.OnceFunc(func() { close(opened) })}
	c := startGroup(t, 3, func(options *Options) {
		storeID := options.StoreID
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && gate.storeID.Load() == storeID {
				gate.blockedCount.Add(1)
				<-opened
			}
			return nil
		}))
	})
	t.Cleanup(gate.open)
	leader, term = c.pinLeader()
	for _, s := range c.stores {
		s.cannotLead.Store(s != leader)
	}
	return gate, leader, c.stores[leader.id%3+1], term
}

func TestLeaderOffersAnEntryOnlyAfterItsFsync(t *testing.T) {
	gate, leader, gatewayStore, term := startGroupWithSyncGate(t)
	gate.storeID.Store(leader.id)
	offers := offerEntry(t, leader, term, gatewayStore.id)
	index := leader.getReplica().Status().LastIndex
	waitUntil(t, "the entry is durable on the gateway store, and the leader's fsync is blocked", func() bool {
		return gatewayStore.getReplica().log.LastPosition().Index >= index && gate.blockedCount.Load() > 0
	})
	require.Empty(t, offers)
	gate.open()
	waitUntil(t, "the leader offers the entry", func() bool { return len(offers) > 0 })
}

func TestGatewayStoreAcceptsAnOfferOnlyAfterItsFsync(t *testing.T) {
	gate, leader, gatewayStore, term := startGroupWithSyncGate(t)
	gate.storeID.Store(gatewayStore.id)
	offers := offerEntry(t, leader, term, gatewayStore.id)
	waitUntil(t, "the leader offers the entry", func() bool { return len(offers) > 0 })
	offer := <-offers
	waitUntil(t, "the gateway store has received the entry, and its fsync is blocked", func() bool {
		return gatewayStore.getReplica().Status().LastIndex >= offer.GetIndex() && gate.blockedCount.Load() > 0
	})

	var isCommitted atomic.Bool
	gatewayStore.host.AcceptCommitOffer(offer, func() { isCommitted.Store(true) })
	require.False(t, isCommitted.Load())
	gate.open()
	waitUntil(t, "the gateway store accepts the offer", isCommitted.Load)
}

func TestLeaderOffersNothingBehindAChangeOfTheVoters(t *testing.T) {
	gate, leader, gatewayStore, term := startGroupWithSyncGate(t)
	// The leader applies no entry before its own fsync, so the change stays pending.
	gate.storeID.Store(leader.id)
	remaining := Configuration{Voters: sortUnique([]uint64{leader.id, gatewayStore.id%3 + 1})}
	waitUntil(t, "the leader has proposed the gateway store's removal", func() bool {
		_, err := leader.getReplica().proposeConfiguration(remaining)
		return err == nil
	})
	offers := offerEntry(t, leader, term, gatewayStore.id)
	gate.open()
	require.True(t, leader.tryCommit(testGroup, term, "later"))
	require.Empty(t, offers)
}

func TestGatewayStoreStartsItsLogWriteBeforeTheOffer(t *testing.T) {
	t.Parallel()
	c := startGroup(t, 3, nil)
	leader, term := c.pinLeader()
	gatewayStore := c.stores[leader.id%3+1]
	waitUntil(t, "the gateway store hears of an offer", func() bool {
		offerEntry(t, leader, term, gatewayStore.id)
		return gatewayStore.hasOfferNotice.Load()
	})
	require.False(t, c.stores[gatewayStore.id%3+1].hasOfferNotice.Load())

	// This host has no group, and so no other spare write.
	host := newTestCluster(t, 1, nil).stores[1].host
	host.output.addSpareWrite()
	require.NoError(t, (&batchReceiver{host: host}).receiveBatch(&nodepb.RaftBatch{PrecedesOffer: true}))
	host.output.mutex.Lock()
	defer host.output.mutex.Unlock()
	require.False(t, host.output.hasSpareWrite)
}
