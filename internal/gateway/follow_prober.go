package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/admission/fanout"
	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
)

// prober sends the probes of all shards in rounds, with one message per store. Rounds overlap, so a check on the barrier
// path waits for one round trip and at most requestSpacing, or longer in a large cluster.
type prober struct {
	// signal has a value after a shard was scheduled.
	signal chan struct{}

	mutex     sync.Mutex
	scheduled []*shard
}

// schedule may be called under a shard's lock.
func (p *prober) schedule(target *shard) {
	p.mutex.Lock()
	p.scheduled = append(p.scheduled, target)
	p.mutex.Unlock()
	wakeup.Signal(p.signal)
}

// takeScheduled empties the list, which continues in the capacity of spare.
func (p *prober) takeScheduled(spare []*shard) []*shard {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	scheduled := p.scheduled
	p.scheduled = spare[:0]
	return scheduled
}

// run sends rounds until ctx ends.
func (p *prober) run(ctx context.Context, routes *router) {
	var shards []*shard
	var storeIDs []uint64
	probesByStore := make(map[uint64][]*nodepb.LogProbe)
	// The runtime would round a sleep up to a millisecond whenever the process is idle.
	spacingEnded := make(chan struct{}, 1)
	spacingTimer := nonblocking.NewTimer(func() { wakeup.Signal(spacingEnded) })
	defer spacingTimer.Close()
	for {
		select {
		case <-p.signal:
		case <-ctx.Done():
			return
		}
		shards = p.takeScheduled(shards)
		startTime, placements := time.Now(), routes.options.Topology.Get().GetShards()
		for _, scheduled := range shards {
			// The topology only says whom to ask. The replies say who counts.
			storeIDs = append(storeIDs[:0], placements[scheduled.number].GetStoreIds()...)
			if probe := scheduled.createProbe(routes, &storeIDs); probe != nil {
				slices.Sort(storeIDs)
				for _, storeID := range slices.Compact(storeIDs) {
					probesByStore[storeID] = append(probesByStore[storeID], probe)
				}
			}
		}
		if len(probesByStore) > 0 {
			spacing := sendProbes(routes.getSessions(), probesByStore)
			clear(probesByStore)
			spacingTimer.Reset(spacing - time.Since(startTime))
			<-spacingEnded
		}
	}
}

// sendProbes sends one round, and returns the time from its start to the next. The local store answers while the others'
// requests are under way.
func sendProbes(sessions map[uint64]*session, probesByStore map[uint64][]*nodepb.LogProbe) (spacing time.Duration) {
	spacing = requestSpacing
	for _, isLocal := range []bool{false, true} {
		for storeID, probes := range probesByStore {
			if target := sessions[storeID]; target != nil && target.probes.isLocal() == isLocal {
				target.probes.send(&nodepb.LogProbeRequest{Probes: probes})
				spacing = max(spacing, fanout.ComputeMaxDelay(time.Duration(target.fanOutInterval.Load())))
			}
		}
	}
	return spacing
}
