package grpcstream

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	testTimeout      = time.Minute
	maxResponseBytes = 1 << 20
)

// echoService returns each payload. An empty one ends the call with result.
type echoService struct {
	testpb.UnimplementedTestServiceServer
	result error
}

func (e echoService) FullDuplexCall(stream testpb.TestService_FullDuplexCallServer) error {
	if values := metadata.ValueFromIncomingContext(stream.Context(), "key"); len(values) != 1 || values[0] != "value" {
		return status.Errorf(codes.Unauthenticated, "key=%q", values)
	}
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(request.GetPayload().GetBody()) == 0 {
			return e.result
		}
		if err := stream.Send(&testpb.StreamingOutputCallResponse{Payload: request.GetPayload()}); err != nil {
			return err
		}
	}
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startServer runs grpc-go's server with the smallest windows that it allows.
func startServer(t *testing.T, result error) (*grpc.Server, Options) {
	listener, server := listen(t), grpc.NewServer(grpc.StaticStreamWindowSize(initialWindow), grpc.StaticConnWindowSize(initialWindow))
	testpb.RegisterTestServiceServer(server, echoService{result: result})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return server, buildOptions(listener)
}

func buildOptions(listener net.Listener) Options {
	return Options{
		Address: listener.Addr().String(), Credentials: insecure.NewCredentials(), Method: testpb.TestService_FullDuplexCall_FullMethodName,
		Metadata: map[string]string{"key": "value"}, MaxResponseBytes: maxResponseBytes,
		ConnectTimeout: testTimeout, KeepaliveTimeout: testTimeout, OnWritable: func() {},
	}
}

func openStream(t *testing.T, options Options) *Stream {
	stream, err := Open(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(stream.Close)
	return stream
}

func sendBody(stream *Stream, body []byte) {
	stream.Send(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{Body: body}})
}

func requireBody(t *testing.T, stream *Stream, expected []byte) {
	encoded, err := stream.Receive()
	require.NoError(t, err)
	var response testpb.StreamingOutputCallResponse
	require.NoError(t, proto.Unmarshal(encoded, &response))
	require.True(t, bytes.Equal(expected, response.GetPayload().GetBody()))
}

// The messages exceed a frame and the server's windows, and together the client's.
func TestMessagesOfEverySizeKeepTheirOrder(t *testing.T) {
	_, options := startServer(t, nil)
	var writableCount int
	options.OnWritable = func() { writableCount++ }
	stream := openStream(t, options)
	var bodies [][]byte
	for index := range 100 {
		body := make([]byte, 1+index*index*index%300_000)
		_, _ = rand.Read(body)
		bodies = append(bodies, body)
		sendBody(stream, body)
	}
	require.False(t, stream.IsWritable())
	for _, expected := range bodies {
		requireBody(t, stream, expected)
	}
	require.True(t, stream.IsWritable())
	require.Equal(t, 1, writableCount)

	sendBody(stream, nil)
	_, err := stream.Receive()
	require.ErrorIs(t, err, io.EOF)
}

func TestStatusFollowsTheLastMessage(t *testing.T) {
	expected, err := status.New(codes.PermissionDenied, "100% refusé").WithDetails(&errdetails.ErrorInfo{Reason: "REASON"})
	require.NoError(t, err)
	_, options := startServer(t, expected.Err())
	stream := openStream(t, options)
	sendBody(stream, []byte("last"))
	sendBody(stream, nil)
	requireBody(t, stream, []byte("last"))
	_, err = stream.Receive()
	require.True(t, proto.Equal(expected.Proto(), status.Convert(err).Proto()), "error=%v", err)

	options.Metadata = nil
	_, err = openStream(t, options).Receive()
	require.Equal(t, codes.Unauthenticated, status.Code(err))
}

func TestProxyStatusBecomesACode(t *testing.T) {
	for httpStatus, expected := range map[string]codes.Code{"401": codes.Unauthenticated, "403": codes.PermissionDenied, "502": codes.Unavailable} {
		listener := listen(t)
		stream := openStream(t, buildOptions(listener))
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = accepted.Close() })
		var block bytes.Buffer
		require.NoError(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: ":status", Value: httpStatus}))
		require.NoError(t, http2.NewFramer(accepted, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
		_, err = stream.Receive()
		require.Equal(t, expected, status.Code(err), "http_status=%s: %v", httpStatus, err)
	}
}

func TestOversizedResponseEndsTheCall(t *testing.T) {
	_, options := startServer(t, nil)
	stream := openStream(t, options)
	sendBody(stream, make([]byte, maxResponseBytes))
	_, err := stream.Receive()
	require.ErrorContains(t, err, "expected at most 1048576")
}

func TestCallOutlastsAGracefulStop(t *testing.T) {
	server, options := startServer(t, nil)
	stream := openStream(t, options)
	sendBody(stream, []byte("before"))
	requireBody(t, stream, []byte("before"))
	go server.GracefulStop()
	require.Eventually(t, func() bool {
		probe, err := net.Dial("tcp", options.Address)
		return err != nil || probe.Close() != nil
	}, testTimeout, time.Millisecond)
	for range 10 {
		sendBody(stream, []byte("after"))
		requireBody(t, stream, []byte("after"))
	}
}

func TestSilentServerEndsTheCall(t *testing.T) {
	options := buildOptions(listen(t))
	options.KeepaliveTimeout = 10 * time.Millisecond
	_, err := openStream(t, options).Receive()
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, "no response to a ping")
}

func TestCancellationEndsAReceive(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	stream, err := Open(ctx, buildOptions(listen(t)))
	require.NoError(t, err)
	go cancel()
	_, err = stream.Receive()
	require.ErrorIs(t, err, context.Canceled)
}

// FuzzReceive requires that any response ends in an error, after messages that are parts of it.
func FuzzReceive(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	require.NoError(f, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}))
	require.NoError(f, framer.WriteData(streamID, false, []byte("\x00\x00\x00\x00\x02ok\x00\xff")))
	require.NoError(f, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte{0x88}, EndHeaders: true, EndStream: true}))
	f.Add(seed.Bytes())
	f.Add([]byte("HTTP/1.1 400 Bad Request\r\n\r\n"))
	listener := listen(f)
	f.Fuzz(func(t *testing.T, response []byte) {
		stream := openStream(t, buildOptions(listener))
		accepted, err := listener.Accept()
		require.NoError(t, err)
		go func() {
			defer accepted.Close()
			_, _ = accepted.Write(response)
			_ = accepted.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, accepted)
		}()
		for byteCount := 0; err == nil; {
			var message []byte
			message, err = stream.Receive()
			byteCount += len(message)
			require.LessOrEqual(t, byteCount, len(response))
		}
	})
}

// gRPC forbids discarding a status for an invalid percent-encoding, which a proxy's own message may have.
func TestStatusSurvivesAnUnencodedMessage(t *testing.T) {
	result, err := decodeStatus(map[string]string{"grpc-status": "7", "grpc-message": "100% denied"})
	require.NoError(t, err)
	require.Equal(t, codes.PermissionDenied, result.Code())
	require.Equal(t, "100% denied", result.Message())
}
