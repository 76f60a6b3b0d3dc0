package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"testing"
	"time"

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

// startBusyStream exchanges messages until the stream fails or inputContext ends. The result receives the stream's last error.
func startBusyStream(inputContext context.Context, stream testpb.TestService_FullDuplexCallClient) <-chan error {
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
	return result
}

func TestBusyStreamEndsInEveryWay(t *testing.T) {
	for _, ending := range []string{"cancel", "disconnect", "stop", "drain"} {
		t.Run(ending, func(t *testing.T) {
			server := startServer(t, nil)
			client, connection := server.dial(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			defer time.AfterFunc(testTimeout, cancel).Stop()
			inputContext, endInput := context.WithCancel(t.Context())
			defer endInput()
			stream, err := client.FullDuplexCall(ctx)
			require.NoError(t, err)
			result := startBusyStream(inputContext, stream)
			require.NoError(t, callEcho(ctx, client, []byte("beside the stream")))
			require.Eventually(t, func() bool { return server.service.sentCount.Load() > 100 }, testTimeout, pollInterval)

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
		})
	}
}
