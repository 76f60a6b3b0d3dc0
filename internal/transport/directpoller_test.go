package transport_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/transport"
)

type messageReceiver interface {
	Context() context.Context
	RecvMsg(message any) error
}

func receiveBytesOnPoller(stream messageReceiver, handle func(*wrapperspb.BytesValue) error) error {
	return transport.ReceiveOnPoller(stream.Context(), func() (*wrapperspb.BytesValue, error) {
		message := new(wrapperspb.BytesValue)
		return message, stream.RecvMsg(message)
	}, handle)
}

// Large messages move both ends between the pollers. Each ending arrives while the ends are paused or reading.
func TestStreamOnThePollerKeepsItsMessagesAndReportsEveryEnd(t *testing.T) {
	const messageCount = 200
	buildMessage := func(index int) *wrapperspb.BytesValue {
		return wrapperspb.Bytes(bytes.Repeat([]byte{byte(index)}, 1+index%50/49*(300<<10)))
	}
	cluster := pkitest.NewCluster(t)
	for _, ending := range []string{"close", "refuse", "cancel", "stop"} {
		t.Run(ending, func(t *testing.T) {
			listener := listenLocally(t)
			server, results := serveHandler(t, cluster.IssueCredentials(t, serverIdentity), listener, func(stream grpc.ServerStream) error {
				err := receiveBytesOnPoller(stream, func(message *wrapperspb.BytesValue) error {
					if len(message.GetValue()) == 0 {
						return status.Error(codes.InvalidArgument, "the message is empty")
					}
					return stream.SendMsg(message)
				})
				if errors.Is(err, io.EOF) {
					return nil
				}
				return err
			})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stream := openDirectStream(ctx, t, dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener))
			end, expectedCode := func() { _ = stream.CloseSend() }, codes.Unknown
			switch ending {
			case "refuse":
				end, expectedCode = func() { _ = stream.SendMsg(new(wrapperspb.BytesValue)) }, codes.InvalidArgument
			case "cancel":
				end, expectedCode = cancel, codes.Canceled
			case "stop":
				end, expectedCode = server.Stop, codes.Unavailable
			}

			require.NoError(t, stream.SendMsg(buildMessage(0)))
			receivedCount := 0
			err := receiveBytesOnPoller(stream, func(message *wrapperspb.BytesValue) error {
				if !bytes.Equal(buildMessage(receivedCount).GetValue(), message.GetValue()) {
					return errors.New("the response differs from its request")
				}
				if receivedCount++; receivedCount < messageCount {
					return stream.SendMsg(buildMessage(receivedCount))
				}
				go end()
				return nil
			})
			require.Equal(t, messageCount, receivedCount, "error=%v", err)
			require.Equal(t, expectedCode, status.Code(err), "error=%v", err)
			require.Equal(t, ending == "close", errors.Is(err, io.EOF))
			require.Equal(t, ending == "close", <-results == nil)
		})
	}
}
