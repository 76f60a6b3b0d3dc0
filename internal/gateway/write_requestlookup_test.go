package gateway

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

// lookupDialer answers FindRequestID. Every store but the local one has another request's row.
type lookupDialer struct {
	grpc.ClientConnInterface
	hasRow bool
}

func (lookupDialer) DialStore(storeID uint64, _ transport.Lane) (grpc.ClientConnInterface, error) {
	return lookupDialer{hasRow: storeID != refusingStore{}.ID()}, nil
}

func (d lookupDialer) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	response.(*nodepb.FindRequestIDResponse).Reused = []bool{d.hasRow && len(request.(*nodepb.FindRequestIDRequest).GetShards()) > 0}
	return nil
}

// After a pause of its process, a gateway reaches only its local store, which has missed the latest requests.
func TestLookupWaitsForAMajorityOfEachShardsStores(t *testing.T) {
	for name, test := range map[string]struct {
		// silenceDuration is that of store 2. Store 3 never answers.
		silenceDuration, expectedDuration time.Duration
		isReused                          bool
	}{
		"responsive majority": {isReused: true},
		"late majority":       {silenceDuration: leaderRetryInterval * 3 / 2, expectedDuration: 2 * leaderRetryInterval, isReused: true},
		"no majority":         {silenceDuration: time.Hour, expectedDuration: silenceTimeout + leaderRetryInterval},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := buildRefusingGateway(nil)
				g.options.Dialer = lookupDialer{}
				require.NoError(t, g.options.Topology.Update(&nodepb.Topology{Version: 1, Shards: []*nodepb.GroupPlacement{{StoreIds: []uint64{1, 2, 3}}}}))
				sessions := map[uint64]*session{1: g.getShards()[0].leader.Load().session, 2: newSession(g, 2, "b"), 3: newSession(g, 3, "c")}
				g.sessions.Store(&sessions)
				defer time.AfterFunc(test.silenceDuration, func() {
					sessions[2].lastMessageTime.Store(math.MaxInt64)
					g.getShards()[0].observeLeadership(sessions[2], &nodepb.Leadership{Leading: true, Term: 2})
				}).Stop()
				time.Sleep(time.Nanosecond)

				call, startTime := &writeCall{ctx: t.Context(), writeSender: writeSender{gateway: g}, requestID: "used"}, time.Now()
				result, duration := call.lookUpRequestID(call.buildLookup(1)), time.Since(startTime)
				// The goroutines of sendLookups must exit before the test does.
				time.Sleep(lookupInterval)
				require.True(t, result.isAnswered)
				require.Equal(t, test.isReused, result.isReused)
				require.Equal(t, test.expectedDuration, duration)
			})
		})
	}
}
