package grpcserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/transport/poller"
)

var errStreamClosed = status.Error(codes.Canceled, "the call has ended")

// stream is one call. It implements grpc.ServerStream.
type stream struct {
	connection *connection
	// socket is that of connection. Posting a task then reads nothing else of the connection, which is in another processor's cache.
	socket   *poller.Connection
	method   *method
	origin   *origin
	deadline time.Time
	// cancelable is created under the connection's mutex when it is first needed, so a call that never waits
	// has no channel and no timer.
	cancelable atomic.Pointer[cancelableContext]
	// inlineRun identifies the code of the call that the connection's reader is running, or is zero.
	inlineRun atomic.Uint64
	id        uint32
	// isBulk is set by MarkBulk.
	isBulk atomic.Bool
	// isStarted belongs to the reader. completeRequestBytes is set before the handler starts.
	isStarted            bool
	completeRequestBytes int
	metadataBytes        int
	charge               connlimit.Charge

	// The connection's mutex guards the remaining fields.
	received      receiveBuffer
	receiveWindow int
	wait          inputWait
	// chargedInputBytes is the part of charge that is for received.
	chargedInputBytes int
	// maxUnreadBytes is zero unless LimitUnreadBytes has set it.
	maxUnreadBytes int
	sendWindow     int64
	receiveSignal  signal
	sendSignal     signal
	header         metadata.MD
	trailer        metadata.MD
	// isRequestEnded is true once the client has closed its side, and isClosed once no frame may be sent.
	isRequestEnded, isClosed bool
	hasSentHeader            bool
	// receive is nil until StartReceiving. isReceiving is true while a call of it is due or running, and after its last.
	receive     func() (isOpen bool)
	isReceiving bool
	// isMessageIncomplete is true while only a part of a response message has been queued.
	isMessageIncomplete bool
}

type cancelableContext struct {
	context.Context
	cancel context.CancelFunc
}

// callContext is a stream as its handler's context.
type callContext stream

type streamKey struct{}

// GetCompleteRequestSize returns the size of the call's request if all of it had arrived when the handler
// started, so that receiving it neither waits nor admits more input. ctx is a handler's context.
func GetCompleteRequestSize(ctx context.Context) (byteCount int, isComplete bool) {
	call, found := ctx.Value(streamKey{}).(*stream)
	if !found {
		return 0, false
	}
	return call.completeRequestBytes, call.completeRequestBytes > 0
}

// LimitUnreadBytes makes the call fail with RESOURCE_EXHAUSTED once it holds more than maxBytes that its handler
// has not received. A window cannot do that, because it never shrinks. ctx is a handler's context.
func LimitUnreadBytes(ctx context.Context, maxBytes int) {
	if call, found := ctx.Value(streamKey{}).(*stream); found {
		call.connection.mutex.Lock()
		defer call.connection.flushAndUnlock()
		call.maxUnreadBytes = maxBytes
		call.enforceUnreadLimit()
	}
}

// enforceUnreadLimit requires the mutex.
func (s *stream) enforceUnreadLimit() {
	if s.maxUnreadBytes > 0 && len(s.received.unread) > s.maxUnreadBytes {
		s.reset(http2.ErrCodeEnhanceYourCalm)
	}
}

func (c *callContext) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

func (c *callContext) Done() <-chan struct{} { return c.getCancelable().Done() }

func (c *callContext) Err() error { return c.getCancelable().Err() }

// Value asks the cancelable context if there is one, so that derived contexts attach to it without a goroutine.
func (c *callContext) Value(key any) any {
	if key == (streamKey{}) {
		return (*stream)(c)
	}
	if key == (connlimit.ChargeKey{}) {
		return &c.charge
	}
	if cancelable := c.cancelable.Load(); cancelable != nil {
		return cancelable.Value(key)
	}
	return c.origin.context.Value(key)
}

func (c *callContext) getCancelable() *cancelableContext {
	if cancelable := c.cancelable.Load(); cancelable != nil {
		return cancelable
	}
	created := new(cancelableContext)
	if c.deadline.IsZero() {
		created.Context, created.cancel = context.WithCancel(c.origin.context)
	} else {
		created.Context, created.cancel = context.WithDeadline(c.origin.context, c.deadline)
	}
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if !c.cancelable.CompareAndSwap(nil, created) || c.isClosed {
		created.cancel()
	}
	return c.cancelable.Load()
}

// Context implements grpc.ServerStream.
func (s *stream) Context() context.Context { return (*callContext)(s) }

func (s *stream) start() {
	s.isStarted = true
	s.connection.server.workers.Start(s.runHandler)
}

// runHandler charges the call until its response is queued, which a client's flow control can delay without a limit.
func (s *stream) runHandler() {
	s.connection.socket.ticket.StartCall()
	// An inline call has no goroutine of its own.
	if byteCount := s.metadataBytes; !s.isInline() || byteCount > maxUnchargedBytes {
		if err := s.charge.Add(connlimit.CallOverheadBytes + byteCount); err != nil {
			s.finish(err)
			return
		}
	}
	if s.method.handleUnary == nil {
		if err := s.method.handleStream(s.method.service, s); !errors.Is(err, ErrDeferred) {
			s.finish(err)
		}
	} else if response, err := s.method.handleUnary(s.method.service, s.Context(), s.receiveOnlyMessage, nil); !errors.Is(err, ErrDeferred) {
		s.respond(response, err)
	}
}

func (s *stream) respond(response any, err error) {
	if err == nil {
		err = s.queueMessage(response)
	}
	s.finish(err)
}

// receiveOnlyMessage receives the request of a unary call.
func (s *stream) receiveOnlyMessage(message any) error {
	if err := s.RecvMsg(message); errors.Is(err, io.EOF) {
		return status.Error(codes.Internal, "a unary call has no request message")
	} else if err != nil {
		return err
	}
	return s.waitForRequestEnd()
}

// finish sends the handler's result. The reader leaves the frames queued, for one write with the responses
// to the rest of its input.
func (s *stream) finish(result error) {
	statusBlock, c := encodeStatus(result), s.connection
	c.mutex.Lock()
	if s.isMessageIncomplete {
		s.reset(http2.ErrCodeCancel)
	}
	s.sendStatus(http.StatusOK, statusBlock)
	s.received.release()
	c.streams.remove(s)
	c.finishIfUnused()
	if s.isInline() {
		c.mutex.Unlock()
	} else {
		c.flushAndUnlock()
	}
	s.charge.Close()
	c.socket.ticket.FinishCall()
}

// reset ends the stream with RST_STREAM. The caller holds the mutex.
func (s *stream) reset(code http2.ErrCode) {
	if !s.isClosed {
		s.connection.output.addReset(s.id, code)
		s.close()
	}
}

// close cancels the handler's context, which ends its waits. The caller holds the mutex.
func (s *stream) close() {
	s.isClosed = true
	if cancelable := s.cancelable.Load(); cancelable != nil {
		cancelable.cancel()
	}
}

// signal wakes one waiting goroutine. It is nil until the first wait.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// waitFor releases the mutex until event is notified or the call ends. It first flushes the queued frames,
// to which the client may have to respond.
func (s *stream) waitFor(event *signal) error {
	if *event == nil {
		*event = make(signal, 1)
	}
	notified, ctx := *event, s.Context()
	s.connection.flushInBackground()
	s.connection.mutex.Unlock()
	defer s.connection.mutex.Lock()
	s.releaseReader()
	select {
	case <-notified:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}
