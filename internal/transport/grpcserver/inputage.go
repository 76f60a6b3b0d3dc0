package grpcserver

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/transport/poller"
)

// messageTimes bounds how long the messages in a receive buffer have waited, with constant memory. The times are those of
// poller.Connection.GetInputTime.
type messageTimes struct {
	// lastTaken is for the message that the handler has received last.
	lastTaken time.Duration
	// oldest is for each message that ends within the first oldestBytes, and next for the others, or zero.
	oldest, next time.Duration
	oldestBytes  int
}

// addData follows each DATA frame. hasOlderMessage is true if a message that was complete before the frame may be unread.
func (m *messageTimes) addData(inputTime time.Duration, unreadBytes int, hasOlderMessage bool) {
	if !hasOlderMessage {
		m.oldest, m.next, m.oldestBytes = inputTime, 0, unreadBytes
	} else if m.next == 0 {
		m.next = inputTime
	}
}

// takeMessage follows the removal of a message of size bytes, which has left unreadBytes.
func (m *messageTimes) takeMessage(size, unreadBytes int) {
	if m.oldestBytes -= size; m.oldestBytes < 0 {
		m.oldest, m.next, m.oldestBytes = m.next, 0, unreadBytes
	}
	m.lastTaken = m.oldest
}

// turnCounter counts what a connection's messages with the same input time contain.
type turnCounter struct {
	inputTime time.Duration
	itemCount int
}

// CountMessage describes the message that the call of ctx has received last, and that has itemCount items. age bounds its wait in
// the poller's queue, the socket and the receive buffer. turnItemCount adds the items of the earlier messages that the
// connection read in the same turn. isCall is false if ctx is not that of a Server's handler.
func CountMessage(ctx context.Context, itemCount int) (age time.Duration, turnItemCount int, isCall bool) {
	call, isCall := ctx.Value(streamKey{}).(*stream)
	if !isCall {
		return 0, 0, false
	}
	c := call.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.turn.inputTime != call.times.lastTaken {
		c.turn = turnCounter{inputTime: call.times.lastTaken}
	}
	c.turn.itemCount += itemCount
	return poller.ReadClock() - c.turn.inputTime, c.turn.itemCount, true
}
