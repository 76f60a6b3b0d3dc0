package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const (
	// maxBatchSize is the number of check IDs per batch: the check at an index of a batch has the ID
	// batchID*maxBatchSize + index. Batch IDs are never reused, so a late answer matches no other check.
	maxBatchSize = 512
	// maxFreeBatchCount bounds the batches that a stream keeps for reuse.
	maxFreeBatchCount = 256
	// batchSpacing is the shortest time between two batches while the first is unanswered. A message costs
	// both sides as much CPU as about ten checks.
	batchSpacing = 150 * time.Microsecond
	// holdTimeout sends a held batch if neither a further check nor an answer does.
	holdTimeout = time.Millisecond
)

// checkBatch holds the checks of one request message until each has been answered or moved.
type checkBatch struct {
	id             uint64
	createTime     time.Duration
	checks         []pendingCheck
	remainingCount int
}

// checkStream sends checks to one gateway. Callers append to the open batch. It is sent at once if the
// previous batch has been answered, and otherwise batchSpacing after that one, so batches grow with the
// load. The gRPC stream opens when there is a check to send, and again after it ends.
type checkStream struct {
	client     *Client
	gateway    *gateway
	connection *grpc.ClientConn
	// sendSignal has a value whenever a batch has become due since the sender last looked.
	sendSignal chan struct{}
	// lastError is the most recent failure, for the message of a check that times out.
	lastError atomic.Pointer[Error]

	// mutex guards the remaining fields. It is never held during a call of a handler or of gRPC.
	mutex sync.Mutex
	// batches holds every batch with a remaining check. IDs from nextSendID on have not been sent.
	batches         map[uint64]*checkBatch
	openBatch       *checkBatch
	freeBatches     []*checkBatch
	nextBatchID     uint64
	nextSendID      uint64
	lastReceiveTime time.Duration
	isClosed        bool
	// Batches below dueEndID may be sent. The last of them became due at lastDueTime.
	dueEndID         uint64
	lastDueTime      time.Duration
	isAwaitingAnswer bool
	// holdTimer is left running when a held batch is sent, which is cheaper than moving it.
	holdTimer          *time.Timer
	isHoldTimerRunning bool
}

func newCheckStream(g *gateway, connection *grpc.ClientConn) *checkStream {
	s := &checkStream{
		client:     g.client,
		gateway:    g,
		connection: connection,
		sendSignal: make(chan struct{}, 1),
		batches:    make(map[uint64]*checkBatch),
	}
	s.holdTimer = time.AfterFunc(holdTimeout, s.endHold)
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
	isFull := len(batch.checks) == maxBatchSize
	if isFull {
		s.closeOpenBatch()
	}
	if isFull || !s.isAwaitingAnswer || now-s.lastDueTime >= batchSpacing {
		s.markBatchesDue(now)
	} else if batch.id >= s.dueEndID && !s.isHoldTimerRunning {
		s.isHoldTimerRunning = true
		s.holdTimer.Reset(holdTimeout)
	}
	s.mutex.Unlock()
}

// markBatchesDue lets the sender take every batch that exists. It requires s.mutex.
func (s *checkStream) markBatchesDue(now time.Duration) {
	if s.dueEndID < s.nextBatchID {
		s.dueEndID, s.lastDueTime, s.isAwaitingAnswer = s.nextBatchID, now, true
		sendSignal(s.sendSignal)
	}
}

func (s *checkStream) endHold() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isHoldTimerRunning = false
	s.markBatchesDue(s.client.readElapsed())
}

func (s *checkStream) createBatch(now time.Duration) *checkBatch {
	var batch *checkBatch
	if last := len(s.freeBatches) - 1; last >= 0 {
		batch, s.freeBatches = s.freeBatches[last], s.freeBatches[:last]
	} else {
		batch = &checkBatch{}
	}
	batch.id, batch.createTime = s.nextBatchID, now
	s.nextBatchID++
	s.batches[batch.id] = batch
	s.openBatch = batch
	return batch
}

// closeOpenBatch ends the open batch and directs new checks to the next stream.
func (s *checkStream) closeOpenBatch() {
	s.openBatch = nil
	s.client.streamCursor.Add(1)
}

// removeCheck transfers a check from its batch to the caller. Removing the last one empties the batch.
func (s *checkStream) removeCheck(batch *checkBatch, index int) pendingCheck {
	check := batch.checks[index]
	batch.checks[index] = pendingCheck{}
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

// run serves gRPC streams, one after another, until the gateway's lifetime ends.
func (s *checkStream) run() {
	lifetime := s.gateway.lifetime
	for waitForSignal(lifetime, s.sendSignal) {
		err := s.serveStream(lifetime)
		if lifetime.Err() != nil {
			break
		}
		if errors.Is(err, io.EOF) {
			err = newError(ReasonUnavailable, "the gateway ended the stream")
		}
		failure := convertError(err)
		s.lastError.Store(failure)
		if failure.isRetryable() {
			s.gateway.markUnhealthy(disconnected)
		}
		s.evictChecks(failure)
	}
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.evictChecks(newClosedError())
}

// serveStream opens one gRPC stream and sends on it. It returns the stream's final error once the
// receiver has stopped.
func (s *checkStream) serveStream(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := tessalyv1.NewCheckServiceClient(s.connection).CheckStream(ctx)
	if err != nil {
		return err
	}
	receiveErrors := make(chan error, 1)
	go func() { receiveErrors <- s.receiveAnswers(stream) }()

	// gRPC encodes a message before SendMsg returns, so one request serves for all batches.
	request := &tessalyv1.CheckStreamRequest{}
	for {
		for s.takeBatch(request) {
			request.SendTimeUnixNanos = s.client.readSendTime()
			if stream.SendMsg(request) != nil {
				return <-receiveErrors // Only the receiver learns the stream's status.
			}
		}
		select {
		case <-s.sendSignal:
		case err := <-receiveErrors:
			return err
		}
	}
}

// takeBatch fills request from the oldest unsent batch, which no check can join afterwards.
func (s *checkStream) takeBatch(request *tessalyv1.CheckStreamRequest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.nextSendID < s.dueEndID {
		batch := s.batches[s.nextSendID]
		s.nextSendID++
		if batch == nil {
			continue
		}
		if batch == s.openBatch {
			s.closeOpenBatch()
		}
		request.FirstCheckId, request.Tokens = batch.id*maxBatchSize, request.Tokens[:0]
		for index := range batch.checks {
			// A removed check leaves an empty token, which keeps the IDs consecutive.
			request.Tokens = append(request.Tokens, batch.checks[index].token)
		}
		return true
	}
	return false
}

// readSendTime returns the send time of a request. It must be read after the request's last token
// has joined: a gateway takes it as proof that every check began before its lease ended.
func (c *Client) readSendTime() int64 {
	if c.options.OmitSendTime {
		return 0
	}
	return time.Now().UnixNano()
}

func (s *checkStream) receiveAnswers(stream grpc.ClientStream) error {
	var response streamResponse
	var checks []pendingCheck
	for {
		if err := stream.RecvMsg(&response); err != nil {
			return err
		}
		now := s.client.readElapsed()
		checks = s.takeAnsweredChecks(response.checkIDs, now, checks[:0])
		var completedCount int64
		var latestDeadline time.Duration
		for index := range checks {
			check := &checks[index]
			switch {
			case check.handler == nil:
			case !response.answers[index].isDefinite:
				s.handleUnavailable(check, now)
				check.handler = nil
			case check.claim():
				completedCount, latestDeadline = completedCount+1, max(latestDeadline, check.deadline)
			default:
				check.handler = nil
			}
		}
		s.client.backlog.observeAnswers(completedCount, now-(latestDeadline-s.client.options.CheckTimeout))
		// Capacity is released first, because a handler may start the next check.
		s.client.outstandingCheckCount.Add(-completedCount)
		for index := range checks {
			if handler := checks[index].handler; handler != nil {
				handler.HandleCheck(response.answers[index].result, nil)
			}
		}
	}
}

// takeAnsweredChecks appends one element per ID to checks: the check, or the zero value if it is no
// longer waiting for this stream.
func (s *checkStream) takeAnsweredChecks(checkIDs []uint64, now time.Duration, checks []pendingCheck) []pendingCheck {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastReceiveTime = now
	var batch *checkBatch
	for _, checkID := range checkIDs {
		batchID, index := checkID/maxBatchSize, int(checkID%maxBatchSize)
		if batch == nil || batch.id != batchID {
			batch = s.batches[batchID]
			s.isAwaitingAnswer = s.isAwaitingAnswer && batchID+1 != s.dueEndID
		}
		if batch != nil && batchID < s.nextSendID && index < len(batch.checks) && batch.checks[index].handler != nil {
			checks = append(checks, s.removeCheck(batch, index))
		} else {
			checks = append(checks, pendingCheck{})
		}
	}
	if !s.isAwaitingAnswer {
		s.markBatchesDue(now)
	}
	return checks
}

// errNotFresh is the failure of a check that a gateway answered as unavailable.
var errNotFresh = newError(ReasonUnavailable, "the gateway cannot prove that its state is current")

func (s *checkStream) handleUnavailable(check *pendingCheck, now time.Duration) {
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
		if failure.isRetryable() {
			s.client.retryCheck(&checks[index], s, now)
		} else {
			s.client.failCheck(&checks[index], failure)
		}
	}
}
