package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// listUpdates returns those that the hub sends without a further event. It must be called in a bubble.
func (c *fakeCall) listUpdates() (updates []*nodepb.ShardUpdate) {
	for {
		synctest.Wait()
		select {
		case response := <-c.responses:
			updates = append(updates, response.GetUpdates()...)
		default:
			return updates
		}
	}
}

func TestUpdatesOfAProbingGatewayWaitForAnotherResponse(t *testing.T) {
	for name, flush := range map[string]func(*Publisher, *fakeCall){
		"a ping":            func(publisher *Publisher, _ *fakeCall) { publisher.hub.pingIfDue(0) },
		"the end of rounds": func(_ *Publisher, call *fakeCall) { call.requests <- &nodepb.FollowRequest{PingNumber: 2} },
		"a grant": func(_ *Publisher, call *fakeCall) {
			call.requests <- &nodepb.FollowRequest{GrantRequests: []*nodepb.GrantRequest{{RequestNumber: 1}}}
		},
		"a bulk proposal": func(publisher *Publisher, _ *fakeCall) {
			commitEntry(publisher, 3, make([]byte, maxDeferredProposalBytes))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			hub := newHub()
			hub.options.ConfirmLeadership = func(_ []multiraft.Claim, report func([]multiraft.Confirmation)) error {
				report([]multiraft.Confirmation{{Confirmed: true}})
				return nil
			}
			publisher := startPublisher(t, hub, Term{})
			probing, idle := subscribe(t, hub, &nodepb.Subscription{}), subscribe(t, hub, &nodepb.Subscription{HolderId: 2})
			probing.requests <- &nodepb.FollowRequest{PingNumber: 1, DefersUpdates: true}
			require.Empty(t, probing.listUpdates(), name)
			for sequence := uint64(1); sequence <= 2; sequence++ {
				commitEntry(publisher, sequence, nil)
				require.NotEmpty(t, idle.listUpdates(), name)
				require.Empty(t, probing.listUpdates(), name)
			}

			flush(publisher, probing)
			updates := probing.listUpdates()
			require.NotEmpty(t, updates, name)
			require.Zero(t, updates[0].GetAfterSequence(), name)
			require.Equal(t, publisher.GetReleasedSequence(), updates[len(updates)-1].GetReleasedSequence(), name)
		})
	}
}

func TestDeferrableRequestsOfAllGatewaysShareAQuorumRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, claimCounts := newHub(), make(chan int, 8)
		hub.options.ConfirmLeadership = func(claims []multiraft.Claim, _ func([]multiraft.Confirmation)) error {
			claimCounts <- len(claims)
			return nil
		}
		startPublisher(t, hub, Term{})
		for _, isDeferrable := range []bool{true, true, false, true} {
			subscribe(t, hub, &nodepb.Subscription{}).requests <- &nodepb.FollowRequest{
				PingNumber: 1, GrantRequests: []*nodepb.GrantRequest{{IsDeferrable: isDeferrable}},
			}
		}
		require.Equal(t, 1, <-claimCounts)
		time.Sleep(maxGrantDeferral)
		require.Equal(t, 3, <-claimCounts)
	})
}
