package grpcserver

import (
	"errors"

	"golang.org/x/net/http2"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/admission/overload"
)

// The violations that close a connection.
var (
	errProtocol       error = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl    error = http2.ConnectionError(http2.ErrCodeFlowControl)
	errCompression    error = http2.ConnectionError(http2.ErrCodeCompression)
	errHeadersTooLong error = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
)

// handleFrame returns the call whose request the frame completes, if its handler has not started, or the
// stream whose next message the reader must receive. The framer has validated the frame's size, padding and
// stream ID, and the order of CONTINUATION frames.
func (c *connection) handleFrame(frame http2.Frame) (complete *stream, err error) {
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		return nil, c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.SettingsFrame:
		return nil, c.handleSettings(frame)
	case *http2.WindowUpdateFrame:
		return nil, c.handleWindowUpdate(frame)
	case *http2.RSTStreamFrame:
		return nil, c.handleReset(frame)
	case *http2.PingFrame:
		c.handlePing(frame)
	case *http2.PushPromiseFrame:
		return nil, errProtocol
	}
	// PRIORITY, GOAWAY and unknown frames need no action.
	return nil, nil
}

// handleStreamError resets the stream and returns true if err concerns only one open stream.
func (c *connection) handleStreamError(err error) bool {
	violation, isStreamError := errors.AsType[http2.StreamError](err)
	if !isStreamError {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call, err := c.findStream(violation.StreamID)
	if call != nil {
		call.reset(violation.Code)
	}
	return err == nil
}

// findStream returns nil for a closed stream, whose frames may have been in transit, and an error for one
// that the client has not opened. The caller holds the mutex.
func (c *connection) findStream(id uint32) (*stream, error) {
	if call := c.streams.find(id); call != nil && !call.isClosed {
		return call, nil
	}
	if id%2 == 0 || id > c.lastStreamID && c.state != stateDraining {
		return nil, errProtocol
	}
	return nil, nil
}

func (c *connection) handleHeaders(frame *http2.HeadersFrame) error {
	id, isEnded := frame.StreamID, frame.StreamEnded()
	block, err := c.readHeaderBlock(frame)
	if err != nil {
		return err
	}
	request, err := c.headers.parse(block, c.server)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case id%2 == 0 || id <= c.lastStreamID:
		// That includes trailers, which a gRPC request never has.
		return errProtocol
	case c.state >= stateDraining:
		// The final GOAWAY tells the client that the call did not start.
		return nil
	}
	c.lastStreamID = id
	if c.streams.count() >= c.server.options.MaxStreams {
		c.output.addReset(id, http2.ErrCodeRefusedStream)
		return nil
	}
	call := &stream{
		connection: c, socket: c.socket.Connection, id: id, method: request.method, origin: request.origin, deadline: request.deadline,
		metadataBytes: request.metadataBytes, charge: connlimit.Charge{Ticket: c.socket.ticket},
		isRequestEnded: isEnded, receiveWindow: c.server.options.StreamWindow, sendWindow: c.streamSendWindow,
	}
	if request.refusal != nil {
		// gRPC requires this field if the refusal is for the request's compression.
		call.sendStatus(request.httpStatus, appendField(encodeStatus(request.refusal), "grpc-accept-encoding", "identity"))
		return nil
	}
	c.streams.add(call)
	c.unstarted = append(c.unstarted, call)
	return nil
}

// readHeaderBlock returns bytes that are valid until the next frame is read.
func (c *connection) readHeaderBlock(first *http2.HeadersFrame) ([]byte, error) {
	if first.HeadersEnded() {
		return first.HeaderBlockFragment(), nil
	}
	block := append([]byte(nil), first.HeaderBlockFragment()...)
	c.socket.Attach()
	// Each frame counts with its header, which bounds a sequence of empty ones.
	for byteCount := len(block); byteCount <= headerLimitTolerance*c.server.options.MaxHeaderBytes; {
		frame, err := c.frames.readFrame()
		if err != nil {
			return nil, err
		}
		next, isContinuation := frame.(*http2.ContinuationFrame)
		if !isContinuation {
			return nil, errProtocol
		}
		if block = append(block, next.HeaderBlockFragment()...); next.HeadersEnded() {
			return block, nil
		}
		byteCount += frameHeaderBytes + int(next.Length)
	}
	return nil, errHeadersTooLong
}

// handleData returns the connection's window without waiting for a handler, so that one call cannot block
// the others. The streams' windows bound the memory.
func (c *connection) handleData(frame *http2.DataFrame) (complete *stream, err error) {
	if frame.Length >= overload.MinPacedInputBytes {
		c.paceInput(frame)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unacknowledgedBytes += int(frame.Length); c.unacknowledgedBytes >= c.server.options.ConnectionWindow/4 {
		c.output.addWindowUpdate(0, c.unacknowledgedBytes)
		c.unacknowledgedBytes = 0
	}
	call, err := c.findStream(frame.StreamID)
	switch {
	case call == nil:
		return nil, err
	case call.isRequestEnded:
		call.reset(http2.ErrCodeStreamClosed)
		return nil, nil
	case int(frame.Length) > call.receiveWindow:
		call.reset(http2.ErrCodeFlowControl)
		return nil, nil
	}
	call.receiveWindow -= int(frame.Length)
	call.received.add(frame.Data())
	call.wait = c.wait
	call.enforceUnreadLimit()
	call.updateInputCharge()
	call.isRequestEnded = frame.StreamEnded()
	call.receiveSignal.notify()
	switch {
	case call.isRequestEnded && !call.isStarted:
		return call, nil
	case !call.claimReceive():
	case !call.isBulk.Load() || c.streams.count() == 1:
		return call, nil
	default:
		// A large message would delay the other calls.
		c.server.workers.Start(call.receiveOnWorker)
	}
	return nil, nil
}

// paceInput delays the frame of a bulk stream, or of a unary call that is not inline.
func (c *connection) paceInput(frame *http2.DataFrame) {
	c.mutex.Lock()
	call, _ := c.findStream(frame.StreamID) // handleData reports the error.
	isPaced := call != nil && (call.isBulk.Load() || call.method.handleUnary != nil && !call.method.isInline)
	c.mutex.Unlock()
	if pacer := c.server.inputPacer; isPaced && !pacer.TryTake(int(frame.Length)) {
		c.prepareToBlock()
		c.socket.ReleaseRunner()
		pacer.Take(int(frame.Length), nil)
	}
}

// handleSettings ignores the settings that permit more than the initial values, which the server keeps to.
func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	window := c.streamSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			window = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	if increase := window - c.streamSendWindow; increase != 0 {
		c.streamSendWindow = window
		for call := range c.streams.iterate {
			if call.sendWindow += increase; call.sendWindow > maxWindow {
				return errFlowControl
			}
			call.sendSignal.notify()
		}
	}
	c.output.addFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	return nil
}

func (c *connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if frame.StreamID == 0 {
		if c.sendWindow += int64(frame.Increment); c.sendWindow > maxWindow {
			return errFlowControl
		}
		c.output.wakeSenders()
		return nil
	}
	call, err := c.findStream(frame.StreamID)
	if call == nil {
		return err
	}
	if call.sendWindow += int64(frame.Increment); call.sendWindow > maxWindow {
		call.reset(http2.ErrCodeFlowControl)
	}
	call.sendSignal.notify()
	return nil
}

func (c *connection) handleReset(frame *http2.RSTStreamFrame) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call, err := c.findStream(frame.StreamID)
	if call != nil {
		call.close()
	}
	return err
}

func (c *connection) handlePing(frame *http2.PingFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !frame.IsAck() {
		c.output.addFrame(http2.FramePing, http2.FlagPingAck, 0, frame.Data[:])
	} else if frame.Data == drainPing && c.state == stateDrainAnnounced {
		c.state = stateDraining
		c.output.addGoAway(c.lastStreamID, http2.ErrCodeNo)
	}
}
