package pacing

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// The rate is multiplied by one of these once per sample. It settles where a fifth of the samples are too slow.
	rateIncrease = 1.1
	rateDecrease = 0.7
	// overloadRateShare is the share of the minimum rate that remains during an overload, so that the work ends
	// even if the overload does not.
	overloadRateShare = 1.0 / 8
	// maxBytesPerSecond keeps the rate finite. No store reaches it.
	maxBytesPerSecond = 16 << 30
	// maxBurst is the unused time that a caller may make up for, as after a late timer.
	maxBurst = 5 * time.Millisecond
	// idleTimeout is the time without work after which the rate returns to its minimum.
	idleTimeout = 2 * time.Second
	// unlimitedDelay is the maxDelay of work without a timeout.
	unlimitedDelay time.Duration = math.MaxInt64
)

// Pacer spaces one class of background work. It is safe for concurrent use.
type Pacer struct {
	minRate           float64
	toleratedSlowdown Slowdown
	readClock         func() time.Duration
	disk              *diskSignal
	// maxDelay bounds the result of reserveDelay, which is zero while isEnabled, unless nil, returns false.
	maxDelay  time.Duration
	isEnabled func() bool

	mutex sync.Mutex
	rate  float64
	// resumeRate is the rate after the current overload, or zero if there is none.
	resumeRate float64
	// nextTime is when the next reservation may start, and idleTime is when the last one stops counting as work.
	nextTime, idleTime time.Duration
	// hasDelayed is set if the rate has delayed a caller since the last sample.
	hasDelayed  bool
	isThrottled bool

	// windowDuration is zero while the window has no limit.
	windowDuration  time.Duration
	unfinishedBytes int
	waiters         []*waiter
	// hasFilledWindow is set if work has waited for the window since the last sample.
	hasFilledWindow bool
}

// SetThrottled makes the rate fall to its minimum and stay there, or ends that.
func (p *Pacer) SetThrottled(isThrottled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isThrottled = isThrottled
}

// GetRate returns the current bytes per second.
func (p *Pacer) GetRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.rate
}

// Wait returns when work of byteCount may start, or after maxDelay if that is earlier. Work that starts because of
// maxDelay does not delay other callers.
func (p *Pacer) Wait(ctx context.Context, byteCount int, maxDelay time.Duration) error {
	delay := p.reserve(byteCount, maxDelay)
	if delay <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Pacer) isDisabled() bool { return p.isEnabled != nil && !p.isEnabled() }

// reserveDelay returns the time until the rate allows work of byteCount, which may be negative.
func (p *Pacer) reserveDelay(byteCount int) time.Duration {
	if p.isDisabled() {
		return 0
	}
	return p.reserve(byteCount, p.maxDelay)
}

func (p *Pacer) reserve(byteCount int, maxDelay time.Duration) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.readClock()
	startTime := max(p.nextTime, now-maxBurst)
	if delay = startTime - now; delay <= maxDelay {
		p.nextTime = startTime + time.Duration(float64(byteCount)/p.rate*float64(time.Second))
	}
	delay = min(delay, maxDelay)
	p.idleTime, p.hasDelayed = max(p.idleTime, now+delay+idleTimeout), p.hasDelayed || startTime > now
	return delay
}

func (p *Pacer) isIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.readClock() >= p.idleTime
}

// adjustRate raises the rate only while it is the limit, so that it stays near the actual throughput and a
// decrease takes effect at once.
func (p *Pacer) adjustRate(slowdown Slowdown, windowDuration time.Duration, wereChecksDelayed, isOverloaded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.readClock() >= p.idleTime:
		p.rate, p.resumeRate = p.minRate, 0
	case isOverloaded:
		p.rate = max(p.rate*rateDecrease, p.minRate*overloadRateShare)
		p.resumeRate = max(p.resumeRate, p.rate)
	case p.resumeRate > 0:
		// The later decreases of an overload only drain its queue, and say nothing about the capacity.
		p.rate, p.resumeRate = p.resumeRate, 0
	case p.rate < p.minRate:
		// A jump to the minimum would repeat the overload.
		p.rate = min(p.rate*rateIncrease, p.minRate)
	case slowdown.exceeds(p.toleratedSlowdown) || wereChecksDelayed || p.isThrottled:
		p.rate = max(p.rate*rateDecrease, p.minRate)
	case p.hasDelayed && !p.hasFilledWindow:
		p.rate = max(min(p.rate*rateIncrease, maxBytesPerSecond), p.minRate)
	}
	p.windowDuration, p.hasDelayed, p.hasFilledWindow = windowDuration, false, false
}
