package follow

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// fakeCall is a Follow call without buffering: Send blocks until the test receives.
type fakeCall struct {
	grpc.ServerStream
	ctx       context.Context
	requests  chan *nodepb.FollowRequest
	responses chan *nodepb.FollowResponse
}

func (c *fakeCall) Context() context.Context { return c.ctx }

func (c *fakeCall) Send(response *nodepb.FollowResponse) error {
	select {
	case c.responses <- response:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

func (c *fakeCall) Recv() (*nodepb.FollowRequest, error) {
	select {
	case request := <-c.requests:
		return request, nil
	case <-c.ctx.Done():
		return nil, c.ctx.Err()
	}
}

// subscribe opens a call and returns once the hub has processed its subscriptions.
func subscribe(t *testing.T, hub *Hub, subscriptions ...*nodepb.Subscription) *fakeCall {
	call := &fakeCall{ctx: t.Context(), requests: make(chan *nodepb.FollowRequest), responses: make(chan *nodepb.FollowResponse)}
	go func() { _ = hub.Serve(nil, "a1", call) }()
	call.requests <- &nodepb.FollowRequest{Subscriptions: subscriptions}
	call.requests <- &nodepb.FollowRequest{}
	return call
}

// receiveUpdate skips the responses without one.
func (c *fakeCall) receiveUpdate(t *testing.T) *nodepb.ShardUpdate {
	for timeout := time.After(time.Minute); ; {
		select {
		case response := <-c.responses:
			if len(response.GetUpdates()) > 0 {
				require.Len(t, response.GetUpdates(), 1)
				return response.GetUpdates()[0]
			}
		case <-timeout:
			require.FailNow(t, "timeout waiting for an update")
		}
	}
}

func newHub() *Hub {
	ownClock := new(clock.Clock)
	majority, origin := clock.NewMajority(ownClock), ownClock.ReadOrigin()
	majority.SetOrigin(clock.Interval{Earliest: origin, Latest: origin})
	return NewHub(Options{
		Clock: ownClock, MajorityTime: majority, Logger: slog.New(slog.DiscardHandler), IsInColdStartWait: func(uint32) bool { return false },
		ChangeCounts: new(ChangeCounts), ReadConditionVersion: func() uint64 { return 1 },
	})
}

func startPublisher(t *testing.T, hub *Hub, term Term) *Publisher {
	term.LogTail = NewLogTail(nil, nil)
	term.LogTail.Reset(0, term.Inherited)
	publisher := hub.NewPublisher(term)
	publisher.Announce()
	t.Cleanup(publisher.Stop)
	return publisher
}

func commitEntry(publisher *Publisher, sequence uint64, value []byte) {
	mutation := &logentry.Mutation{Key: logentry.NameKey(logentry.KindAccount, "name"), Value: value}
	publisher.Commit([]*logentry.Entry{{Sequence: sequence, Mutations: []*logentry.Mutation{mutation}}}, &logentry.Position{Sequence: sequence})
}

func TestSlowGatewayDelaysNobodyAndFallsOutOfTail(t *testing.T) {
	hub, value := newHub(), make([]byte, maxResponseBytes)
	publisher := startPublisher(t, hub, Term{NewLogReader: func(uint64) LogReader {
		return func() ([]*logentry.Entry, []byte, error) { return nil, nil, errors.New("truncated") }
	}})
	slow, fast := subscribe(t, hub, &nodepb.Subscription{HolderId: 1}), subscribe(t, hub, &nodepb.Subscription{HolderId: 2})
	for sequence := uint64(1); sequence <= 2*maxTailBytes/maxResponseBytes; sequence++ {
		commitEntry(publisher, sequence, value)
		require.Equal(t, sequence, fast.receiveUpdate(t).GetReleasedSequence())
	}
	require.LessOrEqual(t, publisher.tail.byteCount, maxTailBytes)

	// At most one update was built before the first Send blocked.
	update := slow.receiveUpdate(t)
	if update.GetThroughSequence() > 0 {
		update = slow.receiveUpdate(t)
	}
	require.True(t, update.GetSnapshotRequired())
}

func TestBlockedLogReadDelaysNoOtherShard(t *testing.T) {
	hub, entries := newHub(), make(chan []*logentry.Entry)
	startPublisher(t, hub, Term{Shard: 1, Inherited: &logentry.Position{Sequence: 1}, NewLogReader: func(uint64) LogReader {
		return func() ([]*logentry.Entry, []byte, error) { return <-entries, nil, nil }
	}})
	other := startPublisher(t, hub, Term{Shard: 2})
	call := subscribe(t, hub, &nodepb.Subscription{Shard: 1}, &nodepb.Subscription{Shard: 2})

	commitEntry(other, 1, nil)
	require.EqualValues(t, 2, call.receiveUpdate(t).GetShard())
	entries <- []*logentry.Entry{{Sequence: 1, CommitTime: 5}}
	update := call.receiveUpdate(t)
	require.Equal(t, []int64{1, 1, 5}, []int64{int64(update.GetShard()), int64(update.GetThroughSequence()), update.GetCommitTime()})
}

// A gateway that loaded its snapshot from a follower can be ahead of what the leader has published.
func TestSubscriptionAheadOfCommitsSkipsWhatItHas(t *testing.T) {
	hub := newHub()
	publisher := startPublisher(t, hub, Term{})
	call := subscribe(t, hub, &nodepb.Subscription{ReceivedSequence: 2})
	for sequence := uint64(1); sequence <= 3; sequence++ {
		commitEntry(publisher, sequence, nil)
		update := call.receiveUpdate(t)
		require.Equal(t, []uint64{2, max(sequence, 2), sequence}, []uint64{update.GetAfterSequence(), update.GetThroughSequence(), update.GetReleasedSequence()})
		var entries nodepb.ValidityChanges
		require.NoError(t, entries.UnmarshalVT(update.GetChanges()))
		require.Len(t, entries.GetChanges(), int(sequence/3))
	}
}

func TestGatewayStoreCountsOnlyWithoutALaterTerm(t *testing.T) {
	hub, gatewayStoreIDs := newHub(), make(chan uint64, 1)
	hub.options.ConfirmLeadership = func(claims []multiraft.Claim, _ func([]multiraft.Confirmation)) error {
		gatewayStoreIDs <- claims[0].GatewayStoreID
		return nil
	}
	startPublisher(t, hub, Term{Claim: multiraft.Claim{Term: 5}})
	call := subscribe(t, hub, &nodepb.Subscription{})
	for gatewayStoreTerm, expected := range map[uint64]uint64{0: 0, 4: 9, 5: 9, 6: 0} {
		call.requests <- &nodepb.FollowRequest{WitnessStoreId: 9, GrantRequests: []*nodepb.GrantRequest{{WitnessTerm: gatewayStoreTerm}}}
		require.Equal(t, expected, <-gatewayStoreIDs, "witness_term=%d", gatewayStoreTerm)
	}
}

func TestWaiterIsMatchedByHash(t *testing.T) {
	publisher := newHub().NewPublisher(Term{LogTail: NewLogTail(nil, nil)})
	var results []error
	watch := func(sequence uint64, hash string) {
		publisher.Watch(&logentry.Position{Sequence: sequence, Hash: []byte(hash)}, func(err error) { results = append(results, err) })
	}
	refused := errors.New("refused")
	watch(1, "")
	watch(2, "")
	publisher.Unwatch(refused)
	watch(2, "another entry")
	commitEntry(publisher, 1, nil)
	commitEntry(publisher, 2, nil)
	watch(3, "")
	publisher.Stop()
	watch(4, "")
	require.Equal(t, []error{refused, nil, ErrNotReleased, ErrNotReleased, ErrNotReleased}, results)
}

func TestUpdatesCarryEveryChangeOnceAcrossChunks(t *testing.T) {
	const entryCount = 2000
	hub := newHub()
	publisher := startPublisher(t, hub, Term{})
	for sequence := uint64(1); sequence <= entryCount; sequence++ {
		commitEntry(publisher, sequence, make([]byte, sequence%700))
	}
	require.Greater(t, len(publisher.tail.chunks), 2)

	received := uint64(7)
	for call := subscribe(t, hub, &nodepb.Subscription{ReceivedSequence: received}); received < entryCount; {
		update := call.receiveUpdate(t)
		require.Equal(t, received, update.GetAfterSequence())
		var entries nodepb.ValidityChanges
		require.NoError(t, entries.UnmarshalVT(update.GetChanges()))
		for _, change := range entries.GetChanges() {
			received++
			require.Equal(t, received, change.GetSequence())
			require.Len(t, change.GetMutations()[0].GetValue(), int(received%700))
		}
		require.Equal(t, received, update.GetThroughSequence())
	}
}
