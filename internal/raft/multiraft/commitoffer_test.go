package multiraft

import (
	"sync/atomic"
	"testing"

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
