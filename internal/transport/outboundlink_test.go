package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// openStreamBetween is openSharedStream for any caller.
func (n *linkedNodes) openStreamBetween(t *testing.T, callerName, serverName string, handle func([]byte) error) (directClientStream, <-chan error) {
	t.Helper()
	caller := &linkedNodes{pools: map[string]*Pool{"sender": n.pools[callerName]}, handlers: n.handlers}
	return caller.openSharedStream(t, serverName, handle)
}

func (n *linkedNodes) getLinkKey(name string) linkKey {
	return linkKey{name, n.pools[name].Multiplexer().id}
}

// Each order of the two IDs is covered, because the process with the higher one first waits for the other's connection.
func TestBothDirectionsShareTheFirstConnection(t *testing.T) {
	t.Parallel()
	for _, hasLowerID := range []bool{false, true} {
		nodes, first, second := startLinkedNodes(t), "sender", "receiver"
		if hasLowerID != (nodes.getLinkKey(first).multiplexerID < nodes.getLinkKey(second).multiplexerID) {
			first, second = second, first
		}
		forward, forwardResult := nodes.openStreamBetween(t, first, second, forwardValues(nil))
		accepter, key := nodes.pools[second].Multiplexer(), nodes.getLinkKey(first)
		require.Eventually(t, func() bool { return accepter.findGreetedLink(key) != nil }, linkTestTimeout, time.Millisecond)
		require.Nil(t, accepter.findGreetedLink(linkKey{"other", key.multiplexerID}))
		require.Nil(t, accepter.findGreetedLink(linkKey{first, key.multiplexerID + 1}), "another process of the node")

		backward := sendNumberedMessages(t, func(handle func([]byte) error) (directClientStream, <-chan error) {
			return nodes.openStreamBetween(t, second, first, handle)
		})
		require.Positive(t, backward.shared.sharedCount)
		require.Equal(t, forward.shared.link.Load().stream.socket.LocalAddr().String(), backward.shared.link.Load().stream.socket.RemoteAddr().String())

		values := make(chan []byte, 1)
		backward, backwardResult := nodes.openStreamBetween(t, second, first, forwardValues(values))
		backward.shared.link.Load().stream.cancel(context.Canceled)
		require.Equal(t, codes.Unavailable, status.Code(receiveValue(t, forwardResult)))
		require.Equal(t, codes.Unavailable, status.Code(receiveValue(t, backwardResult)))
		backward, _ = nodes.openStreamBetween(t, second, first, forwardValues(values))
		require.True(t, TrySend(backward.Context(), wrapperspb.Bytes([]byte("a")), 0))
		require.Equal(t, []byte("a"), receiveValue(t, values))
	}
}

func TestLinksThatOpenTogetherCarryBothDirections(t *testing.T) {
	t.Parallel()
	nodes, peerNames := startLinkedNodes(t), map[string]string{"sender": "receiver", "receiver": "sender"}
	for name, peerName := range peerNames {
		nodes.pools[name].Multiplexer().getLink(nodes.getLinkKey(peerName))
	}
	for name, peerName := range peerNames {
		stream := sendNumberedMessages(t, func(handle func([]byte) error) (directClientStream, <-chan error) {
			return nodes.openStreamBetween(t, name, peerName, handle)
		})
		require.Positive(t, stream.shared.sharedCount, "name=%s", name)
	}
}
