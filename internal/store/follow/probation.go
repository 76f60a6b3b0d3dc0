package follow

import (
	"sync"
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/probation"
)

const (
	// pingInterval is the length of a round of pings, and the longest silence on a stream.
	pingInterval = 40 * time.Millisecond
	// An answer within minLateDelay is never late.
	minLateDelay = 10 * time.Millisecond
)

// probations decides which gateways get no lease. Every write waits for every lease holder, whereas a gateway without a
// lease costs only its own callers one round trip. Each store judges every gateway by its node name, whether or not it leads a
// shard, so a verdict survives the gateway's restarts and a change of leader. It is safe for concurrent use.
type probations struct {
	mutex                        sync.Mutex
	round                        uint64
	roundTime, previousRoundTime time.Duration
	gateways                     map[string]*gatewayRecord
}

type gatewayRecord struct {
	streamCount int
	// isMeasured is false until the gateway has answered a ping on its current stream.
	isMeasured bool
	// Record.Delay is freshness.Never until an answer in the current round, to its ping or the one before.
	probation.Record
}

func (p *probations) addStream(name string, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.gateways[name]
	if record == nil {
		record = new(gatewayRecord)
		p.gateways[name] = record
	} else if record.streamCount == 0 {
		// The time without a stream is no evidence of health.
		record.Restart(now)
	}
	record.streamCount++
}

// removeStream counts a fault unless the gateway has ended the stream itself, after returning its leases.
func (p *probations) removeStream(name string, now time.Duration, isGraceful bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.gateways[name]
	record.streamCount, record.isMeasured = record.streamCount-1, false
	if record.ClearRounds(); !isGraceful {
		record.RecordFault(now)
	} else if record.streamCount == 0 && !record.IsActive(now) {
		delete(p.gateways, name)
	}
}

// recordAnswer counts a busy gateway's answer as late only if it misses its round. The barrier path would double that gateway's
// work, so it would fail its checks and never be prompt again.
func (p *probations) recordAnswer(name string, round uint64, isBusy bool, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.gateways[name]
	if record == nil {
		return
	}
	if !record.isMeasured {
		record.isMeasured, record.Delay = true, freshness.Never
	}
	switch round {
	case p.round:
		if record.Delay = now - p.roundTime; isBusy {
			record.Delay = min(record.Delay, minLateDelay)
		}
	case p.round - 1:
		// Pings that travel with the store's rounds can be closer than the delay that is tolerated.
		record.Delay = now - p.previousRoundTime
	}
}

// startRound judges the last round, and returns the number of the next. A write waits up to fanOutInterval for its round anyway,
// so a gateway may be that much later: its checks would wait several intervals on the barrier path.
func (p *probations) startRound(now, fanOutInterval time.Duration) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	measured := make([]*probation.Record, 0, len(p.gateways))
	for name, record := range p.gateways {
		if record.isMeasured {
			measured = append(measured, &record.Record)
		} else if record.streamCount == 0 && record.IsExpired(now) {
			delete(p.gateways, name)
		}
	}
	probation.EvaluateRound(now, minLateDelay+fanOutInterval, measured)
	for _, record := range measured {
		record.Delay = freshness.Never
	}
	p.round, p.roundTime, p.previousRoundTime = p.round+1, now, p.roundTime
	return p.round
}

func (p *probations) isOnProbation(name string, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.gateways[name]
	return record != nil && record.IsActive(now)
}

// listNames returns the gateways that are on probation.
func (p *probations) listNames(now time.Duration) (names []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for name, record := range p.gateways {
		if record.IsActive(now) {
			names = append(names, name)
		}
	}
	return names
}
