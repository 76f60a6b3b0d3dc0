// Package batchlimit bounds the batches in progress to the work that ends within a target latency.
//
// The size of a request does not show what its operations read and write, so the limit follows the measured latency. The excess
// waits before it has cost anything, and is refused as a whole. journal/batch-admission.md has the measurements.
package batchlimit

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// MinCost is the cost from which a request needs a Share. A smaller one is limited like a single write.
	MinCost = 32
	// ImportStepCount is the operations that the shards evaluate for one imported token.
	ImportStepCount = 3
	// BytesPerCost of a request take about as long as one operation.
	BytesPerCost = 1 << 10

	// The batches in progress may always have minLimit, or be minRunningCount, which overlaps the stages of the write path.
	minLimit        = 10_000
	minRunningCount = 2
	// maxBurstCost is the limit from the start of a batch that meets no other until the first result. The latency may be that of a slow
	// disk, which a burst pays only once. If the batches are expensive instead, the shards refuse the excess.
	maxBurstCost = 80_000
	// An owner with nothing in progress may exceed the limit with one batch of up to maxExemptCost, or of any cost while there are at most
	// maxExemptOwnerCount owners. The others' batches may only be waiting for a slow shard.
	maxExemptCost       = 1000
	maxExemptOwnerCount = 4
	// One result moves the limit at most a minSmoothingDivisor-th of the way to its estimate, which is at most maxGrowthFactor
	// times the cost in progress.
	minSmoothingDivisor = 2
	maxGrowthFactor     = 3
	// A slow disk or link delays even a batch that meets no other. The target is at least baseLatencyFactor times that latency, but at
	// most as many times TargetLatency.
	baseLatencyFactor = 2
	// A batch stops counting after expiryFactor times the target latency, so that those of a stopped shard do not exclude the others.
	expiryFactor = 4
	// reviewInterval is the wait after which a batch is refused if it is too far from its turn. That also paces a caller which
	// repeats a refused batch at once.
	reviewInterval = time.Second
)

// ErrOverloaded reports a refused batch.
var ErrOverloaded = errors.New("batches arrive faster than the shards commit them")

// ComputeCost returns the cost of a request.
func ComputeCost(operationCount, byteCount int) int { return operationCount + byteCount/BytesPerCost }

// Limiter admits the oldest batch of the owner that has the least in progress. TargetLatency must be set before its first use.
// It is safe for concurrent use.
type Limiter struct {
	TargetLatency time.Duration

	mutex       sync.Mutex
	limit       float64
	runningCost int
	// baseLatency is that of the last batch that started while no other ran, or of the first that overtook it. baseShare is the
	// former until either has a result.
	baseLatency time.Duration
	baseShare   *Share
	isBurst     bool
	// running holds the *Share of each batch that counts, oldest first.
	running list.List
	// owners has those with a running or waiting batch.
	owners map[string]*owner
}

type owner struct {
	name        string
	runningCost int
	// waiters holds a *Share for each waiting batch, oldest first.
	waiters list.List
}

// Share is one batch's part of the limit.
type Share struct {
	limiter     *Limiter
	owner       *owner
	cost        int
	arrivalTime time.Time
	// admitted is closed once the remaining fields are set.
	admitted  chan struct{}
	startTime time.Time
	// startCost is the cost in progress at startTime, including this batch.
	startCost int
	// expiry is nil once the batch no longer counts.
	expiry  *time.Timer
	element *list.Element
}

// Acquire waits up to maxWait for the batch's turn. It fails with ErrOverloaded, also if ctx ends first. Below MinCost it returns
// nil at once, which is a valid Share.
func (l *Limiter) Acquire(ctx context.Context, ownerName string, cost int, maxWait time.Duration) (*Share, error) {
	if cost < MinCost {
		return nil, nil
	}
	share := &Share{limiter: l, cost: cost, arrivalTime: time.Now(), admitted: make(chan struct{})}
	queued := l.enqueue(ownerName, share)
	for remainingWait := maxWait; ; {
		select {
		case <-share.admitted:
			return share, nil
		case <-ctx.Done():
			remainingWait = 0
		case <-time.After(min(remainingWait, reviewInterval)):
			remainingWait = maxWait - time.Since(share.arrivalTime)
		}
		if l.removeIfLate(queued, share, remainingWait) {
			return nil, ErrOverloaded
		}
	}
}

func (l *Limiter) enqueue(ownerName string, share *Share) *list.Element {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isBurst = l.isBurst || len(l.owners) == 0
	if share.owner = l.owners[ownerName]; share.owner == nil {
		if l.owners == nil {
			l.owners = make(map[string]*owner)
		}
		share.owner = &owner{name: ownerName}
		l.owners[ownerName] = share.owner
	}
	defer l.admitWaiters()
	return share.owner.waiters.PushBack(share)
}

// removeIfLate reports whether it has removed a waiting batch, because its owner's earlier ones take more than remainingWait.
func (l *Limiter) removeIfLate(queued *list.Element, share *Share, remainingWait time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !share.startTime.IsZero() {
		return false
	}
	remainingCost := max(l.limit, minLimit) * float64(remainingWait) / float64(l.computeTargetLatency())
	for earlier := queued.Prev(); !l.isBurst && earlier != nil && remainingCost > 0; earlier = earlier.Prev() {
		remainingCost -= float64(earlier.Value.(*Share).cost)
	}
	if remainingCost > 0 {
		return false
	}
	share.owner.waiters.Remove(queued)
	l.removeIfIdle(share.owner)
	return true
}

// admitWaiters requires l.mutex.
func (l *Limiter) admitWaiters() {
	for next := l.selectOwner(); next != nil; next = l.selectOwner() {
		share := next.waiters.Remove(next.waiters.Front()).(*Share)
		l.runningCost, next.runningCost, share.element = l.runningCost+share.cost, next.runningCost+share.cost, l.running.PushBack(share)
		share.startTime, share.startCost = time.Now(), l.runningCost
		if l.running.Len() == 1 {
			l.baseShare = share
		}
		share.expiry = time.AfterFunc(expiryFactor*l.TargetLatency, share.Release)
		close(share.admitted)
	}
}

// selectOwner returns nil if no waiting batch may start. It requires l.mutex.
func (l *Limiter) selectOwner() (selected *owner) {
	getOldest := func(waiting *owner) *Share { return waiting.waiters.Front().Value.(*Share) }
	hasCapacity := l.running.Len() < minRunningCount || float64(l.runningCost) < max(l.limit, minLimit) || l.isBurst && l.runningCost < maxBurstCost
	for _, candidate := range l.owners {
		if candidate.waiters.Len() == 0 {
			continue
		}
		isExempt := candidate.runningCost == 0 && (getOldest(candidate).cost <= maxExemptCost || len(l.owners) <= maxExemptOwnerCount)
		if (hasCapacity || isExempt) && (selected == nil || candidate.runningCost < selected.runningCost ||
			candidate.runningCost == selected.runningCost && getOldest(candidate).arrivalTime.Before(getOldest(selected).arrivalTime)) {
			selected = candidate
		}
	}
	return selected
}

// removeIfIdle requires l.mutex.
func (l *Limiter) removeIfIdle(checked *owner) {
	if checked.runningCost == 0 && checked.waiters.Len() == 0 {
		delete(l.owners, checked.name)
	}
}

// CorrectCost replaces an estimated cost. It returns false if the batch does not count, because it is small or has expired.
func (s *Share) CorrectCost(cost int) bool {
	if s == nil || cost < MinCost {
		return false
	}
	l := s.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s.expiry == nil {
		return false
	}
	increase := cost - s.cost
	s.cost, s.startCost, l.runningCost, s.owner.runningCost = cost, s.startCost+increase, l.runningCost+increase, s.owner.runningCost+increase
	l.admitWaiters()
	return true
}

// RecordLatency adapts the limit to the time that the batch has taken. It precedes Release, unless the batch was rejected early.
func (s *Share) RecordLatency() {
	if s == nil {
		return
	}
	l := s.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// By Little's law, the throughput is the cost in progress divided by the latency.
	meanCost := float64(s.startCost+max(l.runningCost, s.cost)) / 2
	latency := max(time.Since(s.startTime), 1)
	// The latency of an overtaken batch includes the load that arrived after it.
	if base := l.baseShare; s == base || base != nil && base.expiry != nil && s.expiry != nil {
		l.baseLatency, l.baseShare = latency, nil
	}
	growthFactor := min(float64(l.computeTargetLatency())/float64(latency), maxGrowthFactor)
	estimate := meanCost * growthFactor
	l.isBurst = false
	l.limit = max(l.limit, minLimit)
	l.limit += (estimate - l.limit) * min(minSmoothingDivisor*float64(s.cost)/meanCost, 1) / minSmoothingDivisor
}

// computeTargetLatency requires l.mutex.
func (l *Limiter) computeTargetLatency() time.Duration {
	return max(l.TargetLatency, baseLatencyFactor*min(l.baseLatency, l.TargetLatency))
}

// Release ends the batch. Further calls do nothing.
func (s *Share) Release() {
	if s == nil {
		return
	}
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.limiter.releaseShare(s)
}

// ExpireShares stops counting the batches that have run for longer than maxAge.
func (l *Limiter) ExpireShares(maxAge time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.running.Len() > 0 && time.Since(l.running.Front().Value.(*Share).startTime) > maxAge {
		l.releaseShare(l.running.Front().Value.(*Share))
	}
}

// releaseShare requires l.mutex.
func (l *Limiter) releaseShare(s *Share) {
	if s.expiry == nil {
		return
	}
	s.expiry.Stop()
	s.expiry = nil
	l.running.Remove(s.element)
	l.runningCost, s.owner.runningCost = l.runningCost-s.cost, s.owner.runningCost-s.cost
	l.removeIfIdle(s.owner)
	l.admitWaiters()
}
