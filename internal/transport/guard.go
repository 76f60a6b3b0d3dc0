package transport

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/transport/codec"
)

const (
	publicServicePrefix = "tessaly.v1."
	// anonymousReceiveTimeout bounds how long an unrecognized caller can keep a partial message in memory.
	anonymousReceiveTimeout = 2 * time.Second
)

// Guard registers services on the public listener so that a request costs little memory until its caller
// is known. An interceptor cannot do that, because gRPC reads and decodes a unary request first. A Guard
// grants nothing: the services still authenticate every request.
//
// An unrecognized caller of a tessaly.v1 service is authenticated before its request is read. The other
// services accept such a caller, but it must send each message promptly: health and reflection need no
// credential, and Envoy must get a denial instead of a failed call.
type Guard struct {
	*grpc.Server
	// RecognizeCaller reports, without waiting, whether the caller's credential is probably accepted.
	RecognizeCaller func(context.Context) bool
	// Authenticate returns the error that refuses a caller, or nil.
	Authenticate func(context.Context) error
}

// receiveFunc decodes a call's next request into its argument.
type receiveFunc = func(any) error

// RegisterService implements grpc.ServiceRegistrar.
func (g Guard) RegisterService(description *grpc.ServiceDesc, implementation any) {
	guarded := *description
	guarded.Methods, guarded.Streams = slices.Clone(guarded.Methods), slices.Clone(guarded.Streams)
	for index, method := range description.Methods {
		guarded.Methods[index].Handler = func(service any, ctx context.Context, receive receiveFunc, interceptor grpc.UnaryServerInterceptor) (any, error) {
			receive, err := g.admitCall(ctx, guarded.ServiceName, receive)
			if err != nil {
				return nil, err
			}
			return method.Handler(service, ctx, receive, interceptor)
		}
	}
	for index, method := range description.Streams {
		guarded.Streams[index].Handler = func(service any, stream grpc.ServerStream) error {
			receive, err := g.admitCall(stream.Context(), guarded.ServiceName, stream.RecvMsg)
			if err != nil {
				return err
			}
			return method.Handler(service, guardedStream{stream, receive})
		}
	}
	g.Server.RegisterService(&guarded, implementation)
}

// admitCall returns the function that the call's handler must use instead of receive.
func (g Guard) admitCall(ctx context.Context, serviceName string, receive receiveFunc) (receiveFunc, error) {
	switch {
	case g.RecognizeCaller(ctx):
		return limitDecoding(receive), nil
	case strings.HasPrefix(serviceName, publicServicePrefix):
		return limitDecoding(receive), g.Authenticate(ctx)
	default:
		return limitWait(limitDecoding(receive)), nil
	}
}

func limitDecoding(receive receiveFunc) receiveFunc {
	return func(message any) error {
		limited := &codec.Limited{Message: message.(proto.Message)}
		if err := receive(limited); err != nil || limited.Err == nil {
			return err
		}
		return status.Errorf(codes.InvalidArgument, "decode request: %v", limited.Err)
	}
}

// limitWait leaves a late receive running. The handler's return ends it.
func limitWait(receive receiveFunc) receiveFunc {
	return func(message any) error {
		result := make(chan error, 1)
		go func() { result <- receive(message) }()
		select {
		case err := <-result:
			return err
		case <-time.After(anonymousReceiveTimeout):
			return status.Errorf(codes.DeadlineExceeded, "a caller without a credential must send each request within %s", anonymousReceiveTimeout)
		}
	}
}

type guardedStream struct {
	grpc.ServerStream
	receive receiveFunc
}

func (s guardedStream) RecvMsg(message any) error { return s.receive(message) }
