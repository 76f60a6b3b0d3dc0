package transport_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
	"github.com/tessaly/registry/internal/transport"
)

const echoMethod = "/tessaly.node.v1.TestService/Echo"

var bidirectional = grpc.StreamDesc{StreamName: "Echo", ClientStreams: true, ServerStreams: true}

func echoMessages(stream grpc.ServerStream) error {
	for {
		var message wrapperspb.BytesValue
		if err := stream.RecvMsg(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.SendMsg(&message); err != nil {
			return err
		}
	}
}

// serveHandler serves handler as echoMethod. results receives what each call of it returns.
func serveHandler(t testing.TB, credentials *pki.Credentials, listener net.Listener, handler func(grpc.ServerStream) error) (server *transport.NodeServer, results <-chan error) {
	t.Helper()
	handlerResults, method := make(chan error, 16), bidirectional
	method.Handler = func(_ any, stream grpc.ServerStream) error {
		err := handler(stream)
		handlerResults <- err
		return err
	}
	server = transport.NewNodeServer(credentials)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "tessaly.node.v1.TestService", Streams: []grpc.StreamDesc{method}}, nil)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return server, handlerResults
}

func listenLocally(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func openDirectStream(ctx context.Context, t testing.TB, connection *transport.Connection) grpc.ClientStream {
	t.Helper()
	stream, err := connection.NewStream(ctx, &bidirectional, echoMethod, transport.DirectStream)
	require.NoError(t, err)
	return stream
}

func exchangeMessage(stream grpc.ClientStream) error {
	if err := stream.SendMsg(wrapperspb.Bytes([]byte("a"))); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return stream.RecvMsg(new(wrapperspb.BytesValue))
}

func TestSlowClientReceivesEveryMessageOfAnEndedCall(t *testing.T) {
	t.Parallel()
	const messageCount, readDelay = 24, 100 * time.Millisecond
	cluster, listener := pkitest.NewCluster(t), listenLocally(t)
	serveHandler(t, cluster.IssueCredentials(t, serverIdentity), listener, func(stream grpc.ServerStream) (err error) {
		for index := 0; index < messageCount && err == nil; index++ {
			err = stream.SendMsg(wrapperspb.Bytes(make([]byte, 64<<10)))
		}
		return err
	})
	stream := openDirectStream(t.Context(), t, dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener))
	for index := range messageCount {
		time.Sleep(readDelay)
		require.NoError(t, stream.RecvMsg(new(wrapperspb.BytesValue)), "index=%d", index)
	}
	require.Equal(t, io.EOF, stream.RecvMsg(new(wrapperspb.BytesValue)))
}

// runWithStoppedClock runs test in a synctest bubble, whose clock does not advance while a listener of test waits in Accept.
// An end that does not receive for three seconds fails a direct stream, and large messages can take that long under the race
// detector. test must not sleep.
func runWithStoppedClock(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		// The clock runs once the listeners are closed, so the remaining timers expire here.
		t.Cleanup(func() { time.Sleep(testTimeout) })
		test(t)
	})
}

func TestDirectStreamKeepsOrderAndContents(t *testing.T) {
	runWithStoppedClock(t, func(t *testing.T) {
		var contents [][]byte
		for index, size := range []int{0, 1, 16 << 10, 9 << 20, 3, 9 << 20, 300 << 10, 5} {
			contents = append(contents, bytes.Repeat([]byte{byte(index)}, size))
		}
		cluster := pkitest.NewCluster(t)
		// The wrapped listener's connections have no file descriptor.
		for _, listener := range []net.Listener{listenLocally(t), &lossyListener{Listener: listenLocally(t)}} {
			_, results := serveHandler(t, cluster.IssueCredentials(t, serverIdentity), listener, echoMessages)
			stream := openDirectStream(t.Context(), t, dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener))
			go func() {
				for _, content := range contents {
					_ = stream.SendMsg(wrapperspb.Bytes(content)) // RecvMsg reports a failure.
				}
				_ = stream.CloseSend()
			}()
			var message wrapperspb.BytesValue
			for index, content := range contents {
				require.NoError(t, stream.RecvMsg(&message))
				require.True(t, bytes.Equal(content, message.GetValue()), "index=%d", index)
			}
			require.Equal(t, io.EOF, stream.RecvMsg(&message))
			require.NoError(t, <-results)
		}
	})
}

func TestDirectStreamReportsStatus(t *testing.T) {
	t.Parallel()
	cluster, listener := pkitest.NewCluster(t), listenLocally(t)
	server := cluster.IssueCredentials(t, serverIdentity)
	serveHandler(t, server, listener, func(stream grpc.ServerStream) error {
		identity, err := server.IdentifyCaller(stream.Context())
		return status.Errorf(codes.Aborted, "caller=%s error=%v", identity.Name, err)
	})
	connection := dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener)
	require.EqualError(t, exchangeMessage(openDirectStream(t.Context(), t, connection)), "rpc error: code = Aborted desc = caller=b1 error=<nil>")

	stream, err := connection.NewStream(t.Context(), &bidirectional, "/tessaly.node.v1.TestService/Other", transport.DirectStream)
	require.NoError(t, err)
	require.Equal(t, codes.Unimplemented, status.Code(exchangeMessage(stream)))
	_, err = connection.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, echoMethod, transport.DirectStream)
	require.ErrorContains(t, err, "expected a bidirectional one")

	stream = openDirectStream(t.Context(), t, connection)
	require.Equal(t, io.EOF, stream.SendMsg(wrapperspb.Bytes(make([]byte, transport.MaxMessageSize))))
	require.ErrorContains(t, stream.RecvMsg(new(wrapperspb.BytesValue)), "rpc error")

	vault := dialServer(t, cluster.IssueCredentials(t, pki.Identity{Role: pki.RoleVaultNode, Name: "v1", Copy: "a"}), listener)
	require.Equal(t, codes.PermissionDenied, status.Code(exchangeMessage(openDirectStream(t.Context(), t, vault))))
}

func TestDirectStreamEndsAtBothEnds(t *testing.T) {
	t.Parallel()
	for cause, expected := range map[string]codes.Code{
		"cancellation": codes.Canceled, "closed connection": codes.Canceled,
		"stopped server": codes.Unavailable, "partition": codes.Unavailable, "denied certificate": codes.Unavailable,
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			cluster, listener := pkitest.NewCluster(t), &lossyListener{Listener: listenLocally(t)}
			files := cluster.IssueFiles(t, serverIdentity)
			files.DenyListFile = filepath.Join(t.TempDir(), "deny-list.txt")
			require.NoError(t, os.WriteFile(files.DenyListFile, nil, 0o600))
			credentials, err := pki.Load(files)
			require.NoError(t, err)
			go credentials.Watch(t.Context(), slog.New(slog.DiscardHandler))
			server, results := serveHandler(t, credentials, listener, echoMessages)
			caller := cluster.IssueCredentials(t, callerIdentity)
			connection, err := transport.DialAddress(caller, serverIdentity.Name, listener.Addr().String())
			require.NoError(t, err)
			defer connection.Close()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stream := openDirectStream(ctx, t, connection)
			require.NoError(t, exchangeMessage(stream))

			switch cause {
			case "cancellation":
				cancel()
			case "closed connection":
				require.NoError(t, connection.Close())
			case "stopped server":
				server.Stop()
			case "partition":
				listener.isCut.Store(true)
			case "denied certificate":
				certificate, err := caller.ClientConfig(pki.RoleNode, "").GetClientCertificate(nil)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(files.DenyListFile, []byte(pki.FormatSerial(certificate.Leaf)), 0o600))
			}
			require.Equal(t, expected, status.Code(stream.RecvMsg(new(wrapperspb.BytesValue))))
			require.Error(t, <-results)
		})
	}
}

// The other end reads the probes of the one that does not receive, so only the latter's own silence timeout can end the stream.
func TestEachEndOfADirectStreamHasASilenceTimeout(t *testing.T) {
	t.Parallel()
	for _, silentEnd := range []string{"client", "server"} {
		t.Run(silentEnd, func(t *testing.T) {
			t.Parallel()
			cluster, listener := pkitest.NewCluster(t), listenLocally(t)
			serveHandler(t, cluster.IssueCredentials(t, serverIdentity), listener, func(stream grpc.ServerStream) error {
				if silentEnd == "client" {
					return echoMessages(stream)
				}
				<-stream.Context().Done()
				return stream.Context().Err()
			})
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			stream := openDirectStream(ctx, t, dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener))
			if silentEnd == "client" {
				<-stream.Context().Done()
			} else {
				require.Error(t, stream.RecvMsg(new(wrapperspb.BytesValue)))
			}
			require.NoError(t, ctx.Err())
		})
	}
}

func TestIdleDirectStreamStaysOpen(t *testing.T) {
	t.Parallel()
	cluster, listener := pkitest.NewCluster(t), listenLocally(t)
	serveHandler(t, cluster.IssueCredentials(t, serverIdentity), listener, echoMessages)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	stream := openDirectStream(ctx, t, dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener))
	require.Equal(t, codes.DeadlineExceeded, status.Code(stream.RecvMsg(new(wrapperspb.BytesValue))))
}

// Neither end receives until the socket is full.
func TestWritableStreamNeverBlocks(t *testing.T) {
	runWithStoppedClock(t, func(t *testing.T) {
		message := wrapperspb.Bytes(make([]byte, 512<<10))
		cluster, listener, resume := pkitest.NewCluster(t), listenLocally(t), make(chan struct{})
		serveHandler(t, cluster.IssueCredentials(t, serverIdentity), listener, func(stream grpc.ServerStream) error {
			<-resume
			return echoMessages(stream)
		})
		connection := dialServer(t, cluster.IssueCredentials(t, callerIdentity), listener)
		stream, sentCount := openDirectStream(t.Context(), t, connection), 0
		require.True(t, transport.IsWritable(stream.Context()))
		for ; transport.IsWritable(stream.Context()); sentCount++ {
			require.NoError(t, stream.SendMsg(message))
		}
		close(resume)
		for range sentCount {
			require.NoError(t, stream.RecvMsg(new(wrapperspb.BytesValue)))
		}
		// This message leaves only after the goroutine that wrote the backlog has finished.
		require.NoError(t, exchangeMessage(stream))
		require.True(t, transport.IsWritable(stream.Context()))

		multiplexed, err := connection.NewStream(t.Context(), &bidirectional, echoMethod)
		require.NoError(t, err)
		require.False(t, transport.IsWritable(multiplexed.Context()))
	})
}

// BenchmarkRoundTrip exchanges one small message at a time on the loopback interface.
func BenchmarkRoundTrip(b *testing.B) {
	cluster, listener := pkitest.NewCluster(b), listenLocally(b)
	serveHandler(b, cluster.IssueCredentials(b, serverIdentity), listener, echoMessages)
	connection := dialServer(b, cluster.IssueCredentials(b, callerIdentity), listener)
	for name, options := range map[string][]grpc.CallOption{"http2": nil, "direct": {transport.DirectStream}} {
		b.Run(name, func(b *testing.B) {
			stream, err := connection.NewStream(b.Context(), &bidirectional, echoMethod, options...)
			require.NoError(b, err)
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, exchangeMessage(stream))
			}
		})
	}
}
