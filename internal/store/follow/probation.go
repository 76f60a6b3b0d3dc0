package follow

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/freshness"
)

const (
	// pingInterval is the length of a round of pings, and the longest silence on a stream.
	pingInterval = 40 * time.Millisecond
	// An answer is late if it takes over minLateDelay and lateFactor times the median of its round.
	minLateDelay = 10 * time.Millisecond
	lateFactor   = 4
	// maxLateCount late answers in the last lateWindow rounds start a probation.
	maxLateCount = 5
	lateWindow   = 25
	// A probation ends after this long without a fault. Its length doubles if the gateway fails again within maxProbation.
	minProbation = 3 * time.Second
	maxProbation = time.Minute
)

// probations decides which gateways get no lease. Every write waits for every lease holder, whereas a gateway without a
// lease costs only its own callers one round trip. Each store judges every gateway by its node name, whether or not it leads a
// shard, so a verdict survives the gateway's restarts and a change of leader. It is safe for concurrent use.
type probations struct {
	mutex     sync.Mutex
	round     uint64
	roundTime time.Duration
	gateways  map[string]*gatewayRecord
}

type gatewayRecord struct {
	streamCount int
	// isMeasured is false until the gateway has answered a ping on its current stream.
	isMeasured bool
	// delay is that of the answer in the current round, or freshness.Never.
	delay time.Duration
	// lateRounds has one bit for each past round, the newest lowest.
	lateRounds uint32

	probation, probationEnd time.Duration
}

func (p *probations) addStream(name string, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.gateways[name]
	if record == nil {
		record = new(gatewayRecord)
		p.gateways[name] = record
	} else if record.streamCount == 0 && now < record.probationEnd+maxProbation {
		// The time without a stream is no evidence of health.
		record.probationEnd = now + record.probation
	}
	record.streamCount++
}

// removeStream counts a fault unless the gateway has ended the stream itself, after returning its leases.
func (p *probations) removeStream(name string, now time.Duration, isGraceful bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.gateways[name]
	record.streamCount, record.isMeasured, record.lateRounds = record.streamCount-1, false, 0
	if !isGraceful {
		record.recordFault(now)
	} else if record.streamCount == 0 && now >= record.probationEnd {
		delete(p.gateways, name)
	}
}

func (r *gatewayRecord) recordFault(now time.Duration) {
	switch {
	case r.probation == 0 || now >= r.probationEnd+maxProbation:
		r.probation = minProbation
	case now >= r.probationEnd:
		r.probation = min(2*r.probation, maxProbation)
	}
	r.probationEnd = now + r.probation
}

func (p *probations) recordAnswer(name string, round uint64, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.gateways[name]
	if record == nil {
		return
	}
	if !record.isMeasured {
		record.isMeasured, record.delay = true, freshness.Never
	}
	if round == p.round {
		record.delay = now - p.roundTime
	}
}

// startRound judges the last round, and returns the number of the next. The gateways are compared with each other, so a
// store that is itself slow or paused blames none of them.
func (p *probations) startRound(now time.Duration) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delays, probationCount := make([]time.Duration, 0, len(p.gateways)), 0
	for name, record := range p.gateways {
		switch {
		case record.isMeasured:
			if delays = append(delays, record.delay); now < record.probationEnd {
				probationCount++
			}
		case record.streamCount == 0 && now >= record.probationEnd+maxProbation:
			delete(p.gateways, name)
		}
	}
	slices.Sort(delays)
	for _, record := range p.gateways {
		if !record.isMeasured {
			continue
		}
		record.lateRounds = record.lateRounds << 1 & (1<<lateWindow - 1)
		if record.delay > minLateDelay && record.delay/lateFactor > delays[len(delays)/2] {
			record.lateRounds |= 1
		}
		record.delay = freshness.Never
		// Lateness alone never puts half of the gateways on probation.
		if isOnProbation := now < record.probationEnd; bits.OnesCount32(record.lateRounds) >= maxLateCount && (isOnProbation || 2*(probationCount+1) < len(delays)) {
			if record.recordFault(now); !isOnProbation {
				probationCount++
			}
		}
	}
	p.round, p.roundTime = p.round+1, now
	return p.round
}

func (p *probations) isOnProbation(name string, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.gateways[name]
	return record != nil && now < record.probationEnd
}

// listNames returns the gateways that are on probation.
func (p *probations) listNames(now time.Duration) (names []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for name, record := range p.gateways {
		if now < record.probationEnd {
			names = append(names, name)
		}
	}
	return names
}
