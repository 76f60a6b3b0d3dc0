package write

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/transport/callstream"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

const (
	// maxStreamWrites bounds one stream's running revocations and its other writes that are not yet authenticated.
	// Beyond it the gateway stops reading the stream.
	maxStreamWrites = transport.MaxPublicStreams
	// writeReplyInterval is the shortest average time between two messages with replies on one stream.
	writeReplyInterval = 500 * time.Microsecond
	// The connection's reader starts the writes of a message of up to maxInlineWriteBytes, in which each counts for
	// inlineWriteOverheadBytes more. That takes about 0.4 ms. The writes of a larger one start in parallel.
	maxInlineWriteBytes      = 64 << 10
	inlineWriteOverheadBytes = 1 << 10
)

// ServeStream is RegistryService.WriteStream. bindCaller returns the stream's credential for a write with the given send time.
func (w *Writer) ServeStream(stream tessalyv1.RegistryService_WriteStreamServer, bindCaller func(sendTime int64) Caller) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	served := &writeStream{
		writer: w, bindCaller: bindCaller, ctx: ctx, charge: connlimit.GetCharge(ctx),
		replies: callstream.NewOutbox(writeReplyInterval), slots: semaphore.NewWeighted(maxStreamWrites),
	}
	served.replies.SendFromTasks(w.options.Multiplexer.Schedule, func(byteCount int) bool { return grpcserver.IsWritable(ctx, byteCount) })
	grpcserver.MarkBulk(ctx)
	grpcserver.StartReceiving(ctx, func() bool {
		err := served.receiveCalls(stream)
		if err != nil {
			cancel(err)
		}
		return err == nil
	})
	go func() {
		select {
		case <-w.draining:
			served.finishCalls()
			cancel(routing.ErrStopping)
		case <-w.options.Leaders.Stopped:
			cancel(routing.ErrStopping)
		case <-ctx.Done():
		}
	}()
	if err := served.replies.Run(ctx, stream.SendMsg); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// writeStream serves one WriteStream call.
type writeStream struct {
	writer     *Writer
	bindCaller func(sendTime int64) Caller
	ctx        context.Context
	charge     *connlimit.Charge
	replies    *callstream.Outbox
	slots      *semaphore.Weighted
	// running counts the calls that have no reply yet.
	running sync.WaitGroup
	// startMutex orders each increase of running before the wait of finishCalls.
	startMutex  sync.Mutex
	isFinishing bool
}

// DrainStreams ends each write stream once its running writes have their replies. It may be called once.
func (w *Writer) DrainStreams() { close(w.draining) }

// finishCalls refuses further calls, and returns when the replies of the running ones are sent or the stream has ended.
func (s *writeStream) finishCalls() {
	s.startMutex.Lock()
	s.isFinishing = true
	s.startMutex.Unlock()
	s.running.Wait()
	s.replies.WaitUntilSent(s.ctx)
}

// admitCall counts a call as running and charges it, or returns the error that refuses it.
func (s *writeStream) admitCall(byteCount int) error {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	if s.isFinishing {
		return routing.ErrStopping
	}
	if err := s.charge.Add(byteCount); err != nil {
		return err
	}
	s.running.Add(1)
	return nil
}

// receiveCalls starts the calls of one message. After the last or a malformed one it sends every reply, and returns io.EOF or the error.
func (s *writeStream) receiveCalls(stream tessalyv1.RegistryService_WriteStreamServer) error {
	if !s.replies.HasSpace() {
		if grpcserver.ReleaseReader(s.ctx); !s.replies.WaitForSpace(s.ctx, nil) {
			return cmp.Or(s.ctx.Err(), context.Canceled)
		}
	}
	message, err := stream.Recv()
	if err != nil {
		grpcserver.ReleaseReader(s.ctx)
		s.finishCalls()
		return err
	}
	isInline := message.SizeVT()+len(message.GetCalls())*inlineWriteOverheadBytes <= maxInlineWriteBytes
	for _, call := range message.GetCalls() {
		if !s.slots.TryAcquire(1) {
			grpcserver.ReleaseReader(s.ctx)
			if err := s.slots.Acquire(s.ctx, 1); err != nil {
				return err
			}
		}
		byteCount := connlimit.CallOverheadBytes + call.SizeVT()
		if err := s.admitCall(byteCount); err != nil {
			s.slots.Release(1)
			s.replies.Add(&tessalyv1.WriteReply{CallId: call.GetCallId(), Result: &tessalyv1.WriteResult{Error: apierror.ToProto(err)}})
			continue
		}
		writer := s.writer
		received := &streamedWrite{stream: s, call: call, chargedBytes: byteCount}
		received.request = Request{
			writer: writer, arrival: writer.stampWrite(call.GetAttemptTimeUnixNanos()), caller: s.bindCaller(call.GetSendTimeUnixNanos()),
		}
		received.ctx, received.cancel = context.WithTimeout(s.ctx, cmp.Or(time.Duration(call.GetTimeoutMillis())*time.Millisecond, routing.LeaderTimeout))
		if !isInline || !received.tryStart(false) {
			writer.workers.start(received.start)
		}
	}
	return nil
}

// streamedWrite is one call of a writeStream. It authenticates the caller again, since its credential may have been revoked.
type streamedWrite struct {
	stream  *writeStream
	call    *tessalyv1.WriteCall
	ctx     context.Context
	cancel  context.CancelFunc
	request Request
	// chargedBytes is removed from the stream's charge once admission takes over.
	chargedBytes int
}

// tryStart is start that returns false instead of waiting for the authentication.
func (w *streamedWrite) tryStart(mayWait bool) bool {
	isAuthorized := w.request.tryAuthorize(w.ctx)
	if isAuthorized {
		w.startAuthenticated(nil, mayWait)
	}
	return isAuthorized
}

func (w *streamedWrite) start() {
	if !w.tryStart(true) {
		var err error
		w.request.principal, err = w.request.caller.Authenticate(w.ctx)
		w.startAuthenticated(err, true)
	}
}

func (w *streamedWrite) startAuthenticated(err error, mayWait bool) {
	s, operation := w.stream, w.call.GetOperation()
	s.charge.Remove(w.chargedBytes)
	// A stream that sends too many revocations is slowed down instead of refused. Admission bounds the other writes from
	// here on, and those that wait for a slow shard must not stop the stream.
	isRevocation := registry.IsRevocation(operation)
	if !isRevocation {
		s.slots.Release(1)
	}
	done := func(results []*tessalyv1.WriteResult, err error) {
		w.cancel()
		result, err := selectOnlyResult(results, err)
		if err != nil {
			result = &tessalyv1.WriteResult{Error: apierror.ToProto(err)}
		}
		s.replies.Add(callstream.MarkUrgent(isRevocation, &tessalyv1.WriteReply{CallId: w.call.GetCallId(), Result: result}))
		if isRevocation {
			s.slots.Release(1)
		}
		s.running.Done()
	}
	if err != nil {
		done(nil, err)
		return
	}
	started := &writeCall{
		writeSender: writeSender{Request: w.request},
		ctx:         w.ctx, requestID: registry.GetRequestID(operation), operations: []*tessalyv1.Operation{operation}, mayWait: mayWait, done: done,
		ownedDocument: registry.GetDocument(operation),
	}
	started.run()
}
