package pacing

import (
	"slices"
	"time"
)

// A rate that the disks or links cannot sustain fills their queues, and every write then waits behind the paced ones. So a pacer
// also has a window: the bytes that its rate allows in the window's duration may be unfinished. See journal/bulk-work.md.
const (
	// The window's duration is windowFactor times the baseline of the writes, plus windowSlack.
	windowFactor = 3
	windowSlack  = 2 * time.Millisecond
	// maxWindowWait keeps a request far from its caller's timeout. A request may also spend there what the rate has left of
	// its maxDelay, because a caller with several requests in flight would otherwise outrun a slow disk.
	maxWindowWait = 100 * time.Millisecond
)

// waiter is work that is due, and waits for the window.
type waiter struct {
	byteCount int
	maxWait   time.Duration
	start     func()
	timer     *time.Timer
}

// Schedule calls start on another goroutine, once the rate and the window allow work of byteCount. start must not block.
// The caller passes the same byteCount to Finish when the work has ended.
func (p *Pacer) Schedule(byteCount int, start func()) {
	delay, maxWait := max(p.reserveDelay(byteCount), 0), maxWindowWait
	if p.maxDelay != unlimitedDelay {
		maxWait += p.maxDelay - delay
	}
	time.AfterFunc(delay, func() {
		if p.enterWindow(&waiter{byteCount: byteCount, maxWait: maxWait, start: start}) {
			start()
		}
	})
}

// Finish ends the work of one call of Schedule. It does not block.
func (p *Pacer) Finish(byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.unfinishedBytes -= byteCount; len(p.waiters) > 0 && p.hasWindowSpace(); {
		p.startWaiter(0)
	}
}

// enterWindow returns true if the work may start at once, and otherwise queues it. Each wait has a timeout, so that the
// waiters together keep overloadRateShare of the minimum rate even if earlier work never finishes.
func (p *Pacer) enterWindow(added *waiter) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waiters) == 0 && p.hasWindowSpace() {
		p.unfinishedBytes += added.byteCount
		return true
	}
	p.waiters, p.hasFilledWindow = append(p.waiters, added), true
	timeout := time.Duration(float64(len(p.waiters)*added.byteCount) / (p.minRate * overloadRateShare) * float64(time.Second))
	added.timer = time.AfterFunc(min(timeout, added.maxWait), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if index := slices.Index(p.waiters, added); index >= 0 {
			p.startWaiter(index)
		}
	})
	return false
}

// hasWindowSpace requires p.mutex.
func (p *Pacer) hasWindowSpace() bool {
	return p.windowDuration == 0 || p.isDisabled() || float64(p.unfinishedBytes) < p.rate*p.windowDuration.Seconds()*p.disk.computeWindowShare()
}

// startWaiter requires p.mutex.
func (p *Pacer) startWaiter(index int) {
	started := p.waiters[index]
	started.timer.Stop()
	p.waiters = slices.Delete(p.waiters, index, index+1)
	p.unfinishedBytes += started.byteCount
	go started.start()
}
