package grpcserver

import "golang.org/x/net/http2"

// inputMark is a position in a call's request: the end of what the client had sent when it answered a PING. The time until
// the handler reaches it is the delay in the sockets and the receive buffer, whatever the client's clock says.
type inputMark struct {
	awaitsPing bool
	// unreadBytes of the receive buffer precede the mark, once the PING is answered.
	unreadBytes int
}

// AdvanceInputMark reports whether the handler has received every message before the mark, and then moves the
// mark to the end of what the client has sent. It returns true if c is nil.
func (c *Call) AdvanceInputMark() bool {
	if c == nil {
		return true
	}
	owner := c.connection
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	if c.mark.awaitsPing || c.mark.unreadBytes > 0 {
		return false
	}
	if c.mark.awaitsPing = true; !owner.awaitsMarkPing && owner.state != stateClosed {
		owner.awaitsMarkPing = true
		owner.output.addFrame(http2.FramePing, 0, 0, markPing[:])
		owner.flushInBackground()
	}
	return true
}

// locateInputMarks follows the answer to markPing. The caller holds the mutex.
func (c *connection) locateInputMarks() {
	c.awaitsMarkPing = false
	for _, call := range c.streams {
		if call.mark.awaitsPing {
			call.mark = inputMark{unreadBytes: len(call.received.unread)}
		}
	}
}
