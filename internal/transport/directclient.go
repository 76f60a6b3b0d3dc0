package transport

import (
	"context"
	"fmt"
	"io"
	"slices"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport/codec"
)

// NewStream implements grpc.ClientConnInterface. With DirectStream it connects before it returns.
func (c *Connection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if !slices.ContainsFunc(options, func(option grpc.CallOption) bool { _, isDirect := option.(directStreamOption); return isDirect }) {
		return c.ClientConn.NewStream(ctx, description, method, options...)
	}
	if !description.ClientStreams || !description.ServerStreams {
		return nil, status.Errorf(codes.Internal, "direct stream: method=%s, expected a bidirectional one", method)
	}
	stream, err := c.connectDirectly(ctx)
	if err != nil {
		if ctx.Err() != nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		return nil, status.Errorf(codes.Unavailable, "open direct stream: %v", err)
	}
	stream.enableSharing(c.multiplexer, pki.Identity{Role: pki.RoleNode, Name: c.name})
	stopWatching := context.AfterFunc(c.ctx, func() { stream.cancel(status.Error(codes.Canceled, "the connection was closed")) })
	err = stream.writeFrame(frameOpen, fmt.Appendf(make([]byte, frameHeaderSize), "%s %s", wireVersion, method))
	go func() {
		defer stopWatching()
		stream.monitorPeer(c.silenceTimeout)
	}()
	if err != nil {
		return nil, err
	}
	return directClientStream{stream}, nil
}

func (c *Connection) connectDirectly(streamContext context.Context) (*directStream, error) {
	if c.ctx.Err() != nil {
		return nil, io.ErrClosedPipe
	}
	ctx, cancel := context.WithTimeout(streamContext, connectTimeout)
	defer cancel()
	socket, err := c.openSocket(ctx)
	if err != nil {
		return nil, err
	}
	connection, info, err := c.directCredentials.ClientHandshake(ctx, c.authority, socket)
	if err != nil {
		return nil, err // The handshake has closed the socket.
	}
	if protocol := getProtocol(info); !isDirectProtocol(protocol) {
		_ = connection.Close()
		return nil, fmt.Errorf("protocol=%q, expected %q", protocol, directProtocol)
	}
	return newDirectStream(streamContext, socket, connection), nil
}

func getProtocol(info credentials.AuthInfo) string {
	tlsInfo, _ := info.(credentials.TLSInfo)
	return tlsInfo.State.NegotiatedProtocol
}

// directClientStream implements grpc.ClientStream.
type directClientStream struct{ *directStream }

// SendMsg returns io.EOF if the stream has ended, as in gRPC. RecvMsg then returns the reason.
func (s directClientStream) SendMsg(message any) error {
	if s.sendMessage(frameMessage, message) != nil {
		return io.EOF
	}
	return nil
}

func (s directClientStream) CloseSend() error {
	_ = s.sendMessage(frameEnd, &statuspb.Status{}) // RecvMsg reports a failure.
	return nil
}

func (s directClientStream) RecvMsg(message any) error {
	return s.receiveMessage(message, func(payload []byte) error {
		var result statuspb.Status
		if err := codec.DecodeMessage(payload, &result); err != nil {
			return s.fail(status.Errorf(codes.Internal, "decode status: %v", err))
		}
		err := status.ErrorProto(&result)
		if s.cancel(err); err != nil {
			return err
		}
		return io.EOF
	})
}

func (directClientStream) Header() (metadata.MD, error) { return metadata.MD{}, nil }

func (directClientStream) Trailer() metadata.MD { return nil }
