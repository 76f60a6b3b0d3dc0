package gateway

import (
	"context"
	"errors"
	"github.com/tessaly/registry/internal/base/xp"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/barrier"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

const (
	maxCheckBatchSize = 4096
	// maxWaitingChecks bounds the checks of one stream whose results are not yet sent. Beyond it the
	// gateway stops reading the stream.
	maxWaitingChecks = 4 * maxCheckBatchSize
	// minBatchSlots is what a small batch counts toward maxWaitingChecks, because it may hold a goroutine.
	minBatchSlots = 16
	// maxResponseBytes ends a stream's message, well below the 4 MiB that gRPC clients accept by default.
	maxResponseBytes = 1 << 20
	// maxUnchargedBatchBytes is the largest message that waiting checks keep without a charge.
	maxUnchargedBatchBytes = 1 << 10
	// maxReusedCount bounds the capacity of the lists that an idle stream keeps.
	maxReusedCount = 1024
)

var xIn = xp.NewStage("in")

type checkService struct {
	tessalyv1.UnimplementedCheckServiceServer
	gateway *Gateway
	// mayDefer is true if the results of Check go directly to the gRPC server, not to a protocol adapter.
	mayDefer bool
}

func (s checkService) Check(ctx context.Context, request *tessalyv1.CheckRequest) (*tessalyv1.CheckResponse, error) {
	started, err := s.startCheck(ctx, request)
	if err != nil {
		return nil, err
	}
	if call := grpcserver.GetCall(ctx); s.mayDefer && call != nil && !started.isDone {
		started.respondLater((*callResponder)(call))
		return nil, grpcserver.ErrDeferred
	}
	return started.wait(ctx)
}

// CheckAndConvert is Check for the unary handler of another gRPC service, which must return its results. convert builds that response.
func (s checkService) CheckAndConvert(ctx context.Context, request *tessalyv1.CheckRequest, convert ResultConverter) (any, error) {
	started, err := s.startCheck(ctx, request)
	if err != nil {
		return convert(nil, err), nil
	}
	if call := grpcserver.GetCall(ctx); call != nil && !started.isDone {
		started.respondLater(convertingResponder{call, convert})
		return nil, grpcserver.ErrDeferred
	}
	return convert(started.wait(ctx)), nil
}

// ResultConverter returns another protocol's response for the result of a check.
type ResultConverter = func(*tessalyv1.CheckResponse, error) any

type convertingResponder struct {
	*grpcserver.Call
	convert ResultConverter
}

func (r convertingResponder) Respond(response *tessalyv1.CheckResponse, err error) {
	r.Call.Respond(r.convert(response, err), nil)
}

func (s checkService) startCheck(ctx context.Context, request *tessalyv1.CheckRequest) (*singleCheck, error) {
	origin := grpcserver.GetDerivedValue(ctx, func() *checkOrigin {
		origin := new(checkOrigin)
		origin.caller = caller{gateway: s.gateway, lastAuthorization: &origin.lastAuthorization}
		origin.err = origin.caller.readContext(ctx)
		return origin
	})
	if origin.err != nil {
		return nil, origin.err
	}
	requirement := registry.Requirement{Scope: request.GetScope(), Audience: request.GetAudience()}
	if err := s.gateway.admitSingleCheck(ctx); err != nil {
		return nil, err
	}
	return origin.caller.startCheck(request.GetToken(), request.GetSendTimeUnixNanos(), requirement, new(tessalyv1.CheckResponse)), nil
}

// checkOrigin is the credential that consecutive unary checks of a connection present. It holds no decision about a token.
type checkOrigin struct {
	caller            caller
	err               error
	lastAuthorization atomic.Pointer[certificateAuthorization]
}

func (s checkService) CheckStream(stream tessalyv1.CheckService_CheckStreamServer) error {
	caller, err := s.gateway.identifyGRPCCaller(stream.Context())
	if err != nil {
		return err
	}
	caller.lastAuthorization = new(atomic.Pointer[certificateAuthorization])
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	served := &checkStream{
		gateway:      s.gateway,
		caller:       caller,
		stream:       stream,
		end:          cancel,
		charge:       connlimit.GetCharge(ctx),
		waitingSlots: semaphore.NewWeighted(maxWaitingChecks),
		call:         grpcserver.GetCall(stream.Context()),
	}
	grpcserver.StartReceiving(ctx, func() bool {
		err := served.receiveBatch(ctx)
		if err != nil {
			cancel(err)
		}
		return err == nil
	})
	select {
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-s.gateway.stopped:
		err = errStopping
	}
	served.sendMutex.Lock()
	served.isClosed = true
	served.sendMutex.Unlock()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// checkStream serves one CheckStream call. The connection's reader answers what it can at once, without
// a hand-off, and is released before any wait. What had to wait continues in a posted task.
type checkStream struct {
	gateway *Gateway
	caller  *caller
	stream  tessalyv1.CheckService_CheckStreamServer
	call    *grpcserver.Call
	end     context.CancelCauseFunc
	charge  *connlimit.Charge
	// request belongs to receiveBatch, which reuses the lists.
	request tessalyv1.CheckStreamRequest

	sendMutex sync.Mutex
	isClosed  bool

	waitingSlots *semaphore.Weighted
	resultMutex  sync.Mutex
	delayed      tessalyv1.CheckStreamResponse
	// isSendPosted is true until sendDelayedResults, which owns sending meanwhile, has found delayed empty.
	isSendPosted bool
	sending      tessalyv1.CheckStreamResponse
}

// checkBatch is one request message and the slots that it holds.
type checkBatch struct {
	request   *tessalyv1.CheckStreamRequest
	arrival   freshness.Instant
	slotCount int64
	// round is zero unless the batch was parked.
	round barrier.Round
	// callerDownShard is the DownShard of the check of the caller's admin token.
	callerDownShard *uint32
}

// batchBuffers is the memory that batches reuse. It is pooled, so that an idle stream holds none.
type batchBuffers struct {
	check      check
	prefetcher batchPrefetcher
	responses  []tessalyv1.CheckResponse
	message    tessalyv1.CheckStreamResponse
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
func (s *checkStream) chargeMessage(request *tessalyv1.CheckStreamRequest) (*messageCharge, error) {
	byteCount := request.SizeVT()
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
	request := &s.request
	err := s.stream.RecvMsg(request)
	if errors.Is(err, io.EOF) {
		return errors.Join(err, s.acquireSlots(ctx, maxWaitingChecks))
	}
	if err != nil {
		return err
	}
	if t := request.SendTimeUnixNanos; t != 0 {
		xIn.Observe(time.Duration(time.Now().UnixNano() - t))
	}
	if err := validateCheckBatch(request); err != nil {
		return err
	}
	if s.gateway.admitChecks(s.stream.Context(), len(request.GetTokens())) {
		request.SendTimeUnixNanos = s.caller.filterSendTime(request.GetSendTimeUnixNanos())
		err = s.serveBatch(ctx, request)
	} else {
		err = s.refuseBatch(request)
	}
	*request = tessalyv1.CheckStreamRequest{
		Tokens: truncateForReuse(request.GetTokens()), Scopes: truncateForReuse(request.GetScopes()), Audiences: truncateForReuse(request.GetAudiences()),
	}
	return err
}

func (s *checkStream) acquireSlots(ctx context.Context, slotCount int64) error {
	if s.waitingSlots.TryAcquire(slotCount) {
		return nil
	}
	grpcserver.ReleaseReader(ctx)
	return s.waitingSlots.Acquire(ctx, slotCount)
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
// It then takes the lists out of request, which the caller may reuse.
func (s *checkStream) serveBatch(ctx context.Context, request *tessalyv1.CheckStreamRequest) error {
	batch := checkBatch{request: request, arrival: s.gateway.readClocks(), slotCount: int64(max(len(request.GetTokens()), minBatchSlots))}
	if err := s.acquireSlots(ctx, batch.slotCount); err != nil {
		return err
	}
	if s.gateway.prober.mayUseLease(batch.arrival, request.GetSendTimeUnixNanos()) {
		return s.authorizeBatch(batch)
	}
	waiting, charged, err := s.detachBatch(batch)
	if err != nil {
		// The checks of a caller with a certificate can wait at their shards without the message.
		return s.authorizeBatch(batch)
	}
	resume := func(round barrier.Round) {
		waiting.round = round
		s.postStep(charged, func() error { return s.authorizeBatch(waiting) })
	}
	if !s.gateway.prober.park(batch.arrival, len(waiting.request.GetTokens()), barrier.WaiterFunc(resume)) {
		charged.addReferences(-1)
		return s.authorizeBatch(waiting)
	}
	return nil
}

// detachBatch moves the lists out of the batch's request, and charges the stream for them. A failure changes nothing.
func (s *checkStream) detachBatch(batch checkBatch) (checkBatch, *messageCharge, error) {
	request := batch.request
	charged, err := s.chargeMessage(request)
	if err != nil {
		return batch, nil, err
	}
	batch.request = &tessalyv1.CheckStreamRequest{
		FirstCheckId: request.GetFirstCheckId(), SendTimeUnixNanos: request.GetSendTimeUnixNanos(),
		Tokens: request.GetTokens(), Scopes: request.GetScopes(), Audiences: request.GetAudiences(),
	}
	request.Tokens, request.Scopes, request.Audiences = nil, nil, nil
	return batch, charged, nil
}

// postStep continues a detached batch. A step that waits again takes a new charge.
func (s *checkStream) postStep(charged *messageCharge, step func() error) {
	s.call.Post(func() {
		charged.addReferences(-1)
		if err := step(); err != nil {
			s.end(err)
		}
	})
}

// authorizeBatch authenticates the caller again, since its credential may have been revoked, and starts the checks.
func (s *checkStream) authorizeBatch(batch checkBatch) error {
	attempt := tokenAttemptPool.Get().(*tokenAttempt)
	defer tokenAttemptPool.Put(attempt)
	access, isDecided, err := attempt.tryAuthorizeChecks(s.caller, batch.arrival, batch.request.GetSendTimeUnixNanos())
	if isDecided {
		return s.startChecks(batch, access, err)
	}
	waiting, charged, err := s.detachBatch(batch)
	if err != nil {
		return err
	}
	attempt.check.submit(func(finished *check) {
		s.postStep(charged, func() error {
			access, err := s.caller.authorizeToken(finished)
			waiting.callerDownShard = finished.response.DownShard
			return s.startChecks(waiting, access, err)
		})
	})
	return nil
}

// startChecks sends the results that are known at once, and keeps one slot for each of the others.
func (s *checkStream) startChecks(batch checkBatch, access *registry.Access, accessErr error) error {
	if accessErr != nil && !errors.Is(accessErr, errNotFresh) {
		return accessErr
	}
	buffers := batchBuffersPool.Get().(*batchBuffers)
	defer batchBuffersPool.Put(buffers)
	// The requirement of a waiting check refers to the message.
	var charged *messageCharge
	needsCharge := len(batch.request.GetScopes())+len(batch.request.GetAudiences()) > 0
	defer func() { charged.addReferences(-1) }()
	request, slotCount := batch.request, batch.slotCount
	tokens, message := request.GetTokens(), &buffers.message
	buffers.responses = slices.Grow(buffers.responses[:0], len(tokens))[:len(tokens)]
	message.CheckIds, message.Results = message.GetCheckIds()[:0], message.GetResults()[:0]
	buffers.check.begin(s.gateway, access, batch.arrival, request.GetSendTimeUnixNanos())
	if accessErr == nil {
		buffers.prefetcher.begin(s.gateway.getShards(), tokens)
	}
	for position, tokenString := range tokens {
		checkID, response := request.GetFirstCheckId()+uint64(position), &buffers.responses[position]
		requirement := getRequirement(request, position)
		if accessErr != nil {
			*response = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, DownShard: batch.callerDownShard}
		} else if !buffers.prefetcher.tryNow(&buffers.check, position, tokenString, response) {
			if needsCharge {
				var err error
				if charged, err = s.chargeMessage(request); err != nil {
					return err
				}
			}
			slotCount, needsCharge = slotCount-1, false
			reference := charged
			reference.addReferences(1)
			buffers.check.submit(func(finished *check) {
				defer reference.addReferences(-1)
				requirement.Apply(finished.response)
				s.addDelayedResult(checkID, finished.response)
			})
			continue
		}
		requirement.Apply(response)
		message.CheckIds, message.Results = append(message.CheckIds, checkID), append(message.Results, response)
	}
	defer s.waitingSlots.Release(slotCount)
	s.gateway.checkLatency.sampleRequest(batch.arrival.Monotonic, batch.round)
	return s.send(message)
}

func (s *checkStream) addDelayedResult(checkID uint64, response *tessalyv1.CheckResponse) {
	s.resultMutex.Lock()
	s.delayed.CheckIds, s.delayed.Results = append(s.delayed.CheckIds, checkID), append(s.delayed.Results, response)
	wasSendPosted := s.isSendPosted
	s.isSendPosted = true
	s.resultMutex.Unlock()
	if !wasSendPosted {
		s.call.Post(s.sendDelayedResults)
	}
}

func (s *checkStream) sendDelayedResults() {
	for message := &s.sending; s.takeDelayedResults(); {
		if err := s.send(message); err != nil {
			s.end(err)
		}
		s.waitingSlots.Release(int64(len(message.GetResults())))
		message.CheckIds, message.Results = truncateForReuse(message.GetCheckIds()), truncateForReuse(message.GetResults())
	}
}

// takeDelayedResults exchanges delayed with the empty sending, and returns false if there are no results.
func (s *checkStream) takeDelayedResults() bool {
	s.resultMutex.Lock()
	defer s.resultMutex.Unlock()
	s.sending.CheckIds, s.delayed.CheckIds = s.delayed.GetCheckIds(), s.sending.GetCheckIds()
	s.sending.Results, s.delayed.Results = s.delayed.GetResults(), s.sending.GetResults()
	s.isSendPosted = len(s.sending.GetResults()) > 0
	return s.isSendPosted
}

// send encodes the message before it returns, so the caller may reuse it.
func (s *checkStream) send(message *tessalyv1.CheckStreamResponse) error {
	if len(message.GetResults()) == 0 {
		return nil
	}
	s.gateway.metrics.countChecks(message.GetResults()...)
	return s.sendCounted(message)
}

// sendCounted is send for results that are in the metrics already.
func (s *checkStream) sendCounted(message *tessalyv1.CheckStreamResponse) error {
	// The holder may be waiting for a window update, which only a reader can receive.
	if !s.sendMutex.TryLock() {
		grpcserver.ReleaseReader(s.stream.Context())
		s.sendMutex.Lock()
	}
	defer s.sendMutex.Unlock()
	if s.isClosed {
		return errStopping
	}
	checkIDs, results := message.GetCheckIds(), message.GetResults()
	for count := countFittingMessages(results, maxResponseBytes); count < len(results); count = countFittingMessages(results, maxResponseBytes) {
		if err := s.stream.Send(&tessalyv1.CheckStreamResponse{CheckIds: checkIDs[:count], Results: results[:count]}); err != nil {
			return err
		}
		checkIDs, results = checkIDs[count:], results[count:]
	}
	if len(results) < len(message.GetResults()) {
		message = &tessalyv1.CheckStreamResponse{CheckIds: checkIDs, Results: results}
	}
	return s.stream.Send(message)
}
