package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/status"
)

// countGoroutinesIn returns the number of goroutines that are inside function at one instant.
func countGoroutinesIn(function string) int {
	stacks := make([]byte, 1<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(function+"("))
}

func countWaitingThreads() int { return countGoroutinesIn("nonblocking.(*Connection).WaitForInput") }

// startBusyStream exchanges messages until the stream fails or inputContext ends, and returns once the server has
// waited for one on its thread. The result receives the stream's last error.
func startBusyStream(t *testing.T, inputContext context.Context, stream testpb.TestService_FullDuplexCallClient) <-chan error {
	result := make(chan error, 1)
	go func() {
		for {
			body := buildRandomBytes(8)
			if inputContext.Err() != nil {
				_ = stream.CloseSend() // It never fails.
			} else {
				_ = stream.Send(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{Body: body}}) // Recv reports the failure.
			}
			response, err := stream.Recv()
			if err == nil && !bytes.Equal(body, response.GetPayload().GetBody()) {
				err = errors.New("the response differs from its request")
			}
			if err != nil {
				result <- err
				return
			}
		}
	}()
	require.Eventually(t, func() bool { return countWaitingThreads() > 0 }, testTimeout, pollInterval)
	return result
}

func TestBusyStreamEndsInEveryWay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorsPerWaitingThread))
	for _, ending := range []string{"cancel", "disconnect", "stop", "drain"} {
		t.Run(ending, func(t *testing.T) {
			server := startServer(t, nil, func(options *Options) { options.MinPolledConnections = 2 })
			client, connection := server.dial(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			defer time.AfterFunc(testTimeout, cancel).Stop()
			inputContext, endInput := context.WithCancel(t.Context())
			defer endInput()
			stream, err := client.FullDuplexCall(ctx)
			require.NoError(t, err)
			result := startBusyStream(t, inputContext, stream)
			require.NoError(t, callEcho(ctx, client, []byte("beside the stream")))
			require.Eventually(t, func() bool { return countWaitingThreads() > 0 }, testTimeout, pollInterval)

			switch ending {
			case "cancel":
				cancel()
				require.Equal(t, codes.Canceled, status.Code(<-result))
				require.NoError(t, callEcho(t.Context(), client, nil))
			case "disconnect":
				require.NoError(t, connection.Close())
				server.waitForConnectionCount(t, 0)
			case "stop":
				server.Stop()
				require.Equal(t, codes.Unavailable, status.Code(<-result))
			case "drain":
				go server.GracefulStop()
				require.Eventually(t, func() bool { return status.Code(callEcho(ctx, client, nil)) == codes.Unavailable }, testTimeout, pollInterval)
				sentCount := server.service.sentCount.Load()
				require.Eventually(t, func() bool { return server.service.sentCount.Load() > sentCount+10 }, testTimeout, pollInterval)
				endInput()
				require.ErrorIs(t, <-result, io.EOF)
				server.waitForConnectionCount(t, 0)
			}
			require.Eventually(t, func() bool { return server.waitingThreadCount.Load()+server.boundThreadCount.Load() == 0 }, testTimeout, pollInterval)
		})
	}
}

// Every reader counts as busy and gets no input, so each wait lasts until threadWaitTimeout.
func TestWaitingThreadsAreBoundedAndTimeOut(t *testing.T) {
	const maxWaitingThreads = 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(maxWaitingThreads * processorsPerWaitingThread))
	server := newTestServer(&echoService{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 4 * maxWaitingThreads {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		reader := newConnection(server, accepted)
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(threadWaitTimeout / 10) {
				thread := readerThread{lastReadTime: time.Now().Add(time.Hour)}
				thread.waitForInput(reader)
				assert.Nil(t, thread.boundCount, "after a wait without input")
			}
		})
	}
	var highestCount, fullSampleCount int
	require.Eventually(t, func() bool {
		count := countWaitingThreads()
		if highestCount = max(highestCount, count); count >= maxWaitingThreads {
			fullSampleCount++
		}
		return fullSampleCount == 20
	}, testTimeout, pollInterval)
	cancel()
	readers.Wait()
	require.Equal(t, maxWaitingThreads, highestCount)
	require.Zero(t, server.waitingThreadCount.Load())
}

// A handler can block between two reads for as long as its client reads no response, and keeps its thread meanwhile.
func TestBlockedReadersKeepABoundedNumberOfThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorsPerWaitingThread))
	server := newTestServer(&echoService{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = dialed.Write([]byte("unread"))
	require.NoError(t, err)
	reader := newConnection(server, accepted)
	require.Eventually(t, func() bool { return reader.socket.WaitForInput(threadWaitTimeout) }, testTimeout, pollInterval)

	// startReaders returns, for each goroutine that is bound, a channel that ends it when it is closed.
	startReaders := func() (bound []chan struct{}) {
		for range 2 * maxBoundThreads {
			isBound, end := make(chan bool), make(chan struct{})
			go func() {
				thread := readerThread{lastReadTime: time.Now().Add(time.Hour)}
				defer thread.unbind()
				thread.waitForInput(reader)
				isBound <- thread.boundCount != nil
				select {
				case <-end:
				case <-t.Context().Done():
				}
			}()
			if <-isBound {
				bound = append(bound, end)
			}
		}
		return bound
	}
	bound := startReaders()
	require.Len(t, bound, maxBoundThreads)
	close(bound[0])
	require.Eventually(t, func() bool { return server.boundThreadCount.Load() < maxBoundThreads }, testTimeout, pollInterval)
	require.Len(t, startReaders(), 1, "after the end of one reader")
}
