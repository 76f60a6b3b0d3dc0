package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/fanout"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/nonblocking"
)

// prober sends the probes of all shards in rounds, with one message per store. Rounds overlap, so a check on the barrier
// path waits for one round trip and at most requestSpacing, or longer in a large cluster.
type prober struct {
	// signal has a value after a shard was scheduled.
	signal chan struct{}

	mutex     sync.Mutex
	scheduled []*shard

	// roundMutex is held during a round, and guards the remaining fields.
	roundMutex    sync.Mutex
	nextRoundTime time.Time
	shards        []*shard
}

// schedule may be called under a shard's lock.
func (p *prober) schedule(target *shard) {
	p.mutex.Lock()
	p.scheduled = append(p.scheduled, target)
	p.mutex.Unlock()
	sendSignal(p.signal)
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
	// The runtime would round a sleep up to a millisecond whenever the process is idle.
	spacingEnded := make(chan struct{}, 1)
	spacingTimer := nonblocking.NewTimer(func() { sendSignal(spacingEnded) })
	defer spacingTimer.Close()
	for {
		select {
		case <-p.signal:
		case <-ctx.Done():
			return
		}
		for {
			p.roundMutex.Lock()
			delay := time.Until(p.nextRoundTime)
			if delay <= 0 {
				p.sendRound(routes)
			}
			p.roundMutex.Unlock()
			if delay <= 0 {
				break
			}
			spacingTimer.Reset(delay)
			<-spacingEnded
		}
	}
}

// sendIfDue sends a round from a check's goroutine, in case that of run has not been woken yet.
func (p *prober) sendIfDue(routes *router) {
	if p.roundMutex.TryLock() {
		defer p.roundMutex.Unlock()
		if !time.Now().Before(p.nextRoundTime) {
			p.sendRound(routes)
		}
	}
}

// sendRound requires p.roundMutex.
func (p *prober) sendRound(routes *router) {
	p.shards = p.takeScheduled(p.shards)
	startTime, placements := time.Now(), routes.options.Topology.Get().GetShards()
	probesByStore := make(map[uint64][]*nodepb.LogProbe)
	for _, scheduled := range p.shards {
		// The topology only says whom to ask. The replies say who counts.
		if probe := scheduled.createProbe(routes); probe != nil {
			for _, storeID := range placements[scheduled.number].GetStoreIds() {
				probesByStore[storeID] = append(probesByStore[storeID], probe)
			}
		}
	}
	if len(probesByStore) > 0 {
		p.nextRoundTime = startTime.Add(sendProbes(routes.getSessions(), probesByStore))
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
