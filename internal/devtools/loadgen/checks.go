package loadgen

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
)

const (
	invalidShare = 0.05
	recentShare  = 0.01
	// With Workload.RequireScopes, one invalid check in ungrantedScopePeriod names a scope that its token lacks.
	ungrantedScopePeriod = 10
	// maxShareCredit bounds how long a deviation from a share is compensated afterwards.
	maxShareCredit = 100

	// maxRatePerSender leaves a pacing thread idle most of the time.
	maxRatePerSender = 100_000
	// maxInFlightChecks is the limit of one sender: what it schedules in RequestTimeout.
	maxInFlightChecks = 2 * maxRatePerSender
	// coresPerPeakSender leaves cores for the goroutines that send and complete a sender's checks.
	coresPerPeakSender = 2
	// takeoverLag is the lag from which an event loop counts as stalled. It exceeds the time for a batch of answers.
	takeoverLag = 200 * time.Microsecond
)

var errTooManyChecks = fmt.Errorf("not sent: in_flight_count=%d", maxInFlightChecks)

// Check is one check in flight. It is reused after Complete.
type Check struct {
	// Token is the secret to check.
	Token string
	// Scope, unless empty, is a scope that the check requires.
	Scope string

	sender *checkSender
	key    tokenKey
	before observation
	// lacksScope is true if the token never grants Scope. Otherwise it always does.
	lacksScope bool
	isRecent   bool
	scheduled  time.Duration
	// lag lasts from the scheduled time until StartCheck, and sendLag until RecordSend.
	lag, sendLag time.Duration
}

// Deadline returns the time at which the check has failed.
func (c *Check) Deadline() time.Time { return c.sender.load.origin.Add(c.scheduled + RequestTimeout) }

// RecordSend is called by a checker that queues checks, just before it writes this one to a socket.
func (c *Check) RecordSend() { c.sendLag = c.sender.load.getElapsed() - c.scheduled }

// Complete verifies and records the answer, of which it retains nothing.
func (c *Check) Complete(answer Answer) {
	c.sender.recordAnswer(c, &answer)
	c.sender.idleChecks <- c
}

// checkSender sends one caller's checks, or a part of them, from one goroutine.
type checkSender struct {
	load        *Load
	callerIndex int
	// indexInCaller numbers the senders that share a checker.
	indexInCaller int
	checker       Checker
	// loop is nil unless checker is an event loop, which the sender must then poll instead of sleeping or blocking.
	loop *eventLoop
	// siblings are the senders of all event loops of the caller, this one included.
	siblings []*checkSender
	// schedule is nil in a closed loop.
	schedule *schedule
	random   *rand.Rand
	recorder recorder

	idleChecks     chan *Check
	allocatedCount int
	// Each check adds its share to both credits, and each invalid or recent one takes 1 from them. That
	// holds the shares although popular tokens are sometimes revoked, disabled or recently written too.
	invalidCredit float64
	recentCredit  float64
	// expiredPoolOffset is the offset from which every clock regards the expired pool as expired.
	expiredPoolOffset time.Duration
}

func newCheckSenders(load *Load) []*checkSender {
	workload, callerCount := load.workload, len(load.callers)
	senderCount := callerCount * divideRoundingUp(workload.CheckRate, callerCount*maxRatePerSender)
	if workload.CheckRate == Peak {
		senderCount = callerCount * divideRoundingUp(runtime.GOMAXPROCS(0), callerCount*coresPerPeakSender)
	}
	var senders []*checkSender
	addSender := func(callerIndex, shareCount int, checker Checker) *checkSender {
		inFlightLimit := maxInFlightChecks
		if workload.CheckRate == Peak {
			inFlightLimit = divideRoundingUp(workload.Concurrency, shareCount)
		}
		sender := &checkSender{
			load: load, callerIndex: callerIndex, checker: checker,
			random: load.newRandom(1 + len(senders)), idleChecks: make(chan *Check, inFlightLimit),
		}
		if workload.CheckRate != Peak {
			sender.schedule = newSchedule(float64(workload.CheckRate)/float64(shareCount), load.newRandom(-1-len(senders)), &load.checkStop)
		}
		senders = append(senders, sender)
		return sender
	}
	for index := range senderCount {
		checker := load.callers[index%callerCount].Checker
		if pool, hasLoops := checker.(*loopChecker); !hasLoops {
			addSender(index%callerCount, senderCount, checker).indexInCaller = index / callerCount
		} else if index < callerCount {
			siblings := make([]*checkSender, len(pool.loops))
			for loopIndex, loop := range pool.loops {
				sender := addSender(index, callerCount*len(pool.loops), loop)
				sender.loop, sender.siblings, siblings[loopIndex] = loop, siblings, sender
			}
		}
	}
	return senders
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (s *checkSender) run() {
	load := s.load
	s.expiredPoolOffset = load.model.expiredPoolExpiry.Time().Add(2 * clock.MaxSkew).Sub(load.origin)
	load.waitForStart()
	sleep := sleepPrecisely
	if s.loop != nil {
		sleep = s.assistOrPoll
		s.loop.adoptDialed()
		defer s.loop.stopReaders()
	} else if load.workload.CheckRate != Peak {
		// An event loop stays unbound: each preemption of a bound goroutine waits for two other threads.
		dedicateThread()
	}
	if load.workload.CheckRate == Peak {
		s.runClosedLoop()
	} else {
		s.schedule.run(load.origin, sleep, s.sendScheduled)
	}
	for range s.allocatedCount {
		s.waitForIdleCheck()
	}
}

// assistOrPoll spends the time until the next arrival. If another loop's thread has stalled, for example because its core
// runs something else, this one sends an overdue check of that loop and reads its answers. Separate callers would not stall together.
func (s *checkSender) assistOrPoll(timeout time.Duration) {
	for _, sibling := range s.siblings {
		now := s.load.getElapsed()
		if scheduled, isTaken := sibling.schedule.takeArrival(now - takeoverLag); isTaken {
			s.sendScheduled(scheduled, now)
			s.loop.readAnswers(sibling.loop, 0)
			timeout = 0
		}
	}
	s.loop.poll(timeout)
}

func (s *checkSender) waitForIdleCheck() *Check {
	for s.loop != nil && len(s.idleChecks) == 0 {
		s.loop.poll(maxSleep)
	}
	return <-s.idleChecks
}

func (s *checkSender) runClosedLoop() {
	for !s.load.checkStop.isSet() {
		check := s.acquireCheck()
		if check == nil {
			check = s.waitForIdleCheck()
		}
		now := s.load.getElapsed()
		s.send(check, now, now)
	}
}

func (s *checkSender) sendScheduled(scheduled, now time.Duration) {
	failure := errOverdue
	if now-scheduled <= RequestTimeout {
		if check := s.acquireCheck(); check != nil {
			s.send(check, scheduled, now)
			return
		}
		failure = errTooManyChecks
	}
	s.recordAnswer(&Check{scheduled: scheduled, lag: now - scheduled, sendLag: now - scheduled}, &Answer{Err: failure})
}

// acquireCheck returns nil if the limit of checks is in flight.
func (s *checkSender) acquireCheck() *Check {
	select {
	case check := <-s.idleChecks:
		return check
	default:
		if s.allocatedCount == cap(s.idleChecks) {
			return nil
		}
		s.allocatedCount++
		return &Check{sender: s}
	}
}

func (s *checkSender) send(check *Check, scheduled, now time.Duration) {
	model := s.load.model
	check.scheduled, check.lag, check.sendLag = scheduled, now-scheduled, now-scheduled
	requiresScope := s.load.workload.RequireScopes
	check.lacksScope = requiresScope && s.invalidCredit >= 1 && s.random.IntN(ungrantedScopePeriod) == 0
	check.key, check.isRecent = s.chooseToken(now, s.invalidCredit >= 1 && !check.lacksScope)
	account := model.getAccount(check.key.position)
	if check.lacksScope {
		check.Scope = model.records.findUngrantedScope(account)
	} else if requiresScope {
		check.Scope = model.records.getGrantedScope(account, check.key)
	}
	check.Token, _ = model.buildToken(check.key)
	check.before = model.observe(check.key)

	isValid := !check.lacksScope && computeAllowedStates(check.key, check.before, check.before).allowsValid(account)
	s.invalidCredit = updateCredit(s.invalidCredit, invalidShare, !isValid)
	s.recentCredit = updateCredit(s.recentCredit, recentShare, check.isRecent)
	s.checker.StartCheck(check)
}

func updateCredit(credit, share float64, isSpent bool) float64 {
	if isSpent {
		credit--
	}
	return min(max(credit+share, -maxShareCredit), maxShareCredit)
}

func (s *checkSender) chooseToken(now time.Duration, isInvalid bool) (key tokenKey, isRecent bool) {
	if s.recentCredit >= 1 {
		if key, found := s.load.recent.sample(s.random, now); found {
			return key, true
		}
	}
	position := s.load.popularity.samplePosition(s.random, now)
	state := s.load.model.positions.get(position)
	if isInvalid {
		return s.chooseInvalidToken(position, state, now)
	}
	wasUpdated := state&documentUpdateFlag != 0 && state.wasWrittenRecently(now)
	return getCurrentToken(position, state), wasUpdated || state.phase() == phaseRevokeSent
}

// chooseInvalidToken returns a revoked, expired or unknown token, with equal probability. The revoked
// one is the position's previous token if it has one, so a popular token is checked after its revocation.
func (s *checkSender) chooseInvalidToken(position int, state keyState, now time.Duration) (key tokenKey, isRecent bool) {
	poolPosition := position % s.load.model.dataset.invalidPoolSize()
	current := getCurrentToken(position, state)
	switch choice := s.random.IntN(3); {
	case choice == 0 && current.serial > 0:
		wasRevoked := state.phase() == phaseIdle && state&documentUpdateFlag == 0 && state.wasWrittenRecently(now)
		return tokenKey{position: position, serial: current.serial - 1}, wasRevoked
	case choice == 0:
		return tokenKey{class: classRevoked, position: poolPosition}, false
	case choice == 1 && now >= s.expiredPoolOffset:
		return tokenKey{class: classExpired, position: poolPosition}, false
	default:
		return tokenKey{class: classUnknown, position: position}, false
	}
}

var (
	errNoResult   = errors.New("the answer is neither valid nor invalid")
	errLateAnswer = fmt.Errorf("the answer arrived after timeout=%s", RequestTimeout)
)

func (s *checkSender) recordAnswer(check *Check, answer *Answer) {
	now := s.load.getElapsed()
	latency, failure := now-check.scheduled, answer.Err
	isInvalid := answer.Result == tessalyv1.CheckResult_CHECK_RESULT_INVALID
	isAnswered := isInvalid || answer.Result == tessalyv1.CheckResult_CHECK_RESULT_VALID
	var violation error
	if isAnswered {
		violation = s.load.model.verifyAnswer(check, answer)
		if latency > RequestTimeout {
			failure = errLateAnswer
		}
	} else if failure == nil {
		failure = errNoResult
	}

	interval := s.recorder.lockInterval(check.scheduled)
	defer s.recorder.mutex.Unlock()
	if isAnswered {
		interval.LastAnswerTime = max(interval.LastAnswerTime, check.scheduled)
	}
	if failure != nil {
		if latency >= RequestTimeout {
			interval.TimedOutCheckCount++
		}
		latency = max(latency, RequestTimeout)
		interval.FailedCheckCount++
		interval.recordFailureTime(now)
		s.recorder.addFailureExample("check", failure)
	}
	if violation != nil {
		interval.WrongCount++
		s.recorder.addWrongExample(check.scheduled, violation)
	}
	if isInvalid {
		interval.InvalidCount++
	}
	if check.isRecent {
		interval.RecentCount++
	}
	interval.CheckLatency.record(latency)
	interval.SchedulingLag.record(check.lag)
	interval.SendLag.record(check.sendLag)
	if answer.readLag > 0 {
		interval.ReadLag.record(answer.readLag)
	}
}
