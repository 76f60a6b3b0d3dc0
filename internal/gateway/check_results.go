package gateway

import (
	"iter"
	"unsafe"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

const (
	// maxResponseBytes ends a stream's message, well below the 4 MiB that gRPC clients accept by default.
	maxResponseBytes = 1 << 20
	// bytesPerResult is a result without its strings and lists, with its parsed token and its elements of a message.
	bytesPerResult = int(unsafe.Sizeof(tessalyv1.CheckResponse{})+unsafe.Sizeof(parsedToken{})) + 3*8
	// maxUnchargedResultBytes is what the one sender of a stream holds without a charge. The server adds more than that to the
	// charge of a message that has to wait.
	maxUnchargedResultBytes = 2 << 20
)

// unavailableResult is shared, and must not be changed.
var unavailableResult = &tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE}

// queuedBatch is an authorized batch that waits, without a goroutine, until its stream can send.
type queuedBatch struct {
	batch     *checkBatch
	access    *registry.Access
	accessErr error
	charged   *messageCharge
}

// queueBatch refuses the checks instead if their caller lacks the memory for their message.
func (s *checkStream) queueBatch(added queuedBatch) {
	var err error
	if added.charged, err = s.chargeMessage(added.batch); err == nil {
		s.resultMutex.Lock()
		s.queued = append(s.queued, added)
		s.postSendAndUnlock()
		return
	}
	request := &added.batch.request
	s.refuseLater(func(yield func(uint64) bool) {
		for position := 0; position < len(request.GetTokens()) && yield(request.GetFirstCheckId()+uint64(position)); {
			position++
		}
	}, added.batch.slotCount)
	added.batch.release()
}

// refuseLater keeps one of slotCount slots for each check, and releases the others.
func (s *checkStream) refuseLater(checkIDs iter.Seq[uint64], slotCount int64) {
	for checkID := range checkIDs {
		s.addDelayedResult(checkID, unavailableResult, 0)
		slotCount--
	}
	s.waitingSlots.release(slotCount)
}

// addDelayedResult refuses the check instead if its caller lacks the memory for the result, which holds byteCount.
func (s *checkStream) addDelayedResult(checkID uint64, response *tessalyv1.CheckResponse, byteCount int) {
	if s.charge.Add(byteCount) != nil {
		response, byteCount = unavailableResult, 0
	}
	s.resultMutex.Lock()
	s.delayed.CheckIds, s.delayed.Results = append(s.delayed.CheckIds, checkID), append(s.delayed.Results, response)
	s.delayedBytes += byteCount
	s.postSendAndUnlock()
}

// postSendAndUnlock releases resultMutex.
func (s *checkStream) postSendAndUnlock() {
	wasSendPosted := s.isSendPosted
	s.isSendPosted = true
	s.resultMutex.Unlock()
	if !wasSendPosted {
		s.call.Post(s.sendDelayedResults)
	}
}

// sendDelayedResults also serves the queued batches.
func (s *checkStream) sendDelayedResults() {
	for message := &s.sending; ; {
		byteCount, queued, hasWork := s.takeDelayedResults()
		if !hasWork {
			return
		}
		s.lockForSending()
		err := s.sendLocked(message)
		s.charge.Remove(byteCount)
		s.waitingSlots.release(int64(len(message.GetResults())))
		message.CheckIds, message.Results = truncateForReuse(message.GetCheckIds()), truncateForReuse(message.GetResults())
		buffers := batchBuffersPool.Get().(*batchBuffers)
		for index := 0; index < len(queued) && err == nil; index++ {
			next := &queued[index]
			next.charged.addReferences(-1)
			err = s.startChecksLocked(next.batch, buffers, next.access, next.accessErr)
		}
		batchBuffersPool.Put(buffers)
		if s.sendMutex.Unlock(); err != nil {
			s.end(err)
		}
	}
}

// takeDelayedResults exchanges delayed with the empty sending, and returns their charge and the queued batches.
func (s *checkStream) takeDelayedResults() (byteCount int, queued []queuedBatch, hasWork bool) {
	s.resultMutex.Lock()
	defer s.resultMutex.Unlock()
	s.sending.CheckIds, s.delayed.CheckIds = s.delayed.GetCheckIds(), s.sending.GetCheckIds()
	s.sending.Results, s.delayed.Results = s.delayed.GetResults(), s.sending.GetResults()
	byteCount, queued, s.delayedBytes, s.queued = s.delayedBytes, s.queued, 0, nil
	s.isSendPosted = len(s.sending.GetResults())+len(queued) > 0
	return byteCount, queued, s.isSendPosted
}

// lockForSending locks sendMutex.
func (s *checkStream) lockForSending() {
	// The holder may be waiting for a window update, which only a reader can receive.
	if !s.sendMutex.TryLock() {
		grpcserver.ReleaseReader(s.callContext)
		s.sendMutex.Lock()
	}
}

// sendLocked encodes the message before it returns, so the caller may reuse it. It requires sendMutex.
func (s *checkStream) sendLocked(message *tessalyv1.CheckStreamResponse) error {
	if len(message.GetResults()) == 0 {
		return nil
	}
	s.gateway.metrics.countChecks(message.GetResults()...)
	return s.sendCountedLocked(message)
}

// sendCountedLocked is sendLocked for results that are in the metrics already.
func (s *checkStream) sendCountedLocked(message *tessalyv1.CheckStreamResponse) error {
	if s.isClosed {
		return errStopping
	}
	checkIDs, results := message.GetCheckIds(), message.GetResults()
	for count := countFittingMessages(results, maxResponseBytes); count < len(results); count = countFittingMessages(results, maxResponseBytes) {
		if err := s.stream.SendMsg(&tessalyv1.CheckStreamResponse{CheckIds: checkIDs[:count], Results: results[:count]}); err != nil {
			return err
		}
		checkIDs, results = checkIDs[count:], results[count:]
	}
	if len(results) < len(message.GetResults()) {
		message = &tessalyv1.CheckStreamResponse{CheckIds: checkIDs, Results: results}
	}
	return s.stream.SendMsg(message)
}
