package transport

import (
	"context"
	"errors"

	"github.com/tessaly/registry/internal/transport/poller"
)

// ReceiveOnPoller is ReceiveAll for a stream of small messages whose latency is part of every check's. On a direct stream,
// handle runs on the process's event loop, ahead of the callers' connections. It may call the stream's Send, and must not
// wait for anything else.
func ReceiveOnPoller[Message any](streamContext context.Context, receive func() (*Message, error), handle func(*Message) error) error {
	stream := findDirectStream(streamContext)
	if stream == nil {
		return receiveInLoop(receive, handle)
	}
	shared, err := poller.GetShared()
	if err != nil {
		return stream.fail(err)
	}
	polled, result := stream.getPolledConnection(), make(chan error, 1)
	readMessages := func() {
		for {
			err := receiveInLoop(receive, func(message *Message) error {
				polled.SuggestDetach()
				return handle(message)
			})
			if !errors.Is(err, poller.ErrNoInput) {
				// The rest of the stream is read by code that expects to wait.
				polled.Attach()
				result <- err
				return
			} else if polled.Pause() {
				return
			}
		}
	}
	polled.SetPoller(shared, readMessages)
	polled.SetUrgent()
	readMessages()
	return <-result
}

// getPolledConnection returns the connection beneath the socket, which is attached except during ReceiveOnPoller.
func (s *directStream) getPolledConnection() *poller.Connection {
	return s.socket.Conn.(*poller.Connection)
}
