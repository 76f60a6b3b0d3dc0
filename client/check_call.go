package client

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/credentials"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/transport/grpcstream"
)

// answersPerLock bounds the checks that the receiver takes while it holds the stream's mutex. A longer hold
// outlasts a caller's spinning, and the caller then waits for the scheduler. See journal/client-check-path.md.
const answersPerLock = 16

// run makes CheckStream calls, one after another, until the gateway's lifetime ends. Each starts when the stream
// is needed. After a call without any answer, checks fail at once with its error for a growing delay.
// A rejection is never repeated in that way, because the credential may have become valid.
func (s *checkStream) run() {
	lifetime := s.gateway.lifetime
	var failure *Error
	var reconnectDelay, reconnectTime time.Duration
	for waitForSignal(lifetime, s.openSignal) {
		if s.client.readElapsed() >= reconnectTime {
			hasAnswered, err := s.serveCall(lifetime)
			if lifetime.Err() != nil {
				break
			}
			if errors.Is(err, io.EOF) {
				err = newError(ReasonUnavailable, "the gateway ended the stream")
			}
			failure, reconnectDelay = convertError(err), min(max(reconnectDelay*3/2, minReconnectDelay), maxReconnectDelay)
			if hasAnswered || !failure.isRetryable() {
				reconnectDelay = 0
			}
			reconnectTime = s.client.readElapsed() + reconnectDelay
			s.lastError.Store(failure)
		}
		// A gateway that refuses a further connection may still serve the first.
		if (failure.isRetryable() || failure.isCertificateRejected) && s.gateway.checkStreams.isPrimary(s) {
			s.gateway.markUnhealthy(disconnected)
		}
		s.evictChecks(failure)
		if !failure.isRetryable() {
			wakeup.Sleep(lifetime, rejectionDelay)
		}
	}
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.evictChecks(newClosedError())
}

// serveCall opens one call, and receives its answers until it ends.
func (s *checkStream) serveCall(ctx context.Context) (hasAnswered bool, err error) {
	options := grpcstream.Options{
		Address: s.gateway.endpoint.Address, Credentials: credentials.NewTLS(s.client.options.TLS),
		Method: tessalyv1.CheckService_CheckStream_FullMethodName, MaxResponseBytes: maxResponseSize,
		ConnectTimeout: connectTimeout, KeepaliveTimeout: keepaliveTimeout, OnWritable: s.sendDueBatches,
		Connect: s.client.options.connect,
	}
	if options.Metadata, err = (callMetadata{s.client}).GetRequestMetadata(ctx); err != nil {
		return false, err
	}
	call, err := grpcstream.Open(ctx, options)
	if err != nil {
		return false, err
	}
	defer call.Close()
	s.setCall(call)
	defer s.setCall(nil)

	var response tessalyv1.CheckStreamResponse
	var checks []pendingCheck
	for ; ; hasAnswered = true {
		s.sendDueBatches()
		message, err := call.Receive()
		if err == nil {
			err = decodeResponse(message, &response)
		}
		if err != nil {
			return hasAnswered, err
		}
		now := s.client.readElapsed()
		for start := 0; start < len(response.CheckIds); start += answersPerLock {
			end := min(start+answersPerLock, len(response.CheckIds))
			checks = s.takeAnsweredChecks(response.CheckIds[start:end], now, checks[:0])
			s.deliverAnswers(checks, response.Results[start:end], now)
		}
	}
}

func (s *checkStream) setCall(call *grpcstream.Stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.call.Store(call)
	s.gateway.checkStreams.selectStream()
}

func (s *checkStream) sendDueBatches() {
	s.mutex.Lock()
	s.sendAndUnlock()
}

// sendAndUnlock sends the batches that are due, unless another goroutine is doing so, and releases s.mutex.
func (s *checkStream) sendAndUnlock() {
	defer s.mutex.Unlock()
	for !s.isSending && s.nextSendID < s.dueEndID {
		call := s.call.Load()
		if call == nil {
			wakeup.Signal(s.openSignal)
			return
		}
		if !call.IsWritable() || !s.takeBatch() {
			return
		}
		s.isSending = true
		s.mutex.Unlock()
		s.request.SendTimeUnixNanos = s.client.readSendTime()
		call.Send(&s.request)
		s.mutex.Lock()
		s.isSending = false
	}
}

// takeBatch fills s.request from the oldest unsent batch, which no check can join afterwards. It requires s.mutex.
func (s *checkStream) takeBatch() bool {
	for s.nextSendID < s.dueEndID {
		batch := s.batches[s.nextSendID]
		s.nextSendID++
		if batch == nil {
			continue
		}
		if batch == s.openBatch {
			s.closeOpenBatch()
		}
		batch.sendTime = s.client.readElapsed()
		batch.fillRequest(&s.request)
		return true
	}
	return false
}

// fillRequest omits the list of scopes, or of audiences, if no check of the batch requires one.
func (b *checkBatch) fillRequest(request *tessalyv1.CheckStreamRequest) {
	request.FirstCheckId = b.id * maxBatchSize
	request.Tokens, request.Scopes, request.Audiences = request.Tokens[:0], request.Scopes[:0], request.Audiences[:0]
	for index := range b.checks {
		// A removed check leaves an empty token, which keeps the IDs consecutive.
		check := &b.checks[index]
		request.Tokens = append(request.Tokens, check.token)
		if b.scopeBytes > 0 {
			request.Scopes = append(request.Scopes, check.requirement.Scope)
		}
		if b.audienceBytes > 0 {
			request.Audiences = append(request.Audiences, check.requirement.Audience)
		}
	}
}

// readSendTime returns the send time of a request. It must be read after the request's last token
// has joined: a gateway takes it as proof that every check began before its lease ended.
func (c *Client) readSendTime() int64 {
	if c.options.OmitSendTime {
		return 0
	}
	return time.Now().UnixNano()
}

// deliverAnswers completes or retries each check with the answer at the same index.
func (s *checkStream) deliverAnswers(checks []pendingCheck, answers []*tessalyv1.CheckResponse, now time.Duration) {
	var completedCount int64
	var latestDeadline time.Duration
	for index := range checks {
		check := &checks[index]
		switch {
		case check.handler == nil:
		case !isDefinite(answers[index]):
			s.handleUnavailable(check, answers[index], now)
			check.handler = nil
		case check.isProbe:
		case check.claim():
			completedCount, latestDeadline = completedCount+1, max(latestDeadline, check.deadline)
			if check.outageReportCount > 0 {
				s.client.outages[check.outageIndex].clearConfirmation()
			}
		default:
			check.handler = nil
		}
	}
	s.client.backlog.ObserveAnswers(completedCount, now-(latestDeadline-s.client.options.CheckTimeout))
	s.client.hedgeBudget.addAnswers(completedCount)
	if completedCount > 0 && !s.gateway.hasNewChecks.Load() {
		s.gateway.hasNewChecks.Store(true)
		s.gateway.hasChecks.Store(true)
	}
	// Capacity is released first, because a handler may start the next check.
	s.client.outstandingCheckCount.Add(-completedCount)
	for index := range checks {
		if handler := checks[index].handler; handler != nil {
			handler.HandleCheck(convertAnswer(answers[index], checks[index].requirement), nil)
		}
	}
}
