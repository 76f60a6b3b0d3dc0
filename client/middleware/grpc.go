package middleware

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// InterceptUnary is a grpc.UnaryServerInterceptor. It refuses with UNAUTHENTICATED, PERMISSION_DENIED or, if there is no
// answer, UNAVAILABLE.
func (a *Authorizer) InterceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	ctx, refusal := a.checkToken(ctx, readToken(ctx))
	if refusal != nil {
		return nil, refusal
	}
	return handler(ctx, request)
}

// InterceptStream is a grpc.StreamServerInterceptor, which refuses as InterceptUnary does. If the token is refused later, the
// stream's context ends, its sends and receives fail, and the refusal becomes its status.
func (a *Authorizer) InterceptStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	secret := readToken(stream.Context())
	ctx, refusal := a.checkToken(stream.Context(), secret)
	if refusal != nil {
		return refusal
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer a.watchToken(secret, func(refusal *refusalError) { cancel(refusal) })()
	watched := &watchedStream{ServerStream: stream, ctx: ctx}
	err := handler(server, watched)
	return cmp.Or(watched.getRefusal(), err)
}

func readToken(ctx context.Context) string {
	return parseToken(metadata.ValueFromIncomingContext(ctx, "authorization"))
}

// watchedStream is a stream whose operations fail once ctx ends with a refusal.
type watchedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s *watchedStream) Context() context.Context { return s.ctx }

func (s *watchedStream) SendMsg(message any) error {
	return s.transferMessage(s.ServerStream.SendMsg, message)
}

func (s *watchedStream) RecvMsg(message any) error {
	return s.transferMessage(s.ServerStream.RecvMsg, message)
}

func (s *watchedStream) getRefusal() error {
	if refusal, isRefused := errors.AsType[*refusalError](context.Cause(s.ctx)); isRefused {
		return refusal
	}
	return nil
}

// transferMessage calls transfer on another goroutine, because gRPC interrupts a blocked one only when the handler returns.
func (s *watchedStream) transferMessage(transfer func(any) error, message any) error {
	if err := s.getRefusal(); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- transfer(message) }()
	select {
	case err := <-result:
		return err
	case <-s.ctx.Done():
		if err := s.getRefusal(); err != nil {
			return err
		}
		return <-result
	}
}
