package grpcserver

import (
	"context"
	"errors"
)

// An inline call runs on its connection's reader, which may be a goroutine that the poller shares among connections.
// stream.inlineRun is not zero meanwhile. Whoever clears it decides who reads next: the reader itself when the call's
// code has returned, or releaseReader, which starts another reader and leaves the first goroutine to the call.

// ErrDeferred is the result of a handler that has arranged for a call of Call.Respond, or of Call.Finish for a stream.
var ErrDeferred = errors.New("the response is deferred")

// Call continues a call after a wait, during which it needs no goroutine.
type Call stream

// GetCall returns nil unless ctx is exactly the context of a Server's handler.
func GetCall(ctx context.Context) *Call {
	call, _ := ctx.(*callContext)
	return (*Call)(call)
}

// Post runs task later, also if the call has ended or c is nil. It never blocks. Tasks may overlap, and may run
// inline: see ReleaseReader.
func (c *Call) Post(task func()) {
	if c == nil {
		go task()
		return
	}
	c.socket.Post((*stream)(c), task)
}

// RunTask implements poller.TaskOwner.
func (s *stream) RunTask(task func(), isReader bool) (isStillReader bool) {
	if isReader {
		return s.runInline(task)
	}
	task()
	return false
}

// Respond ends a unary call whose handler returns ErrDeferred. It must be called once, also if the client has cancelled the
// call. It waits for flow control.
func (c *Call) Respond(response any, err error) { (*stream)(c).respond(response, err) }

// Finish ends a stream whose handler returns ErrDeferred, with result as its status. It must be called once, also if the stream's
// context has ended, which context.AfterFunc reports without a goroutine. It may wait for the socket unless it runs inline.
func (c *Call) Finish(result error) { (*stream)(c).finish(result) }

// ReleaseReader must precede every wait of an inline call other than those inside its stream's methods. The connection is
// then read by another goroutine. It has no effect if ctx is not that of a call which occupies a reader.
func ReleaseReader(ctx context.Context) {
	if call, found := ctx.Value(streamKey{}).(*stream); found {
		call.releaseReader()
	}
}

// releaseReader may be called by any goroutine that does not hold the mutex.
func (s *stream) releaseReader() {
	if c := s.connection; s.inlineRun.Swap(0) != 0 {
		c.socket.ReleaseRunner()
		c.server.workers.Start(c.readFrames)
	}
}

// runInline calls code on the reader. It returns false if the calling goroutine is no longer the reader.
func (s *stream) runInline(code func()) (isStillReader bool) {
	// The number keeps a released goroutine from ending a later reader's run.
	s.connection.inlineRunCount++
	run := s.connection.inlineRunCount
	s.inlineRun.Store(run)
	code()
	return s.inlineRun.CompareAndSwap(run, 0)
}

// isInline reports whether the reader is running the call's code. It flushes the output before it next waits.
func (s *stream) isInline() bool { return s.inlineRun.Load() != 0 }

// StartReceiving replaces a goroutine that calls receive until it returns false. receive must call RecvMsg once, on the
// stream whose context is ctx. Its calls never overlap, and each starts when a message or the request's end has arrived,
// so an idle stream needs no goroutine for it. None need follow the end of ctx. receive may run inline: see ReleaseReader.
func StartReceiving(ctx context.Context, receive func() (isOpen bool)) {
	call, found := ctx.Value(streamKey{}).(*stream)
	if !found {
		go func() {
			for isOpen := true; isOpen; {
				isOpen = receive()
			}
		}()
		return
	}
	call.connection.mutex.Lock()
	defer call.connection.mutex.Unlock()
	if call.receive = receive; call.claimReceive() {
		call.connection.server.workers.Start(call.receiveOnWorker)
	}
}

// claimReceive returns true if the caller must call receive, and then finishReceive. It requires the mutex.
func (s *stream) claimReceive() bool {
	if s.receive == nil || s.isReceiving || s.isClosed {
		return false
	}
	// A large message may need a larger window, which only RecvMsg grants.
	size, err := s.getNextMessageSize()
	s.isReceiving = err != nil || s.isRequestEnded || len(s.received.unread) >= size || size > s.connection.server.options.StreamWindow/2
	return s.isReceiving
}

// finishReceive follows each call of receive, and returns the result of claimReceive.
func (s *stream) finishReceive(isOpen bool) (hasMore bool) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.isReceiving = !isOpen
	return s.claimReceive()
}

func (s *stream) receiveOnWorker() {
	for hasMore := true; hasMore; {
		hasMore = s.finishReceive(s.receive())
	}
}

// receiveInline returns false if the calling goroutine is no longer the reader.
func (s *stream) receiveInline() (isStillReader bool) {
	for isOpen := true; ; {
		isStillReader = s.runInline(func() { isOpen = s.receive() })
		if !s.finishReceive(isOpen) {
			return isStillReader
		} else if !isStillReader {
			s.receiveOnWorker()
			return false
		}
	}
}

// dispatch serves a call that handleFrame has returned. It returns false if the calling goroutine is no longer the
// connection's reader.
func (s *stream) dispatch() (isStillReader bool) {
	if s.isStarted {
		return s.receiveInline()
	}
	s.completeRequestBytes = len(s.received.unread)
	if !s.method.isInline {
		s.start()
		return true
	}
	s.isStarted = true
	return s.runInline(s.runHandler)
}
