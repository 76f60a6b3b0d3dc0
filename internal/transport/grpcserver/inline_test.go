package grpcserver

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	testpb "google.golang.org/grpc/interop/grpc_testing"
)

// The reader's role passes between streams, inline calls and workers at random instants, also while a response waits
// for a window and while a stream is cancelled.
func TestReaderRolePassesAmongConcurrentCalls(t *testing.T) {
	server := startServer(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(testTimeout, cancel).Stop()
	var callers errgroup.Group
	for range 4 {
		client, _ := server.dial(t)
		callers.Go(func() (err error) {
			for index := 0; index < 50 && err == nil; index++ {
				err = exchangeAndCancel(ctx, client)
			}
			return err
		})
		callers.Go(func() (err error) {
			for index := 0; index < 100 && err == nil; index++ {
				time.Sleep(rand.N(2 * time.Millisecond))
				err = callEcho(ctx, client, buildRandomBytes(1<<rand.N(18)))
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
}

// exchangeAndCancel cancels a stream while some of its responses are outstanding.
func exchangeAndCancel(ctx context.Context, client testpb.TestServiceClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.FullDuplexCall(ctx)
	if err != nil {
		return err
	}
	bodies := make([][]byte, 12)
	for index := range bodies {
		bodies[index] = buildRandomBytes(1 << rand.N(18))
	}
	go func() {
		for _, body := range bodies {
			time.Sleep(rand.N(200 * time.Microsecond))
			_ = stream.Send(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{Body: body}}) // Recv reports the failure.
		}
	}()
	for index, expected := range bodies[:rand.N(len(bodies))] {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if !bytes.Equal(expected, response.GetPayload().GetBody()) {
			return fmt.Errorf("the response at index=%d differs from its request", index)
		}
	}
	return nil
}
