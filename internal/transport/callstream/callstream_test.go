package callstream

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport/codec"
)

// mockPeer is the other end of every stream of a client.
type mockPeer struct {
	calls     chan []*nodepb.WriteCall
	replies   chan []*nodepb.WriteReply
	failures  chan error
	openErr   atomic.Pointer[error]
	openCount atomic.Int32
}

func startClient(t *testing.T) (*Client[*nodepb.WriteReply], *mockPeer) {
	peer := &mockPeer{calls: make(chan []*nodepb.WriteCall), replies: make(chan []*nodepb.WriteReply), failures: make(chan error)}
	client := NewClient(time.Millisecond, peer.openStream)
	t.Cleanup(client.Close)
	return client, peer
}

func (p *mockPeer) openStream(ctx context.Context) (stream Stream[*nodepb.WriteReply], err error) {
	p.openCount.Add(1)
	if err := p.openErr.Swap(nil); err != nil {
		return stream, *err
	}
	stream.Send = func(message any) error {
		var decoded nodepb.WriteCalls
		encoded, err := codec.Codec{}.Marshal(message)
		if err == nil {
			err = codec.Codec{}.Unmarshal(encoded, &decoded)
		}
		select {
		case p.calls <- decoded.GetCalls():
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	stream.ReceiveAll = func(deliver func([]*nodepb.WriteReply)) error {
		for {
			select {
			case replies := <-p.replies:
				deliver(replies)
			case err := <-p.failures:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return stream, nil
}

func buildCall(requestID string) func(uint64) Item {
	return func(callID uint64) Item {
		return &nodepb.WriteCall{CallId: callID, Request: &nodepb.WriteRequest{RequestId: requestID}}
	}
}

func TestRepliesInAnyOrderReachTheirCalls(t *testing.T) {
	const callCount = 300
	client, peer := startClient(t)
	var callers sync.WaitGroup
	for index := range callCount {
		callers.Go(func() {
			requestID := fmt.Sprint(index, strings.Repeat("x", 100*index))
			reply, _, err := client.Call(t.Context(), nil, buildCall(requestID))
			assert.NoError(t, err)
			assert.Equal(t, requestID, reply.GetStatusMessage())
		})
	}
	replies := []*nodepb.WriteReply{{CallId: callCount + 1}}
	for len(replies) <= callCount {
		calls := <-peer.calls
		require.Less(t, (&nodepb.WriteCalls{Calls: calls}).SizeVT(), targetMessageBytes+MaxItemBytes)
		for _, call := range calls {
			replies = append([]*nodepb.WriteReply{{CallId: call.GetCallId(), StatusMessage: call.GetRequest().GetRequestId()}}, replies...)
		}
	}
	peer.replies <- append(replies, replies...)
	callers.Wait()
	require.EqualValues(t, 1, peer.openCount.Load())
}

func TestStreamFailureLeavesTheOutcomeUnknown(t *testing.T) {
	client, peer := startClient(t)
	for streamCode, expectedCode := range map[codes.Code]codes.Code{
		codes.InvalidArgument: codes.Unavailable, codes.ResourceExhausted: codes.Unavailable, codes.Unauthenticated: codes.Unauthenticated,
	} {
		go func() {
			<-peer.calls
			peer.failures <- status.Error(streamCode, "injected")
		}()
		_, mayHaveArrived, err := client.Call(t.Context(), nil, buildCall("a"))
		require.Equal(t, expectedCode, status.Code(err))
		require.True(t, mayHaveArrived)
	}
	peer.openErr.Store(new(status.Error(codes.Unavailable, "connection refused")))
	_, mayHaveArrived, err := client.Call(t.Context(), nil, buildCall("a"))
	require.ErrorContains(t, err, "connection refused")
	require.False(t, mayHaveArrived)
	require.EqualValues(t, 4, peer.openCount.Load())
}

func TestPeerThatDoesNotReadBoundsTheBacklog(t *testing.T) {
	client, _ := startClient(t)
	requestID, sentCount := strings.Repeat("x", MaxItemBytes), 0
	for range 2 * maxUnsentBytes / MaxItemBytes {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		_, mayHaveArrived, err := client.Call(ctx, nil, buildCall(requestID))
		cancel()
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
		if mayHaveArrived {
			sentCount++
		}
	}
	require.LessOrEqual(t, sentCount, maxUnsentBytes/MaxItemBytes+1)
	require.Empty(t, client.current.callbacks)

	abandoned := make(chan struct{})
	close(abandoned)
	_, _, err := client.Call(t.Context(), abandoned, buildCall("a"))
	require.Equal(t, codes.Unavailable, status.Code(err))
	client.Close()
	_, mayHaveArrived, err := client.Call(t.Context(), nil, buildCall("a"))
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.False(t, mayHaveArrived)
}
