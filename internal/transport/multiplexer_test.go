package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/topology"
)

const (
	sinkMethod      = "/tessaly.node.v1.TestService/Sink"
	linkTestTimeout = time.Minute
)

var sinkDescription = grpc.StreamDesc{StreamName: "Sink", ClientStreams: true, ServerStreams: true}

// linkedNodes are a sender and a receiver, whose method passes each message to the handler that its caller has queued.
type linkedNodes struct {
	pools    map[string]*Pool
	handlers chan func([]byte) error
}

// startLinkedNodes leaves the nodes of unsharedNames without shared links, as an earlier release is.
func startLinkedNodes(t *testing.T, unsharedNames ...string) *linkedNodes {
	t.Helper()
	nodes := &linkedNodes{pools: map[string]*Pool{}, handlers: make(chan func([]byte) error)}
	authority, addresses, listeners := pkitest.NewCluster(t), map[string]string{}, map[string]net.Listener{}
	for _, name := range []string{"sender", "receiver"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[name], addresses[name] = listener, listener.Addr().String()
	}
	for name, listener := range listeners {
		credentials := authority.IssueCredentials(t, pki.Identity{Role: pki.RoleNode, Name: name})
		pool, server, method := NewPool(credentials, topology.NewCache(), addresses), NewNodeServer(credentials), sinkDescription
		// On saturated cores a thread can wait for longer than the default, which its peer must take for a failure.
		server.silenceTimeout = linkTestTimeout
		for peerName := range addresses {
			for _, lane := range []Lane{LaneAppend, LaneControl} {
				connection, err := pool.DialNode(peerName, lane)
				require.NoError(t, err)
				connection.(*Connection).silenceTimeout = linkTestTimeout
			}
		}
		method.Handler = func(_ any, stream grpc.ServerStream) error {
			handle, typed := <-nodes.handlers, &grpc.GenericServerStream[wrapperspb.BytesValue, wrapperspb.BytesValue]{ServerStream: stream}
			err := ReceiveAll(stream.Context(), typed.Recv, func(message *wrapperspb.BytesValue) error { return handle(message.GetValue()) })
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		}
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "tessaly.node.v1.TestService", Streams: []grpc.StreamDesc{method}}, nil)
		if len(unsharedNames) == 0 || unsharedNames[0] != name {
			pool.Multiplexer().RegisterService(server)
		}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() {
			server.Stop()
			require.NoError(t, pool.Close())
		})
		nodes.pools[name] = pool
	}
	return nodes
}

// openStream returns the sender's stream to a node, and a channel that receives its status.
func (n *linkedNodes) openStream(t *testing.T, name string, handle func([]byte) error) (directClientStream, <-chan error) {
	t.Helper()
	connection, err := n.pools["sender"].DialNode(name, LaneAppend)
	require.NoError(t, err)
	var stream grpc.ClientStream
	// On a loaded machine a handshake can outlast connectTimeout.
	require.Eventually(t, func() bool {
		stream, err = connection.NewStream(t.Context(), &sinkDescription, sinkMethod, DirectStream)
		return err == nil
	}, linkTestTimeout, time.Millisecond)
	n.handlers <- handle
	result := make(chan error, 1)
	go func() { result <- stream.RecvMsg(new(wrapperspb.BytesValue)) }()
	return stream.(directClientStream), result
}

// openSharedStream is openStream that waits until the stream can share.
func (n *linkedNodes) openSharedStream(t *testing.T, name string, handle func([]byte) error) (directClientStream, <-chan error) {
	t.Helper()
	stream, result := n.openStream(t, name, handle)
	require.Eventually(t, func() bool {
		offer, link := stream.shared.offer.Load(), stream.shared.link.Load()
		return offer != nil && offer.isLocal || link != nil && link.isOpen.Load()
	}, linkTestTimeout, time.Millisecond)
	return stream, result
}

func receiveValue[Value any](t *testing.T, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(linkTestTimeout):
		require.FailNow(t, "no value arrived", "timeout=%s", linkTestTimeout)
	}
	return value
}

func forwardValues(values chan<- []byte) func([]byte) error {
	return func(value []byte) error {
		values <- value
		return nil
	}
}

// sendNumberedMessages sends messages of mixed sizes and delays, and requires that all are handled in order before the stream ends.
func sendNumberedMessages(t *testing.T, open func(handle func([]byte) error) (directClientStream, <-chan error)) directClientStream {
	t.Helper()
	const messageCount = 2000
	var handledCount atomic.Uint64
	stream, result := open(func(value []byte) error {
		if number, expected := binary.LittleEndian.Uint64(value), handledCount.Add(1); number != expected {
			return status.Errorf(codes.DataLoss, "number=%d, expected %d", number, expected)
		} else if number%200 == 0 {
			time.Sleep(3 * maxStallDuration)
		}
		return nil
	})
	random := rand.New(rand.NewPCG(1, 2))
	for number := uint64(1); number <= messageCount; number++ {
		value := make([]byte, []int{8, 8, 8, 8, 500, 500, 4 << 10, 40 << 10, maxLinkFrameBytes}[random.IntN(9)])
		binary.LittleEndian.PutUint64(value, number)
		DelayNextSend(stream.Context(), []time.Duration{0, time.Millisecond, time.Hour}[random.IntN(3)])
		require.NoError(t, stream.SendMsg(wrapperspb.Bytes(value)), "cause=%v", context.Cause(stream.Context()))
	}
	require.NoError(t, stream.CloseSend())
	require.Equal(t, io.EOF, receiveValue(t, result))
	require.EqualValues(t, messageCount, handledCount.Load())
	return stream
}

func TestStreamKeepsOrderAcrossItsConnectionAndTheSharedLink(t *testing.T) {
	t.Parallel()
	nodes := startLinkedNodes(t)
	for _, name := range []string{"receiver", "sender"} {
		stream := sendNumberedMessages(t, func(handle func([]byte) error) (directClientStream, <-chan error) {
			return nodes.openSharedStream(t, name, handle)
		})
		require.Positive(t, stream.shared.sharedCount, "name=%s", name)
		require.Greater(t, stream.shared.ownCount, uint64(1), "name=%s", name)
	}
}

func TestStreamUsesItsOwnConnectionUnlessBothNodesShare(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"receiver", "sender"} {
		nodes := startLinkedNodes(t, name)
		stream := sendNumberedMessages(t, func(handle func([]byte) error) (directClientStream, <-chan error) {
			return nodes.openStream(t, "receiver", handle)
		})
		require.Zero(t, stream.shared.sharedCount, "unshared_name=%s", name)
	}
}

func TestDelayedMessageTravelsWithAnotherStreams(t *testing.T) {
	t.Parallel()
	nodes, values := startLinkedNodes(t), make(chan []byte, 2)
	delayed, _ := nodes.openSharedStream(t, "receiver", forwardValues(values))
	urgent, _ := nodes.openSharedStream(t, "receiver", forwardValues(values))
	require.True(t, TrySend(delayed.Context(), wrapperspb.Bytes([]byte("a")), time.Hour))
	require.NoError(t, urgent.SendMsg(wrapperspb.Bytes([]byte("b"))))
	require.ElementsMatch(t, [][]byte{[]byte("a"), []byte("b")}, [][]byte{receiveValue(t, values), receiveValue(t, values)})
}

func TestMessageLeavesWithoutAnotherFrameOrTheCorksRelease(t *testing.T) {
	t.Parallel()
	nodes, values := startLinkedNodes(t), make(chan []byte, 1)
	stream, _ := nodes.openSharedStream(t, "receiver", forwardValues(values))
	for _, maxDelay := range []time.Duration{0, time.Millisecond} {
		defer nodes.pools["sender"].Multiplexer().Cork().Release()
		require.True(t, TrySend(stream.Context(), wrapperspb.Bytes([]byte("a")), maxDelay))
		require.Equal(t, []byte("a"), receiveValue(t, values))
	}
}

func TestBlockedHandlerStopsNeitherOtherStreamsNorTasks(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"receiver", "sender"} {
		nodes, values := startLinkedNodes(t), make(chan []byte, 1)
		blocked, _ := nodes.openSharedStream(t, name, func(value []byte) error {
			nodes.pools[name].Multiplexer().Post(func() { values <- value })
			<-t.Context().Done()
			return nil
		})
		other, _ := nodes.openSharedStream(t, name, forwardValues(values))
		require.NoError(t, blocked.SendMsg(wrapperspb.Bytes([]byte("a"))))
		require.Equal(t, []byte("a"), receiveValue(t, values))
		require.NoError(t, blocked.SendMsg(wrapperspb.Bytes([]byte("b"))))
		require.NoError(t, other.SendMsg(wrapperspb.Bytes([]byte("c"))))
		require.Equal(t, []byte("c"), receiveValue(t, values))
	}
}

func TestBlockedHandlerQueuesABoundedAmount(t *testing.T) {
	t.Parallel()
	nodes := startLinkedNodes(t)
	stream, result := nodes.openSharedStream(t, "receiver", func([]byte) error {
		<-t.Context().Done()
		return nil
	})
	// maxSentBytes exceeds what the inbox and the sockets' buffers hold. The timeout applies to each message.
	const maxSentBytes = 8 * maxInboxBytes
	message, sentBytes := wrapperspb.Bytes(make([]byte, 900)), 0
	for sendTime := time.Now(); stream.Context().Err() == nil && sentBytes < maxSentBytes && time.Since(sendTime) < linkTestTimeout; {
		if TrySend(stream.Context(), message, 0) {
			sendTime, sentBytes = time.Now(), sentBytes+len(message.GetValue())
		} else {
			time.Sleep(time.Millisecond)
		}
	}
	require.Equal(t, codes.Unavailable, status.Code(receiveValue(t, result)))
}

func TestHandlersErrorEndsOnlyItsStream(t *testing.T) {
	t.Parallel()
	nodes, values := startLinkedNodes(t), make(chan []byte, 1)
	failing, result := nodes.openSharedStream(t, "receiver", func([]byte) error { return status.Error(codes.Aborted, "refused") })
	other, _ := nodes.openSharedStream(t, "receiver", forwardValues(values))
	require.True(t, TrySend(failing.Context(), wrapperspb.Bytes(nil), 0))
	require.Equal(t, codes.Aborted, status.Code(receiveValue(t, result)))
	require.True(t, TrySend(other.Context(), wrapperspb.Bytes([]byte("a")), 0))
	require.Equal(t, []byte("a"), receiveValue(t, values))
}

// A stream that continued would have a gap.
func TestLostLinkFailsItsStreamsAndIsReplaced(t *testing.T) {
	t.Parallel()
	nodes, values := startLinkedNodes(t), make(chan []byte, 1)
	stream, result := nodes.openSharedStream(t, "receiver", forwardValues(values))
	stream.shared.link.Load().stream.cancel(context.Canceled)
	require.Equal(t, codes.Unavailable, status.Code(receiveValue(t, result)))
	stream, _ = nodes.openSharedStream(t, "receiver", forwardValues(values))
	require.True(t, TrySend(stream.Context(), wrapperspb.Bytes([]byte("a")), 0))
	require.Equal(t, []byte("a"), receiveValue(t, values))
}

func TestLinkReachesOnlyItsOwnPeersStreams(t *testing.T) {
	t.Parallel()
	nodes := startLinkedNodes(t)
	stream, _ := nodes.openSharedStream(t, "receiver", forwardValues(nil))
	receiver, inboxID := nodes.pools["receiver"].Multiplexer(), stream.shared.offer.Load().inboxID
	require.NotNil(t, receiver.findInbox(inboxID, "sender"))
	require.Nil(t, receiver.findInbox(inboxID, "other"))
}
