package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

// With failover, a loop passes its checks to its callers in turn, whether or not they are connected. So a caller's wait for
// a handshake delays all of its checks, and no other caller's connection hides it. journal/fleet-failover.md has the model.

const (
	// A stream caller hedges a check after hedgeLatencyFactor times its usual latency, within the Go client's bounds.
	hedgeLatencyFactor = 4
	minHedgeDelay      = 5 * time.Millisecond
	// Every answersPerHedge answers pay for one hedge, and a caller may owe maxHedgeBurst. Without that budget it hedges
	// after unbudgetedHedgeDelay. These are the Go client's values at the rate of one of the fleet's callers.
	answersPerHedge      = 10
	maxHedgeBurst        = 5
	unbudgetedHedgeDelay = 5 * client.DefaultHedgeDelay
	// A stream caller replaces a lost connection within maxStandbyDelay, as the Go client does, or once a check needs it.
	maxStandbyDelay = 10 * time.Second
	// unaryAttemptTimeout is the time after which a unary caller leaves a gateway that has not answered.
	unaryAttemptTimeout = 500 * time.Millisecond
	// failoverDialTimeout is the Go client's connect timeout.
	failoverDialTimeout = 5 * time.Second
	// A check is repeated at once after its first failure, and after retryDelay, doubled each time, after further ones.
	retryDelay         = 10 * time.Millisecond
	maxRetryExponent   = 4
	callerScanInterval = time.Millisecond
	// minRemainingTime keeps an overloaded caller from sending every check just before its deadline.
	minRemainingTime = RequestTimeout / 8
)

var errNoGateway = fmt.Errorf("no gateway answered within timeout=%s", RequestTimeout)

// failoverCaller has one check in flight. A unary caller has one connection. A stream caller also has a standby
// connection to another zone, as the Go client does.
type failoverCaller struct {
	owner *eventLoop
	index int
	// dueTime is the offset from the checker's origin at which advance must run, or zero.
	dueTime *atomic.Int64

	// mutex guards the remaining fields, and the caller's connections.
	mutex sync.Mutex
	slots []callerSlot
	// checks holds the current check, and those that wait for it.
	checks []*Check
	// checkSerial identifies the current check, so that an answer to an earlier one is ignored.
	checkSerial  uint64
	failureCount int
	// nextAttemptTime is when the current check may be sent again.
	nextAttemptTime time.Duration
	// standbyDialTime, unless zero, is when a lost connection is replaced.
	standbyDialTime time.Duration
	// hedgeDebt counts the answers that are owed for hedges.
	hedgeDebt    int
	usualLatency time.Duration
	lastFailure  error
}

// callerSlot is a caller's connection to one gateway, or the need for one.
type callerSlot struct {
	// connection is nil before a dial and during it.
	connection *loopConnection
	isDialing  bool
	// gatewayPosition is zero for the caller's own gateway, and otherwise counts its fallbacks.
	gatewayPosition int
	// pendingSerial is the checkSerial of the unanswered request, or zero.
	pendingSerial uint64
	sendTime      time.Duration
	// avoidedSince is the time of a hedge or a refusal that no answer has followed, or zero.
	avoidedSince time.Duration
}

// callerSet is the callers of one loop.
type callerSet struct {
	callers []*failoverCaller
	// dueTimes is indexed like callers. It is contiguous, because a scan reads all of it.
	dueTimes                    []atomic.Int64
	nextIndex, replacementIndex int
	nextScanTime                time.Duration
}

// createFailoverCallers divides the callers among the checker's loops, and returns them by index.
func createFailoverCallers(checker *loopChecker) (callers []*failoverCaller) {
	for _, loop := range checker.loops {
		loop.failover = &callerSet{dueTimes: make([]atomic.Int64, divideRoundingUp(checker.options.ConnectionCount, len(checker.loops)))}
	}
	for index := range checker.options.ConnectionCount {
		owner := checker.getLoop(index)
		set := owner.failover
		caller := &failoverCaller{owner: owner, index: index, dueTime: &set.dueTimes[len(set.callers)], checkSerial: 1, slots: []callerSlot{{isDialing: true}}}
		if isStreamCaller(index) {
			caller.slots = append(caller.slots, callerSlot{isDialing: true, gatewayPosition: 1})
		}
		set.callers, callers = append(set.callers, caller), append(callers, caller)
	}
	return callers
}

func (s *callerSet) startCheck(loop *eventLoop, check *Check) {
	caller := s.callers[s.nextIndex]
	s.nextIndex = (s.nextIndex + 1) % len(s.callers)
	caller.mutex.Lock()
	defer caller.mutex.Unlock()
	caller.checks = append(caller.checks, check)
	caller.advance(loop)
}

func (s *callerSet) advanceDueCallers(loop *eventLoop) {
	now := loop.checker.getElapsed()
	if now < s.nextScanTime {
		return
	}
	s.nextScanTime = now + callerScanInterval
	for offset := range s.dueTimes {
		if dueTime := time.Duration(s.dueTimes[offset].Load()); dueTime != 0 && dueTime <= now {
			if caller := s.callers[offset]; caller.mutex.TryLock() {
				caller.advance(loop)
				caller.mutex.Unlock()
			}
		}
	}
}

// tryReplaceConnection closes the first connection of the next caller, unless that is busy.
func (s *callerSet) tryReplaceConnection() bool {
	s.replacementIndex = (s.replacementIndex + 1) % len(s.callers)
	caller := s.callers[s.replacementIndex]
	caller.mutex.Lock()
	defer caller.mutex.Unlock()
	if len(caller.checks) > 0 || caller.slots[0].connection == nil {
		return false
	}
	caller.owner.closeConnection(caller.slots[0].connection, net.ErrClosed)
	return true
}

// advance takes the steps that are due. loop is the one whose goroutine calls it, which may not be the owner.
func (c *failoverCaller) advance(loop *eventLoop) {
	for len(c.checks) > 0 {
		checker := loop.checker
		now, deadline := checker.getElapsed(), c.checks[0].Deadline().Sub(checker.origin)
		pending := c.findPendingSlot()
		if pending == nil {
			deadline -= minRemainingTime
		}
		switch {
		case now >= deadline && pending != nil:
			c.owner.closeConnection(pending.connection, errNoAnswer)
		case now >= deadline:
			c.completeCheck(Answer{Err: errors.Join(errNoGateway, c.lastFailure)})
		case now < c.nextAttemptTime:
			c.dueTime.Store(int64(min(c.nextAttemptTime, deadline)))
			return
		case pending != nil && len(c.slots) == 1:
			c.owner.closeConnection(pending.connection, fmt.Errorf("no answer within attempt_timeout=%s", unaryAttemptTimeout))
		default:
			if pending != nil {
				pending.avoidedSince = now
			}
			slot := c.selectIdleSlot()
			if slot == nil {
				c.startDials()
				c.dueTime.Store(int64(deadline))
				return
			}
			if pending != nil && c.hasHedgeBudget() {
				c.hedgeDebt += answersPerHedge
			}
			c.sendCheck(loop, slot, now)
		}
	}
	c.dueTime.Store(0)
}

// findPendingSlot returns the first slot that awaits an answer to the current check, or nil.
func (c *failoverCaller) findPendingSlot() *callerSlot {
	for index := range c.slots {
		if c.slots[index].pendingSerial == c.checkSerial {
			return &c.slots[index]
		}
	}
	return nil
}

// selectIdleSlot prefers a slot that is not avoided, and then the one whose last failure is the oldest. It may return nil.
func (c *failoverCaller) selectIdleSlot() (selected *callerSlot) {
	for index := range c.slots {
		slot := &c.slots[index]
		if slot.connection != nil && slot.pendingSerial == 0 && (selected == nil || slot.avoidedSince < selected.avoidedSince) {
			selected = slot
		}
	}
	return selected
}

func (c *failoverCaller) sendCheck(loop *eventLoop, slot *callerSlot, now time.Duration) {
	if c.standbyDialTime != 0 && now >= c.standbyDialTime {
		c.startDials()
	}
	slot.pendingSerial, slot.sendTime, c.nextAttemptTime = c.checkSerial, now, now+c.computeAttemptTimeout()
	if err := loop.writeRequest(slot.connection, c.checks[0]); err != nil {
		c.owner.closeConnection(slot.connection, err)
	}
}

func (c *failoverCaller) hasHedgeBudget() bool { return c.hedgeDebt < maxHedgeBurst*answersPerHedge }

func (c *failoverCaller) computeAttemptTimeout() time.Duration {
	if len(c.slots) == 1 {
		return unaryAttemptTimeout
	} else if !c.hasHedgeBudget() {
		return unbudgetedHedgeDelay
	} else if c.usualLatency == 0 {
		return client.DefaultHedgeDelay
	}
	return min(max(hedgeLatencyFactor*c.usualLatency, minHedgeDelay), client.DefaultHedgeDelay)
}

// observeLatency follows the lower part of the distribution, so that one slow answer hardly delays the next hedge.
func (c *failoverCaller) observeLatency(sample time.Duration) {
	if c.usualLatency == 0 {
		c.usualLatency = sample
	} else if sample < c.usualLatency {
		c.usualLatency -= (c.usualLatency - sample) / 4
	} else {
		c.usualLatency += min(sample-c.usualLatency, c.usualLatency) / 8
	}
}

func (c *failoverCaller) completeCheck(answer Answer) {
	check := c.checks[0]
	c.checks = append(c.checks[:0], c.checks[1:]...)
	c.checkSerial, c.failureCount, c.nextAttemptTime = c.checkSerial+1, 0, 0
	check.Complete(answer)
}

// handleAnswer requires that the connection has a pending request.
func (c *failoverCaller) handleAnswer(connection *loopConnection, answer Answer) {
	slot, now := &c.slots[connection.slotIndex], c.owner.checker.getElapsed()
	isDefinite := answer.Result == tessalyv1.CheckResult_CHECK_RESULT_VALID || answer.Result == tessalyv1.CheckResult_CHECK_RESULT_INVALID
	switch {
	case isDefinite:
		isCurrent := slot.pendingSerial == c.checkSerial
		slot.pendingSerial, slot.avoidedSince = 0, 0
		if c.observeLatency(now - slot.sendTime); isCurrent {
			c.hedgeDebt = max(c.hedgeDebt-1, 0)
			c.completeCheck(answer)
		}
	case len(c.slots) == 1:
		c.owner.closeConnection(connection, errors.Join(errNoResult, answer.Err))
	default:
		slot.avoidedSince = now
		c.failAttempt(slot, errors.Join(errNoResult, answer.Err))
	}
}

func (c *failoverCaller) failAttempt(slot *callerSlot, cause error) {
	isCurrent := slot.pendingSerial == c.checkSerial
	if slot.pendingSerial, c.lastFailure = 0, cause; !isCurrent || c.findPendingSlot() != nil {
		return
	}
	if c.nextAttemptTime = 0; c.failureCount > 0 {
		c.nextAttemptTime = c.owner.checker.getElapsed() + retryDelay<<min(c.failureCount-1, maxRetryExponent)
	}
	c.failureCount++
}

// handleClose moves the slot to the next gateway, unless the generator is replacing the connection. A unary caller connects
// at its next check, as grpc-go does.
func (c *failoverCaller) handleClose(connection *loopConnection, cause error) {
	slot, isReplacement := &c.slots[connection.slotIndex], errors.Is(cause, net.ErrClosed)
	slot.connection, slot.avoidedSince = nil, 0
	if c.failAttempt(slot, cause); !isReplacement {
		c.moveToNextGateway(slot)
	}
	if isReplacement {
		c.startDials()
	} else if len(c.slots) > 1 {
		c.standbyDialTime = c.owner.checker.getElapsed() + rand.N(maxStandbyDelay)
	}
}

// moveToNextGateway skips the gateway of the caller's other slot.
func (c *failoverCaller) moveToNextGateway(moved *callerSlot) {
	gatewayCount := 1 + len(c.owner.checker.options.FallbackDials)
	moved.gatewayPosition = (moved.gatewayPosition + 1) % gatewayCount
	for index := range c.slots {
		if other := &c.slots[index]; other != moved && other.gatewayPosition == moved.gatewayPosition {
			moved.gatewayPosition = (moved.gatewayPosition + 1) % gatewayCount
		}
	}
}

func (c *failoverCaller) startDials() {
	c.standbyDialTime = 0
	for slotIndex := range c.slots {
		if slot := &c.slots[slotIndex]; slot.connection == nil && !slot.isDialing {
			slot.isDialing = true
			c.owner.checker.dialers.Go(func() { c.redial(slotIndex) })
		}
	}
}

// redial tries the gateways in turn, until it succeeds or the checker is closed.
func (c *failoverCaller) redial(slotIndex int) {
	checker := c.owner.checker
	for failureCount := 0; checker.ctx.Err() == nil; failureCount++ {
		if failureCount > 1 && SleepUntil(checker.ctx, time.Now().Add(redialDelay)) != nil {
			return
		}
		err := c.dial(withHandshakeLimit(checker.ctx), slotIndex, failoverDialTimeout)
		if err == nil {
			return
		}
		c.mutex.Lock()
		c.lastFailure = err
		c.moveToNextGateway(&c.slots[slotIndex])
		c.mutex.Unlock()
	}
}

func (c *failoverCaller) dialAllSlots(ctx context.Context) (err error) {
	for slotIndex := 0; slotIndex < len(c.slots) && err == nil; slotIndex++ {
		err = c.dial(ctx, slotIndex, dialTimeout)
	}
	return err
}

// dial must be called without the mutex.
func (c *failoverCaller) dial(ctx context.Context, slotIndex int, timeout time.Duration) error {
	options := &c.owner.checker.options
	c.mutex.Lock()
	position := c.slots[slotIndex].gatewayPosition
	c.mutex.Unlock()
	dial := options.Dial
	if position > 0 {
		// Each kind of caller has every order of the fallbacks.
		dial = options.FallbackDials[(c.index/2+position)%len(options.FallbackDials)]
	}
	connection := &loopConnection{index: c.index + slotIndex*options.ConnectionCount, mutex: &c.mutex, caller: c, slotIndex: slotIndex}
	return c.owner.openConnection(ctx, connection, dial, timeout)
}

func (c *failoverCaller) handleDialed(connection *loopConnection) {
	slot := &c.slots[connection.slotIndex]
	slot.connection, slot.isDialing = connection, false
}
