package grpcserver

import (
	"context"
	"time"

	"github.com/tessaly/registry/internal/transport/poller"
)

// inputWait is how long input waited for the server before it was read. It omits the time in a call's receive buffer, where
// messages wait only for their handler, which in turn waits for a client that reads slowly or for another node.
type inputWait struct {
	// inputTime is the result of poller.Connection.GetInputTime.
	inputTime, duration time.Duration
}

func measureInputWait(source *poller.Connection) inputWait {
	inputTime := source.GetInputTime()
	return inputWait{inputTime, poller.ReadClock() - inputTime}
}

// turnCounter counts what a connection's messages with the same input time contain.
type turnCounter struct {
	inputTime time.Duration
	itemCount int
}

// CountMessage describes the message that the call of ctx has received last, and that has itemCount items. age bounds how long the
// call's latest input has waited in the poller's queue and the socket. turnItemCount adds the items of the earlier messages that the
// connection read in the same turn. isCall is false if ctx is not that of a Server's handler.
func CountMessage(ctx context.Context, itemCount int) (age time.Duration, turnItemCount int, isCall bool) {
	call, isCall := ctx.Value(streamKey{}).(*stream)
	if !isCall {
		return 0, 0, false
	}
	c := call.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.turn.inputTime != call.wait.inputTime {
		c.turn = turnCounter{inputTime: call.wait.inputTime}
	}
	c.turn.itemCount += itemCount
	return call.wait.duration, c.turn.itemCount, true
}
