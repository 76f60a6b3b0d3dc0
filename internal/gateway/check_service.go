package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/barrier"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

const (
	maxCheckBatchSize = 4096
	// maxWaitingChecks bounds the checks of one stream whose results are not yet sent. Beyond it the
	// gateway stops reading the stream.
	maxWaitingChecks = 4 * maxCheckBatchSize
	// minBatchSlots is what a small batch counts toward maxWaitingChecks, because it may hold a goroutine.
	minBatchSlots = 16
	// maxUnchargedBatchBytes is the largest message that waiting checks keep without a charge.
	maxUnchargedBatchBytes = 1 << 10
	// maxReusedCount bounds the capacity of the lists that an idle stream keeps.
	maxReusedCount = 1024
)

// handleStream leaves the stream without a goroutine, whose stack every garbage collection would scan.
func (s checkService) handleStream(_ any, stream grpc.ServerStream) error {
	callContext := stream.Context()
	served := &checkStream{
		gateway: s.gateway, stream: stream, callContext: callContext, call: grpcserver.GetCall(callContext), charge: connlimit.GetCharge(callContext),
	}
	served.caller = caller{gateway: s.gateway, lastAuthorization: &served.lastAuthorization}
	if err := served.caller.readContext(callContext); err != nil {
		return err
	}
	served.caller.parseAdminToken()
	ctx, end := context.WithCancelCause(callContext)
	served.end = end
	grpcserver.StartReceiving(ctx, func() bool {
		err := served.receiveBatch(ctx)
		if err != nil {
			end(err)
		}
		return err == nil
	})
	unregister := context.AfterFunc(s.gateway.streamContext, func() { end(errStopping) })
	context.AfterFunc(ctx, func() {
		unregister()
		served.finish(context.Cause(ctx))
	})
	return grpcserver.ErrDeferred
}

// finish waits for a send in progress.
func (s *checkStream) finish(cause error) {
	s.sendMutex.Lock()
	s.isClosed = true
	s.sendMutex.Unlock()
	if errors.Is(cause, io.EOF) {
		cause = nil
	}
	s.call.Finish(cause)
}

// checkStream serves one CheckStream call. The connection's reader answers what it can at once, without
// a hand-off, and is released before any wait. What had to wait continues in a posted task.
type checkStream struct {
	// The fields that every batch uses are adjacent, because an idle stream is not in the processor's cache.
	gateway      *Gateway
	stream       grpc.ServerStream
	call         *grpcserver.Call
	callContext  context.Context
	waitingSlots streamSlots
	// sendMutex is held from before a batch's results are computed until they are sent.
	sendMutex sync.Mutex
	isClosed  bool
	caller    caller

	lastAuthorization atomic.Pointer[certificateAuthorization]
	end               context.CancelCauseFunc
	charge            *connlimit.Charge

	resultMutex sync.Mutex
	delayed     tessalyv1.CheckStreamResponse
	// delayedBytes is the charge for delayed.
	delayedBytes int
	// queued has the batches that found sendMutex locked.
	queued []queuedBatch
	// isSendPosted is true until sendDelayedResults has found delayed and queued empty.
	isSendPosted bool
	sending      tessalyv1.CheckStreamResponse
}

// checkBatch is one request message and the slots that it holds.
type checkBatch struct {
	stream *checkStream
	// call is that of stream, which the barrier then need not load.
	call    *grpcserver.Call
	request tessalyv1.CheckStreamRequest
	// decoded is request as a target of decoding.
	decoded   codec.Buffered
	arrival   freshness.Instant
	slotCount int64
	// round is zero unless the batch was parked, during which it holds charged.
	round   barrier.Round
	charged *messageCharge
	// These are from the check of the caller's admin token, if that is unavailable.
	callerDownShard   *uint32
	callerQuarantined *bool
	// resumeTask is resumeAtStream. It stays with the pooled value, so that a batch allocates no closure.
	resumeTask func()
}

var checkBatchPool sync.Pool

func (s *checkStream) acquireBatch() *checkBatch {
	batch, isPooled := checkBatchPool.Get().(*checkBatch)
	if !isPooled {
		batch = new(checkBatch)
		batch.decoded.Message, batch.resumeTask = &batch.request, batch.resumeAtStream
	}
	batch.stream, batch.call = s, s.call
	return batch
}

// release lets another message overwrite the request's strings. A batch whose checks or decoding may go on is left to the garbage collector.
func (b *checkBatch) release() {
	b.stream, b.call, b.round, b.charged, b.callerDownShard = nil, nil, barrier.Round{}, nil, nil
	checkBatchPool.Put(b)
}

// Resume implements barrier.Waiter.
func (b *checkBatch) Resume(round barrier.Round) {
	b.round = round
	b.call.Post(b.resumeTask)
}

// resumeAtStream ends the charge, because a step that waits again takes a new one.
func (b *checkBatch) resumeAtStream() {
	s := b.stream
	b.charged.addReferences(-1)
	if err := s.authorizeBatch(b); err != nil {
		s.end(err)
	}
}

// batchBuffers is the memory that batches reuse. It is pooled, so that an idle stream holds none.
type batchBuffers struct {
	tokenAttempt
	prefetcher batchPrefetcher
	responses  []tessalyv1.CheckResponse
	message    tessalyv1.CheckStreamResponse
}

// measureBytes follows the capacities, because a small batch may have the buffers of a large one.
func (b *batchBuffers) measureBytes() int {
	return cap(b.responses)*bytesPerResult + b.check.storage.MeasureBytes()
}

var batchBuffersPool = sync.Pool{New: func() any { return new(batchBuffers) }}

// messageCharge charges a stream for a request message while anything waits that refers to its strings. Nil is a message
// that is too small to count.
type messageCharge struct {
	charge         *connlimit.Charge
	byteCount      int
	referenceCount atomic.Int32
}

// chargeMessage returns a charge with one reference.
func (s *checkStream) chargeMessage(batch *checkBatch) (*messageCharge, error) {
	byteCount := batch.decoded.GetEncodedSize()
	if byteCount <= maxUnchargedBatchBytes {
		return nil, nil //nolint:nilnil // Nil is a valid messageCharge.
	}
	if err := s.charge.Add(byteCount); err != nil {
		return nil, err
	}
	charged := &messageCharge{charge: s.charge, byteCount: byteCount}
	charged.addReferences(1)
	return charged, nil
}

func (m *messageCharge) addReferences(count int32) {
	if m != nil && m.referenceCount.Add(count) == 0 {
		m.charge.Remove(m.byteCount)
	}
}

// truncateForReuse drops the elements of list, and its memory too if that is large.
func truncateForReuse[Element any](list []Element) []Element {
	if cap(list) > maxReusedCount {
		return nil
	}
	clear(list)
	return list[:0]
}

// receiveBatch returns io.EOF once the caller has closed its side and every result is sent.
func (s *checkStream) receiveBatch(ctx context.Context) error {
	batch := s.acquireBatch()
	request := &batch.request
	err := s.stream.RecvMsg(&batch.decoded)
	if errors.Is(err, io.EOF) {
		return errors.Join(err, s.waitingSlots.acquire(ctx, maxWaitingChecks))
	}
	if err != nil {
		return err
	}
	if err := validateCheckBatch(request); err != nil {
		return err
	}
	var isAdmitted bool
	if batch.arrival, isAdmitted = s.gateway.admitChecks(s.callContext, len(request.GetTokens())); !isAdmitted {
		defer batch.release()
		return s.refuseBatch(request)
	}
	request.SendTimeUnixNanos = s.caller.filterSendTime(request.GetSendTimeUnixNanos())
	return s.serveBatch(ctx, batch)
}

func validateCheckBatch(request *tessalyv1.CheckStreamRequest) error {
	tokenCount, scopeCount, audienceCount := len(request.GetTokens()), len(request.GetScopes()), len(request.GetAudiences())
	switch {
	case tokenCount > maxCheckBatchSize:
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "batch has %d tokens, the limit is %d", tokenCount, maxCheckBatchSize)
	case scopeCount != 0 && scopeCount != tokenCount, audienceCount != 0 && audienceCount != tokenCount:
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
			"batch has %d scopes and %d audiences, expected 0 or one for each of its %d tokens", scopeCount, audienceCount, tokenCount)
	default:
		return nil
	}
}

// getRequirement returns the requirement of the token at index. It is not validated, because an error would end
// the other checks of the stream, and no token meets a malformed one.
func getRequirement(request *tessalyv1.CheckStreamRequest, index int) (requirement registry.Requirement) {
	if scopes := request.GetScopes(); len(scopes) > 0 {
		requirement.Scope = scopes[index]
	}
	if audiences := request.GetAudiences(); len(audiences) > 0 {
		requirement.Audience = audiences[index]
	}
	return requirement
}

// serveBatch parks the batch at the barrier, and continues in a posted task, so later batches share the round.
func (s *checkStream) serveBatch(ctx context.Context, batch *checkBatch) (err error) {
	checkCount := len(batch.request.GetTokens())
	batch.slotCount = int64(max(checkCount, minBatchSlots))
	if err := s.waitingSlots.acquire(ctx, batch.slotCount); err != nil {
		return err
	}
	if s.gateway.prober.mayUseLease(batch.arrival, batch.request.GetSendTimeUnixNanos()) {
		return s.authorizeBatch(batch)
	}
	if batch.charged, err = s.chargeMessage(batch); err != nil {
		// The checks of a caller with a certificate can wait at their shards without the message.
		return s.authorizeBatch(batch)
	}
	if !s.gateway.prober.park(batch.arrival, checkCount, batch) {
		batch.charged.addReferences(-1)
		return s.authorizeBatch(batch)
	}
	return nil
}

// authorizeBatch authenticates the caller again, since its credential may have been revoked, and starts the checks.
func (s *checkStream) authorizeBatch(batch *checkBatch) error {
	buffers := batchBuffersPool.Get().(*batchBuffers)
	defer batchBuffersPool.Put(buffers)
	access, isDecided, err := buffers.tryAuthorizeChecks(&s.caller, batch.arrival, batch.request.GetSendTimeUnixNanos())
	if isDecided {
		// Only the check of an admin token is ever unavailable, and it then has set this response.
		batch.callerQuarantined = buffers.response.Quarantined
		return s.startChecks(batch, buffers, access, err)
	}
	charged, err := s.chargeMessage(batch)
	if err != nil {
		return err
	}
	buffers.check.submit(func(finished *check) {
		s.call.Post(func() {
			charged.addReferences(-1)
			buffers := batchBuffersPool.Get().(*batchBuffers)
			defer batchBuffersPool.Put(buffers)
			access, err := s.caller.authorizeToken(finished)
			batch.callerDownShard, batch.callerQuarantined = finished.response.DownShard, finished.response.Quarantined
			if err := s.startChecks(batch, buffers, access, err); err != nil {
				s.end(err)
			}
		})
	})
	return nil
}

// startChecks computes no result while the stream cannot send it, because results are far larger than their requests.
func (s *checkStream) startChecks(batch *checkBatch, buffers *batchBuffers, access *registry.Access, accessErr error) error {
	if accessErr != nil && !errors.Is(accessErr, errNotFresh) {
		return accessErr
	}
	if !s.sendMutex.TryLock() {
		s.queueBatch(queuedBatch{batch: batch, access: access, accessErr: accessErr})
		return nil
	}
	defer s.sendMutex.Unlock()
	return s.startChecksLocked(batch, buffers, access, accessErr)
}

// startChecksLocked sends the results that are known at once, and keeps one slot for each of the others. It requires sendMutex.
func (s *checkStream) startChecksLocked(batch *checkBatch, buffers *batchBuffers, access *registry.Access, accessErr error) error {
	// The requirement of a waiting check refers to the message.
	var charged *messageCharge
	needsCharge := len(batch.request.GetScopes())+len(batch.request.GetAudiences()) > 0
	defer func() { charged.addReferences(-1) }()
	request, slotCount := &batch.request, batch.slotCount
	tokens, message := request.GetTokens(), &buffers.message
	buffers.responses = slices.Grow(buffers.responses[:0], len(tokens))[:len(tokens)]
	message.CheckIds, message.Results = message.GetCheckIds()[:0], message.GetResults()[:0]
	buffers.check.begin(s.gateway, access, batch.arrival, request.GetSendTimeUnixNanos())
	if accessErr == nil {
		shards := s.gateway.getShards()
		buffers.prefetcher.begin(shards, tokens)
		buffers.prefetcher.answerByShard(shards, &buffers.check, buffers.responses)
	}
	for position, tokenString := range tokens {
		checkID, response := request.GetFirstCheckId()+uint64(position), &buffers.responses[position]
		requirement := getRequirement(request, position)
		if accessErr != nil {
			*response = tessalyv1.CheckResponse{
				Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, DownShard: batch.callerDownShard, Quarantined: batch.callerQuarantined,
			}
		} else if !buffers.prefetcher.tryNow(&buffers.check, position, tokenString, response) {
			if needsCharge {
				var err error
				if charged, err = s.chargeMessage(batch); err != nil {
					return err
				}
			}
			slotCount, needsCharge = slotCount-1, false
			s.submitCheck(&buffers.check, checkID, requirement, charged)
			continue
		}
		requirement.Apply(response)
		message.CheckIds, message.Results = append(message.CheckIds, checkID), append(message.Results, response)
	}
	if s.gateway.checkLatency.sampleRequest(batch.arrival.Monotonic, batch.round); slotCount == batch.slotCount {
		batch.release()
	}
	if byteCount := buffers.measureBytes(); byteCount > maxUnchargedResultBytes {
		if s.charge.Add(byteCount) != nil {
			s.refuseLater(slices.Values(message.GetCheckIds()), slotCount)
			return nil
		}
		defer s.charge.Remove(byteCount)
	}
	defer s.waitingSlots.release(slotCount)
	return s.sendLocked(message)
}

// submitCheck holds a reference of charged while the check waits.
func (s *checkStream) submitCheck(attempt *check, checkID uint64, requirement registry.Requirement, charged *messageCharge) {
	charged.addReferences(1)
	attempt.submit(func(finished *check) {
		defer charged.addReferences(-1)
		requirement.Apply(finished.response)
		s.addDelayedResult(checkID, finished.response, bytesPerResult+finished.storage.MeasureBytes())
	})
}
