package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
)

// openDelayedCall plays a voter that refuses the probes which it receives before refusalEndTime. It lists only a changed reply.
func openDelayedCall(t *testing.T, stream *probeStream, roundTrip time.Duration, refusalEndTime time.Time) {
	var mutex sync.Mutex
	var probe *nodepb.LogProbe
	var wasRefused bool
	call := &probeCall{isWritable: func() bool { return true }}
	call.send = func(request *nodepb.LogProbeRequest) {
		response, isRefused := &nodepb.LogProbeResponse{WallTime: time.Now().UnixNano()}, time.Now().Before(refusalEndTime)
		if probes := request.GetProbes(); len(probes) > 0 {
			probe = probes[0]
		}
		if len(request.GetProbes()) > 0 || isRefused != wasRefused {
			reply := &nodepb.ProbeReply{HolderId: probe.GetHolderId(), Number: probe.GetNumber(), LastTerm: 1}
			if response.Replies, wasRefused = append(response.Replies, reply), isRefused; !isRefused {
				reply.Voters = []uint64{1, 2, 3}
			}
		}
		time.AfterFunc(roundTrip, func() {
			mutex.Lock()
			defer mutex.Unlock()
			assert.NoError(t, stream.handleResponse(call, response))
		})
	}
	stream.openCall(call)
}

// With one voter down, the other's refusals leave every round without a quorum.
func TestBriefRefusalsDelayQueriesBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, refusalDuration, checkInterval = 2 * time.Millisecond, 8 * time.Millisecond, 500 * time.Microsecond
		g, sessions := buildGateway(), map[uint64]*session{}
		// Two readings differ, as those of a real clock do.
		var readingCount atomic.Int64
		g.options.Clock.ReadMonotonic = func() time.Duration { return time.Duration(time.Now().UnixNano() + readingCount.Add(1)) }
		target := g.getShards()[0]
		require.NoError(t, target.install(index.New(1), 1, freshness.Position{}, 0))
		defer target.unloadLocked()
		require.True(t, target.holder.Subscribe(1))
		current := &nodepb.Topology{Version: 1, ShardCount: 1, Shards: []*nodepb.GroupPlacement{{StoreIds: []uint64{1, 2, 3}}}}
		require.NoError(t, g.options.Topology.Update(current))
		for _, storeID := range current.GetShards()[0].GetStoreIds() {
			sessions[storeID] = newSession(g, storeID, "a")
		}
		g.sessions.Store(&sessions)
		g.prober.observeTopology(current)
		time.Sleep(time.Second)
		openDelayedCall(t, sessions[1].probes, roundTrip, time.Time{})
		openDelayedCall(t, sessions[2].probes, roundTrip, time.Now().Add(refusalDuration))
		ctx, cancel := context.WithCancel(t.Context())
		go g.prober.barrier.Run(ctx, &g.prober, nil)
		synctest.Wait()

		secret, _ := token.Generate(0, token.ExpiryAt(time.Now().Add(time.Hour)))
		waitTimes := make([]time.Duration, 400)
		var checks sync.WaitGroup
		for checkIndex := range waitTimes {
			checks.Go(func() {
				startTime := time.Now()
				_, err := g.runCheck(ctx, nil, secret, g.readClocks(), 0)
				assert.NoError(t, err)
				waitTimes[checkIndex] = time.Since(startTime)
			})
			time.Sleep(checkInterval)
		}
		time.Sleep(time.Second)
		cancel()
		checks.Wait()
		require.Greater(t, waitTimes[0], refusalDuration)
		require.LessOrEqual(t, slices.Max(waitTimes), (8+1+2)*time.Millisecond, "the refusals, an eighth of them and a round trip")
	})
}
