package client

import (
	"sync"
	"sync/atomic"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/transport/grpcstream"
)

const (
	// maxBatchSize is the number of check IDs per batch: the check at an index of a batch has the ID
	// batchID*maxBatchSize + index. Batch IDs are never reused, so a late answer matches no other check.
	maxBatchSize = 512
	// maxBatchTextBytes of tokens and scopes end a batch early. With the longest audiences, its message stays below a gateway's 1 MiB.
	maxBatchTextBytes = 256 << 10
	// maxFreeBatchCount bounds the batches that a stream keeps for reuse.
	maxFreeBatchCount = 256
	// While a batch is unanswered, the next follows after the gateway's latency over batchesPerLatency, but at least
	// minBatchSpacing and at most maxBatchDelay. A message costs both sides as much CPU as about ten checks.
	batchesPerLatency = 8
	minBatchSpacing   = 150 * time.Microsecond
	// At a rate below minChecksPerSpacing no check is delayed: it would share a message with few others, and often wait for maxBatchDelay.
	minChecksPerSpacing = 2
	// maxBatchDelay sends a delayed batch if neither a further check nor an answer does.
	maxBatchDelay = time.Millisecond
)

// checkBatch holds the checks of one request message until each has been answered or moved.
type checkBatch struct {
	id                   uint64
	createTime, sendTime time.Duration
	checks               []pendingCheck
	remainingCount       int
	// tokenBytes, scopeBytes and audienceBytes sum the texts of the checks that have joined.
	tokenBytes, scopeBytes, audienceBytes int
}

// checkStream sends checks to one gateway. Callers append to the open batch. It is sent at once if the
// previous batch has been answered or the rate is low, and otherwise a spacing after that one, so batches grow with the
// load. The goroutine that makes a batch due also sends it.
type checkStream struct {
	client  *Client
	gateway *gateway
	// openSignal has a value if the stream is needed while it has no call.
	openSignal chan struct{}
	// lastError is the most recent failure, for the message of a check that times out.
	lastError atomic.Pointer[Error]
	// call is nil while there is none. It and unansweredCount change only under mutex.
	call            atomic.Pointer[grpcstream.Stream]
	unansweredCount atomic.Int32

	// mutex guards the remaining fields. It is never held during a call of a handler or a write.
	mutex sync.Mutex
	// The goroutine that sets isSending has the use of request.
	isSending bool
	request   tessalyv1.CheckStreamRequest
	// batches holds every batch with a remaining check. IDs from nextSendID on have not been sent.
	batches     map[uint64]*checkBatch
	openBatch   *checkBatch
	freeBatches []*checkBatch
	nextBatchID uint64
	nextSendID  uint64
	isClosed    bool
	// lastPromptTime is that of the last answer that came within the gateway's hedge delay.
	lastReceiveTime, lastPromptTime time.Duration
	// Batches below dueEndID may be sent. The last of them became due at lastDueTime.
	dueEndID         uint64
	lastDueTime      time.Duration
	isAwaitingAnswer bool
	// delayTimer is left running when a delayed batch is sent, which is cheaper than moving it.
	delayTimer          *time.Timer
	isDelayTimerRunning bool
	// hedgeTime is when hedgeTimer is due, or zero while it is not running.
	hedgeTimer       *time.Timer
	hedgeTime        time.Duration
	isHedgePostponed bool
}

func newCheckStream(g *gateway) *checkStream {
	s := &checkStream{
		client:     g.client,
		gateway:    g,
		openSignal: make(chan struct{}, 1),
		batches:    make(map[uint64]*checkBatch),
	}
	s.delayTimer = time.AfterFunc(maxBatchDelay, s.endDelay)
	s.hedgeTimer = time.AfterFunc(time.Hour, s.handleHedgeTimer)
	s.hedgeTimer.Stop()
	return s
}

// enqueue takes ownership of a check.
func (s *checkStream) enqueue(check *pendingCheck, now time.Duration) {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		s.client.retryCheck(check, s, now)
		return
	}
	batch := s.openBatch
	if batch == nil {
		batch = s.createBatch(now)
	}
	batch.checks = append(batch.checks, *check)
	batch.remainingCount++
	s.unansweredCount.Add(1)
	batch.tokenBytes += len(check.token)
	batch.scopeBytes += len(check.requirement.Scope)
	batch.audienceBytes += len(check.requirement.Audience)
	isFull := len(batch.checks) == maxBatchSize || batch.tokenBytes+batch.scopeBytes >= maxBatchTextBytes
	if isFull {
		s.closeOpenBatch()
	}
	if isFull || !s.isAwaitingAnswer || !s.shouldDelayBatch(now) {
		s.markBatchesDue(now)
	} else if batch.id >= s.dueEndID && !s.isDelayTimerRunning {
		s.isDelayTimerRunning = true
		s.delayTimer.Reset(maxBatchDelay)
	}
	s.sendAndUnlock()
}

// shouldDelayBatch reports whether the open batch waits for further checks. It requires s.mutex.
func (s *checkStream) shouldDelayBatch(now time.Duration) bool {
	latency := s.gateway.checkLatency.load()
	spacing := min(max(latency/batchesPerLatency, minBatchSpacing), maxBatchDelay)
	// The rate of checks is the unanswered count over the latency.
	isRateSufficient := time.Duration(s.unansweredCount.Load())*spacing >= minChecksPerSpacing*latency
	return isRateSufficient && now-s.lastDueTime < spacing
}

// markBatchesDue lets sendAndUnlock take every batch that exists. It requires s.mutex.
func (s *checkStream) markBatchesDue(now time.Duration) {
	if s.dueEndID < s.nextBatchID {
		s.dueEndID, s.lastDueTime, s.isAwaitingAnswer = s.nextBatchID, now, true
	}
}

func (s *checkStream) endDelay() {
	s.mutex.Lock()
	defer s.sendAndUnlock()
	s.isDelayTimerRunning = false
	s.markBatchesDue(s.client.readElapsed())
}

func (s *checkStream) createBatch(now time.Duration) *checkBatch {
	var batch *checkBatch
	if last := len(s.freeBatches) - 1; last >= 0 {
		batch, s.freeBatches = s.freeBatches[last], s.freeBatches[:last]
	} else {
		batch = &checkBatch{}
	}
	*batch = checkBatch{id: s.nextBatchID, createTime: now, checks: batch.checks}
	s.nextBatchID++
	s.batches[batch.id] = batch
	s.openBatch = batch
	s.startHedgeTimer(now, s.gateway.loadHedgeDelay())
	return batch
}

// closeOpenBatch ends the open batch and selects the gateway and the stream of the next one.
func (s *checkStream) closeOpenBatch() {
	s.openBatch = nil
	s.gateway.checkStreams.selectStream()
	s.client.gatewayCursor.Add(1)
}

// removeCheck transfers a check from its batch to the caller. Removing the last one empties the batch.
func (s *checkStream) removeCheck(batch *checkBatch, index int) pendingCheck {
	check := batch.checks[index]
	batch.checks[index] = pendingCheck{}
	s.unansweredCount.Add(-1)
	if batch.remainingCount--; batch.remainingCount == 0 {
		delete(s.batches, batch.id)
		batch.checks = batch.checks[:0]
		if s.openBatch == batch {
			s.closeOpenBatch()
		}
		if len(s.freeBatches) < maxFreeBatchCount {
			s.freeBatches = append(s.freeBatches, batch)
		}
	}
	return check
}

// takeAnsweredChecks appends one element per ID to checks: the check, or the zero value if it is no
// longer waiting for this stream.
func (s *checkStream) takeAnsweredChecks(checkIDs []uint64, now time.Duration, checks []pendingCheck) []pendingCheck {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastReceiveTime = now
	var batch *checkBatch
	var newestSendTime time.Duration
	for _, checkID := range checkIDs {
		batchID, index := checkID/maxBatchSize, int(checkID%maxBatchSize)
		if batch == nil || batch.id != batchID {
			batch = s.batches[batchID]
			s.isAwaitingAnswer = s.isAwaitingAnswer && batchID+1 != s.dueEndID
		}
		if batch != nil && batchID < s.nextSendID && index < len(batch.checks) && batch.checks[index].handler != nil {
			newestSendTime = max(newestSendTime, batch.sendTime)
			checks = append(checks, s.removeCheck(batch, index))
		} else {
			checks = append(checks, pendingCheck{})
		}
	}
	if newestSendTime > 0 {
		if s.gateway.checkLatency.observe(now - newestSendTime); now-newestSendTime < s.gateway.loadHedgeDelay() {
			s.lastPromptTime = now
		}
	}
	if !s.isAwaitingAnswer {
		s.markBatchesDue(now)
	}
	return checks
}

// errNotFresh is the failure of a check that a gateway answered as unavailable.
var errNotFresh = newError(ReasonUnavailable, "the gateway cannot prove that its state is current")

func (s *checkStream) handleUnavailable(check *pendingCheck, answer *tessalyv1.CheckResponse, now time.Duration) {
	if answer.DownShard != nil {
		s.handleDownShard(check, answer.GetDownShard(), now)
		return
	}
	if answer.GetQuarantined() {
		s.handleQuarantine(check)
		return
	}
	s.lastError.Store(errNotFresh)
	if !s.client.hasFailover() {
		s.client.failCheck(check, newError(ReasonUnavailable, "gateway=%s: %s", s.gateway.endpoint.Address, errNotFresh.Message))
		return
	}
	s.gateway.markUnhealthy(degraded)
	s.client.retryCheck(check, s, now)
}

// evictChecks removes all checks after a stream has ended, and retries them if failure allows it.
func (s *checkStream) evictChecks(failure *Error) {
	var checks []pendingCheck
	s.mutex.Lock()
	for _, batch := range s.batches {
		for index, check := range batch.checks {
			if check.handler != nil {
				checks = append(checks, s.removeCheck(batch, index))
			}
		}
	}
	s.mutex.Unlock()

	now := s.client.readElapsed()
	for index := range checks {
		if !s.gateway.isFinal(failure, &checks[index].rejectingGateways) {
			s.client.retryCheck(&checks[index], s, now)
		} else {
			s.client.failCheck(&checks[index], failure)
		}
	}
}
