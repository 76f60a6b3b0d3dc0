package grpcserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

const (
	testTimeout  = time.Minute
	pollInterval = 2 * time.Millisecond
	testWindow   = 64 << 10
	// waitingPayload is the payload of a unary call that waits for echoService.release.
	waitingPayload = "wait"
	// deferredPrefix starts the payload of a unary call whose response a task sends, once echoService.deferred has posted it.
	deferredPrefix = "defer"
)

// echoService returns each request's payload. UnaryCall is an inline method.
type echoService struct {
	testpb.UnimplementedTestServiceServer
	// inspect, if set, may fail a unary call.
	inspect      func(context.Context) error
	release      chan struct{}
	deferred     chan func()
	waitingCount atomic.Int32
	sentCount    atomic.Int32
}

func (e *echoService) UnaryCall(ctx context.Context, request *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
	if e.inspect != nil {
		if err := e.inspect(ctx); err != nil {
			return nil, err
		}
	}
	if call := GetCall(ctx); bytes.HasPrefix(request.GetPayload().GetBody(), []byte(deferredPrefix)) {
		e.deferred <- func() { call.Post(func() { call.Respond(&testpb.SimpleResponse{Payload: request.GetPayload()}, nil) }) }
		return nil, ErrDeferred
	}
	if string(request.GetPayload().GetBody()) == waitingPayload {
		e.waitingCount.Add(1)
		defer e.waitingCount.Add(-1)
		ReleaseReader(ctx)
		select {
		case <-e.release:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &testpb.SimpleResponse{Payload: request.GetPayload()}, nil
}

func (e *echoService) FullDuplexCall(stream testpb.TestService_FullDuplexCallServer) error {
	incoming, _ := metadata.FromIncomingContext(stream.Context())
	stream.SetTrailer(incoming)
	if err := stream.SetHeader(incoming); err != nil {
		return err
	}
	result := make(chan error, 1)
	StartReceiving(stream.Context(), func() bool {
		request, err := stream.Recv()
		if err == nil {
			err = stream.Send(&testpb.StreamingOutputCallResponse{Payload: request.GetPayload()})
		}
		if err != nil {
			result <- err
			return false
		}
		e.sentCount.Add(1)
		return true
	})
	select {
	case err := <-result:
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
}

// HalfDuplexCall is FullDuplexCall without a goroutine. It ends with ABORTED at an empty payload.
func (e *echoService) HalfDuplexCall(stream testpb.TestService_HalfDuplexCallServer) error {
	ctx, end := context.WithCancelCause(stream.Context())
	context.AfterFunc(ctx, func() { GetCall(stream.Context()).Finish(context.Cause(ctx)) })
	StartReceiving(ctx, func() bool {
		request, err := stream.Recv()
		if err == nil && request.GetPayload() == nil {
			err = status.Error(codes.Aborted, "the payload is empty")
		} else if err == nil {
			err = stream.Send(&testpb.StreamingOutputCallResponse{Payload: request.GetPayload()})
		}
		if err != nil {
			end(err)
		}
		return err == nil
	})
	return ErrDeferred
}

// bufferingCredentials reads ahead like TLS. Otherwise each frame would need a read from the socket, before which
// every handler starts on a worker, and no unary call would run inline.
type bufferingCredentials struct {
	credentials.TransportCredentials
}

type bufferedConnection struct {
	net.Conn
	input *bufio.Reader
}

func (c bufferedConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c bufferingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	_, info, err := c.TransportCredentials.ServerHandshake(raw)
	return bufferedConnection{raw, bufio.NewReader(raw)}, info, err
}

type testServer struct {
	*Server
	service *echoService
	address string
}

func newTestServer(service *echoService, adjust ...func(*Options)) *Server {
	options := Options{
		Credentials:   bufferingCredentials{insecure.NewCredentials()},
		InlineMethods: []string{testpb.TestService_UnaryCall_FullMethodName},
		MaxStreams:    64, MaxHeaderBytes: 64 << 10, MaxRequestBytes: 3 << 20, StreamWindow: testWindow, ConnectionWindow: testWindow,
		HandshakeTimeout: testTimeout, KeepaliveTimeout: testTimeout,
	}
	for _, change := range adjust {
		change(&options)
	}
	server := New(options)
	testpb.RegisterTestServiceServer(server, service)
	return server
}

// startServer requires at the end of the test that every connection and handler has finished.
func startServer(t *testing.T, inspect func(context.Context) error, adjust ...func(*Options)) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	service := &echoService{inspect: inspect, release: make(chan struct{}), deferred: make(chan func(), 1024)}
	server := &testServer{Server: newTestServer(service, adjust...), service: service, address: listener.Addr().String()}
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		require.ErrorIs(t, <-result, grpc.ErrServerStopped)
		server.waitForConnectionCount(t, 0)
	})
	return server
}

func (s *testServer) waitForConnectionCount(t *testing.T, expected int) {
	require.Eventually(t, func() bool { return len(s.listConnections()) == expected }, testTimeout, pollInterval)
}

func (s *testServer) waitForWaitingCount(t *testing.T, expected int32) {
	require.Eventually(t, func() bool { return s.service.waitingCount.Load() == expected }, testTimeout, pollInterval)
}

func (s *testServer) dial(t *testing.T) (testpb.TestServiceClient, *grpc.ClientConn) {
	connection, err := grpc.NewClient("passthrough:///"+s.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(testWindow), grpc.WithStaticConnWindowSize(testWindow))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return testpb.NewTestServiceClient(connection), connection
}

func buildRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func callEcho(ctx context.Context, client testpb.TestServiceClient, body []byte) error {
	response, err := client.UnaryCall(ctx, &testpb.SimpleRequest{Payload: &testpb.Payload{Body: body}})
	if err == nil && !bytes.Equal(body, response.GetPayload().GetBody()) {
		return fmt.Errorf("the response differs from a request of %d bytes", len(body))
	}
	return err
}

func startWaitingCall(ctx context.Context, client testpb.TestServiceClient) <-chan error {
	result := make(chan error, 1)
	go func() { result <- callEcho(ctx, client, []byte(waitingPayload)) }()
	return result
}

// The sizes exceed a frame and both directions' windows, and the callers exceed MaxStreams.
func TestConcurrentCallsOfEverySize(t *testing.T) {
	client, _ := startServer(t, nil).dial(t)
	var callers errgroup.Group
	for callerIndex := range 100 {
		callers.Go(func() (err error) {
			for _, size := range []int{0, 100, maxFrameBytes - 50 + callerIndex, testWindow - 50 + callerIndex, callerIndex / 97 << 21} {
				err = errors.Join(err, callEcho(t.Context(), client, buildRandomBytes(size)))
			}
			return err
		})
	}
	require.NoError(t, callers.Wait())
}

func TestStreamKeepsOrderAndMetadata(t *testing.T) {
	client, _ := startServer(t, nil).dial(t)
	sent := metadata.Pairs("key", "first", "key", "second", "key-bin", "\x00\n\xff", "long", strings.Repeat("x", 2*maxFrameBytes))
	stream, err := client.FullDuplexCall(metadata.NewOutgoingContext(t.Context(), sent))
	require.NoError(t, err)
	var bodies [][]byte
	for index := range 2000 {
		bodies = append(bodies, buildRandomBytes(index%7*index%3001+index%500/499*300_000))
	}
	go func() {
		for _, body := range bodies {
			_ = stream.Send(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{Body: body}}) // Recv reports the failure.
		}
		_ = stream.CloseSend()
	}()
	for _, expected := range bodies {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, response.GetPayload().GetBody()))
	}
	_, err = stream.Recv()
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, sent, stream.Trailer())
	header, err := stream.Header()
	require.NoError(t, err)
	require.Equal(t, sent["key-bin"], header["key-bin"])
}

func TestEachCallHasItsOwnMetadataAndDeadline(t *testing.T) {
	client, _ := startServer(t, func(ctx context.Context) error {
		remote, _ := peer.FromContext(ctx)
		deadline, hasDeadline := ctx.Deadline()
		return fmt.Errorf("%v %v %v", metadata.ValueFromIncomingContext(ctx, "authorization"), remote.Addr.(*net.TCPAddr).IP,
			hasDeadline && time.Until(deadline).Round(time.Hour) == time.Hour)
	}).dial(t)
	limited, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for _, call := range []struct {
		ctx      context.Context
		expected string
	}{
		{metadata.AppendToOutgoingContext(limited, "authorization", "a"), "[a] 127.0.0.1 true"},
		{metadata.AppendToOutgoingContext(t.Context(), "authorization", "a"), "[a] 127.0.0.1 false"},
		{metadata.AppendToOutgoingContext(t.Context(), "authorization", "b"), "[b] 127.0.0.1 false"},
		{limited, "[] 127.0.0.1 true"},
	} {
		require.Equal(t, call.expected, status.Convert(callEcho(call.ctx, client, nil)).Message())
	}
}

func TestDerivedValueFollowsTheMetadata(t *testing.T) {
	var deriveCount atomic.Int32
	getValue := func(ctx context.Context) string {
		return *GetDerivedValue(ctx, func() *string {
			deriveCount.Add(1)
			return new(strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ""))
		})
	}
	server := startServer(t, func(ctx context.Context) error {
		return errors.New(getValue(ctx) + getValue(metadata.NewIncomingContext(ctx, metadata.Pairs("authorization", "!"))))
	})
	client, _ := server.dial(t)
	presented := []string{"a", "a", "b", "", "a"}
	for _, credential := range presented {
		ctx := t.Context()
		if credential != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", credential)
		}
		require.Equal(t, credential+"!", status.Convert(callEcho(ctx, client, nil)).Message())
	}
	// Only the second call shares a value, and a derived context never does.
	require.Equal(t, 2*len(presented)-1, int(deriveCount.Load()))
}

func TestStatusReachesTheClient(t *testing.T) {
	expected, err := status.New(codes.Aborted, " 100% é\n"+strings.Repeat("x", maxFrameBytes)).WithDetails(&errdetails.ErrorInfo{Reason: "REASON"})
	require.NoError(t, err)
	client, connection := startServer(t, func(context.Context) error { return expected.Err() }).dial(t)
	require.ErrorIs(t, callEcho(t.Context(), client, nil), expected.Err())
	require.Equal(t, codes.ResourceExhausted, status.Code(callEcho(t.Context(), client, make([]byte, 3<<20))))
	require.Equal(t, codes.Unimplemented, status.Code(connection.Invoke(t.Context(), "/absent/Method", &testpb.Empty{}, &testpb.Empty{})))
}

func TestWaitingInlineCallDelaysNoOther(t *testing.T) {
	server := startServer(t, nil)
	client, _ := server.dial(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cancelled, released := startWaitingCall(ctx, client), startWaitingCall(t.Context(), client)
	server.waitForWaitingCount(t, 2)
	require.NoError(t, callEcho(t.Context(), client, nil))
	cancel()
	require.Equal(t, codes.Canceled, status.Code(<-cancelled))
	server.waitForWaitingCount(t, 1)
	close(server.service.release)
	require.NoError(t, <-released)
}

func TestClosedConnectionCancelsDerivedContexts(t *testing.T) {
	derived := make(chan context.Context, 1)
	server := startServer(t, func(ctx context.Context) error {
		child, cancel := context.WithTimeout(ctx, time.Hour)
		t.Cleanup(cancel)
		derived <- child
		return nil
	})
	client, connection := server.dial(t)
	startWaitingCall(t.Context(), client)
	child := <-derived
	require.NoError(t, child.Err())
	require.NoError(t, connection.Close())
	<-child.Done()
	server.waitForConnectionCount(t, 0)
}

func TestUnreadStreamBlocksOnlyItself(t *testing.T) {
	const messageSize, messageCount = 16 << 10, 100
	server := startServer(t, nil)
	client, _ := server.dial(t)
	stream, err := client.FullDuplexCall(t.Context())
	require.NoError(t, err)
	var sentCount atomic.Int32
	go func() {
		for ; sentCount.Load() < messageCount; sentCount.Add(1) {
			_ = stream.Send(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{Body: make([]byte, messageSize)}})
		}
	}()
	require.Eventually(t, func() bool { return server.service.sentCount.Load() >= testWindow/messageSize-1 }, testTimeout, pollInterval)
	for range 100 {
		require.NoError(t, callEcho(t.Context(), client, nil))
	}
	require.Less(t, sentCount.Load(), int32(messageCount/2))
	for range messageCount {
		_, err := stream.Recv()
		require.NoError(t, err)
	}
}

func TestGracefulStopFinishesRunningCalls(t *testing.T) {
	server := startServer(t, nil)
	client, _ := server.dial(t)
	running := startWaitingCall(t.Context(), client)
	server.waitForWaitingCount(t, 1)
	stopped := make(chan struct{})
	go func() {
		server.GracefulStop()
		close(stopped)
	}()
	require.Eventually(t, func() bool { return status.Code(callEcho(t.Context(), client, nil)) == codes.Unavailable }, testTimeout, pollInterval)
	select {
	case <-stopped:
		require.Fail(t, "GracefulStop returned during a call")
	default:
	}
	close(server.service.release)
	require.NoError(t, <-running)
	<-stopped
}
