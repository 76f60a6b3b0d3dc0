package grpcserver

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/admission/connlimit"
)

func hasReaderGoroutine() bool { return countGoroutinesIn("(*connection).readFrames") > 0 }

// callUntilPolled returns once no connection of the process has a goroutine.
func callUntilPolled(t *testing.T, clients ...testpb.TestServiceClient) {
	require.Eventually(t, func() bool {
		for _, client := range clients {
			if callEcho(t.Context(), client, nil) != nil {
				return false
			}
		}
		return !hasReaderGoroutine()
	}, testTimeout, pollInterval)
}

func TestPolledConnectionServesEveryKindOfCall(t *testing.T) {
	server := startServer(t, nil)
	client, _ := server.dial(t)
	other, _ := server.dial(t)
	callUntilPolled(t, client, other)

	waiting := startWaitingCall(t.Context(), client)
	server.waitForWaitingCount(t, 1)
	require.NoError(t, callEcho(t.Context(), client, nil))
	require.NoError(t, callEcho(t.Context(), other, nil))
	server.service.release <- struct{}{}
	require.NoError(t, <-waiting)

	require.NoError(t, callEcho(t.Context(), client, buildRandomBytes(1<<20)))
	callUntilPolled(t, client, other)

	stream, err := client.FullDuplexCall(t.Context())
	require.NoError(t, err)
	for range 100 {
		require.NoError(t, stream.Send(&testpb.StreamingOutputCallRequest{}))
		_, err := stream.Recv()
		require.NoError(t, err)
		require.NoError(t, callEcho(t.Context(), other, nil))
	}
	require.NoError(t, stream.CloseSend())
	callUntilPolled(t, client, other)

	server.GracefulStop()
	require.Equal(t, codes.Unavailable, status.Code(callEcho(t.Context(), client, nil)))
}

func TestPolledStreamNeedsNoReaderAndSurvivesAClosedWindow(t *testing.T) {
	server := startServer(t, nil)
	client, _ := server.dial(t)
	other, _ := server.dial(t)
	stream, err := client.FullDuplexCall(t.Context())
	require.NoError(t, err)
	exchangeUntilPolled := func() {
		require.Eventually(t, func() bool {
			_ = stream.Send(&testpb.StreamingOutputCallRequest{}) // Recv reports the failure.
			_, err := stream.Recv()
			return err == nil && callEcho(t.Context(), other, nil) == nil && !hasReaderGoroutine() && countGoroutinesIn("(*stream).RecvMsg") == 0
		}, testTimeout, pollInterval)
	}
	exchangeUntilPolled()

	// The client reads none of these responses until the server has to wait for its window.
	const messageCount = 2000
	body := buildRandomBytes(1 << 10)
	var sender errgroup.Group
	sender.Go(func() (err error) {
		for index := 0; index < messageCount && err == nil; index++ {
			err = stream.Send(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{Body: body}})
		}
		return err
	})
	require.Eventually(t, func() bool { return countGoroutinesIn("(*stream).acquireWindow") == 1 }, testTimeout, pollInterval)
	require.NoError(t, callEcho(t.Context(), client, nil))
	require.NoError(t, callEcho(t.Context(), other, nil))
	for range messageCount {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, body, response.GetPayload().GetBody())
	}
	require.NoError(t, sender.Wait())
	exchangeUntilPolled()
}

func TestDeferredCallsWaitWithoutGoroutines(t *testing.T) {
	server := startServer(t, nil)
	var callers errgroup.Group
	var posts []func()
	for _, size := range []int{0, 1, 10, 100, 1000} {
		client, _ := server.dial(t)
		callUntilPolled(t, client)
		callers.Go(func() error {
			return callEcho(t.Context(), client, append([]byte(deferredPrefix), buildRandomBytes(size)...))
		})
		posts = append(posts, <-server.service.deferred)
	}
	require.Eventually(t, func() bool { return !hasReaderGoroutine() && countGoroutinesIn("(*stream).runHandler") == 0 }, testTimeout, pollInterval)
	for _, post := range posts {
		post()
	}
	require.NoError(t, callers.Wait())
}

func TestDeferredStreamHasNoGoroutineAndEndsInEveryWay(t *testing.T) {
	server := startServer(t, nil)
	client, connection := server.dial(t)
	openStream := func(ctx context.Context) testpb.TestService_HalfDuplexCallClient {
		stream, err := client.HalfDuplexCall(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{}}))
		_, err = stream.Recv()
		require.NoError(t, err)
		return stream
	}
	ctx, cancel := context.WithCancel(t.Context())
	failing, _ := openStream(t.Context()), openStream(ctx)
	require.Eventually(t, func() bool { return countGoroutinesIn("(*stream).runHandler") == 0 }, testTimeout, pollInterval)
	require.True(t, server.HasCalls(testpb.TestService_HalfDuplexCall_FullMethodName))

	require.NoError(t, failing.Send(&testpb.StreamingOutputCallRequest{}))
	_, err := failing.Recv()
	require.Equal(t, codes.Aborted, status.Code(err))
	cancel()
	require.Eventually(t, func() bool { return !server.HasCalls(testpb.TestService_HalfDuplexCall_FullMethodName) }, testTimeout, pollInterval)
	openStream(t.Context())
	require.NoError(t, connection.Close())
	server.waitForConnectionCount(t, 0)
}

// A lost task would keep its call, and so its connection, for ever.
func TestPostedTasksRunWhileConnectionsMoveAndClose(t *testing.T) {
	server := startServer(t, nil)
	go func() {
		for {
			select {
			case post := <-server.service.deferred:
				time.AfterFunc(rand.N(200*time.Microsecond), post)
			case <-server.stopped:
				return
			}
		}
	}()
	var callers errgroup.Group
	for range 16 {
		callers.Go(func() (err error) {
			for range 10 {
				client, connection := server.dial(t)
				for index := 0; index < 50 && err == nil; index++ {
					err = callEcho(t.Context(), client, append([]byte(deferredPrefix), buildRandomBytes(1<<(rand.N(20)/19*17))...))
				}
				time.AfterFunc(rand.N(300*time.Microsecond), func() { _ = connection.Close() })
				_ = callEcho(t.Context(), client, []byte(deferredPrefix)) // It races with the close.
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
	server.waitForConnectionCount(t, 0)
}

// countFileDescriptors omits pipes, because each of the poller's few runners opens one when it first yields.
func countFileDescriptors(t *testing.T) (count int) {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, entry := range entries {
		if target, err := os.Readlink("/proc/self/fd/" + entry.Name()); err == nil && !strings.HasPrefix(target, "pipe:") {
			count++
		}
	}
	return count
}

// The limiter closes connections while they are detached, attached or between both, and new ones reuse their file descriptors.
func TestEvictionsMixNoResponsesAndLeakNothing(t *testing.T) {
	const maxConnections, callerCount, evictionCount = 12, 16, 200
	// A finalizer would close a leaked file.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	limiter := connlimit.NewLimiter(maxConnections, 1<<40)
	server := startServer(t, nil, func(options *Options) { options.Limiter = limiter })
	// The first call shows that the poller's own file descriptors exist.
	client, connection := server.dial(t)
	require.NoError(t, errors.Join(callEcho(t.Context(), client, nil), connection.Close()))
	server.waitForConnectionCount(t, 0)
	initialCount := countFileDescriptors(t)

	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(testTimeout, cancel).Stop()
	var callers errgroup.Group
	var answerCount atomic.Int32
	for range callerCount {
		callers.Go(func() (err error) {
			for err == nil && limiter.GetStatistics().ShedCount < evictionCount {
				client, connection := server.dial(t)
				for index := 1; err == nil && index < 200; index++ {
					switch rand.N(100) {
					case 0:
						err = exchangeAndCancel(ctx, client)
					case 1:
						err = callEcho(ctx, client, buildRandomBytes(1<<rand.N(18)))
					default:
						if err = callEcho(ctx, client, buildRandomBytes(16)); err == nil {
							answerCount.Add(1)
						}
					}
				}
				if _ = connection.Close(); status.Code(err) == codes.Unavailable {
					err = nil
					time.Sleep(rand.N(50 * time.Millisecond))
				}
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
	t.Logf("answer_count=%d", answerCount.Load())
	require.Positive(t, answerCount.Load())
	server.waitForConnectionCount(t, 0)
	statistics := limiter.GetStatistics()
	require.Equal(t, connlimit.Statistics{ShedCount: statistics.ShedCount}, statistics)
	require.Eventually(t, func() bool { return countFileDescriptors(t) <= initialCount && !hasReaderGoroutine() }, testTimeout, pollInterval)
}
