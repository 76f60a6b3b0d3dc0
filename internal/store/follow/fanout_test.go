package follow

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/admission/fanout"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

// receiveMatching skips the responses for which isMatch returns false.
func (c *fakeCall) receiveMatching(isMatch func(*nodepb.FollowResponse) bool) *nodepb.FollowResponse {
	for {
		if response := <-c.responses; isMatch(response) {
			return response
		}
	}
}

func hasPing(response *nodepb.FollowResponse) bool { return response.GetPingNumber() != 0 }

func TestSmallGatewayWithoutLeasesDelaysOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newHub()
		small, large := subscribe(t, hub), subscribe(t, hub)
		small.requests <- &nodepb.FollowRequest{PingNumber: 1, FanOutInterval: int64(fanout.MaxInterval)}
		synctest.Wait()
		hub.pingIfDue(time.Hour)
		require.EqualValues(t, fanout.MaxInterval, small.receiveMatching(hasPing).GetFanOutInterval())
		require.Less(t, time.Duration(large.receiveMatching(hasPing).GetFanOutInterval()), fanout.MaxInterval)
		require.Less(t, hub.GetFanOutInterval(), fanout.MaxInterval)
	})
}

func TestPingsAnnounceTheLongestIntervalOfAnyGatewayWithLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newHub()
		hub.options.Lease.LeaseDuration = time.Second
		small, large := subscribe(t, hub), subscribe(t, hub)
		for reported, expected := range map[time.Duration]time.Duration{0: 0, 7 * time.Millisecond: 7 * time.Millisecond, time.Hour: fanout.MaxInterval} {
			// A store with one processor needs an interval for two gateways itself.
			expected = max(expected, fanout.ComputeInterval(2, runtime.GOMAXPROCS(0)))
			small.requests <- &nodepb.FollowRequest{PingNumber: 1, FanOutInterval: int64(reported)}
			synctest.Wait()
			hub.pingIfDue(time.Hour)
			require.EqualValues(t, expected, small.receiveMatching(hasPing).GetFanOutInterval())
			require.EqualValues(t, expected, large.receiveMatching(hasPing).GetFanOutInterval())
			require.Equal(t, expected, hub.GetFanOutInterval())
		}
	})
}

func TestRenewalsOfManyGatewaysShareOneQuorumRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatewayCount = 30
		hub, claimCounts := newHub(), make(chan int, gatewayCount)
		hub.options.ConfirmLeadership = func(claims []multiraft.Claim, report func([]multiraft.Confirmation)) error {
			claimCounts <- len(claims)
			for index, claim := range claims {
				report([]multiraft.Confirmation{{Claim: claim, Index: index, Confirmed: true}})
			}
			return nil
		}
		hub.fanOutInterval.Store(int64(fanout.MaxInterval))
		startPublisher(t, hub, Term{})
		calls := make([]*fakeCall, gatewayCount)
		for index := range calls {
			calls[index] = subscribe(t, hub, &nodepb.Subscription{HolderId: uint64(index)})
			calls[index].requests <- &nodepb.FollowRequest{GrantRequests: []*nodepb.GrantRequest{{HolderId: uint64(index), RequestNumber: 1}}}
		}
		require.Equal(t, gatewayCount, <-claimCounts)
		for index, call := range calls {
			response := call.receiveMatching(func(response *nodepb.FollowResponse) bool { return len(response.GetGrants()) > 0 })
			require.EqualValues(t, index, response.GetGrants()[0].GetHolderId())
		}
	})
}

func TestRoundCarriesThePingThatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newHub()
		hub.fanOutInterval.Store(int64(fanout.MaxInterval))
		publisher := startPublisher(t, hub, Term{})
		call := subscribe(t, hub, &nodepb.Subscription{})
		hub.DispatchRound(func() { commitEntry(publisher, 1, nil) })
		require.NotZero(t, call.receiveMatching(hasPing).GetPingNumber())
	})
}
