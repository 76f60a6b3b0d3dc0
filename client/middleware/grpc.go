package middleware

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// InterceptUnary is a grpc.UnaryServerInterceptor. It refuses with UNAUTHENTICATED, PERMISSION_DENIED or, if there is no
// answer, UNAVAILABLE. If the token is refused later, the call's context ends, and the refusal replaces the handler's result.
func (a *Authorizer) InterceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	return a.runCall(ctx, func(ctx context.Context, _ *watch) (any, error) { return handler(ctx, request) })
}

// InterceptStream is a grpc.StreamServerInterceptor, which refuses as InterceptUnary does. After a refusal the stream's sends
// and receives fail too.
func (a *Authorizer) InterceptStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	_, err := a.runCall(stream.Context(), func(ctx context.Context, watch *watch) (any, error) {
		return nil, handler(server, &watchedStream{ServerStream: stream, ctx: ctx, watch: watch})
	})
	return err
}

func (a *Authorizer) runCall(ctx context.Context, handle func(context.Context, *watch) (any, error)) (any, error) {
	ctx, watch, refusal := a.admitRequest(ctx, readToken(ctx))
	if refusal != nil {
		return nil, refusal
	}
	defer watch.cancel(nil)
	defer a.watchToken(watch.secret, watch.checkTime, watch.refuse)()
	response, err := handle(ctx, watch)
	if refusal := watch.getRefusal(); refusal != nil {
		return nil, refusal
	}
	return response, err
}

func readToken(ctx context.Context) string {
	return parseToken(metadata.ValueFromIncomingContext(ctx, "authorization"))
}

// watchedStream is a stream whose operations fail after a refusal.
type watchedStream struct {
	grpc.ServerStream
	ctx   context.Context
	watch *watch
}

func (s *watchedStream) Context() context.Context { return s.ctx }

func (s *watchedStream) SendMsg(message any) error {
	return s.transferMessage(s.ServerStream.SendMsg, message)
}

func (s *watchedStream) RecvMsg(message any) error {
	return s.transferMessage(s.ServerStream.RecvMsg, message)
}

// transferMessage calls transfer on another goroutine, because gRPC interrupts a blocked one only when the handler returns.
func (s *watchedStream) transferMessage(transfer func(any) error, message any) error {
	if err := s.watch.getRefusal(); err != nil {
		return err
	}
	return s.watch.runUntilRefused(func() error { return transfer(message) })
}
