package gateway

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

// checkService is the check service for protocol adapters. It has no streams.
type checkService struct {
	tessalyv1.UnimplementedCheckServiceServer
	gateway *Gateway
}

// register replaces the generated handlers, which allocate each request. server must be a grpcserver.Server, or pass its contexts on.
func (s checkService) register(server grpc.ServiceRegistrar) {
	generated := &tessalyv1.CheckService_ServiceDesc
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: generated.ServiceName, HandlerType: generated.HandlerType, Metadata: generated.Metadata,
		Methods: []grpc.MethodDesc{{MethodName: "Check", Handler: s.handleCall}},
		Streams: []grpc.StreamDesc{{StreamName: "CheckStream", Handler: s.handleStream, ServerStreams: true, ClientStreams: true}},
	}, s)
}

// unaryCall is the request and the CheckResponder of a unary gRPC call.
type unaryCall struct {
	call    *grpcserver.Call
	request tessalyv1.CheckRequest
	// decoded is request as a target of decoding.
	decoded codec.Buffered
}

var unaryCallPool = sync.Pool{New: func() any {
	created := new(unaryCall)
	created.decoded.Message = &created.request
	return created
}}

func (u *unaryCall) Post(task func()) { u.call.Post(task) }

// Respond ends the use of u.
func (u *unaryCall) Respond(response *tessalyv1.CheckResponse, err error) {
	u.call.Respond(response, err)
	u.release()
}

func (u *unaryCall) release() {
	u.call = nil
	unaryCallPool.Put(u)
}

func (s checkService) handleCall(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	pending := unaryCallPool.Get().(*unaryCall)
	// A decode that has timed out may still write to the request.
	if err := decode(&pending.decoded); err != nil {
		return nil, err
	}
	pending.call = grpcserver.GetCall(ctx)
	started, err := s.startCheck(ctx, &pending.request)
	if err != nil {
		pending.release()
		return nil, err
	}
	started.respondLater(pending)
	return nil, grpcserver.ErrDeferred
}

func (s checkService) Check(ctx context.Context, request *tessalyv1.CheckRequest) (*tessalyv1.CheckResponse, error) {
	started, err := s.startCheck(ctx, request)
	if err != nil {
		return nil, err
	}
	return started.wait(ctx, new(tessalyv1.CheckResponse))
}

// CheckAndConvert is Check for the unary handler of another gRPC service, which must return its results. convert builds that response.
func (s checkService) CheckAndConvert(ctx context.Context, request *tessalyv1.CheckRequest, convert ResultConverter) (any, error) {
	call := grpcserver.GetCall(ctx)
	if call == nil {
		return convert(s.Check(ctx, request)), nil
	}
	started, err := s.startCheck(ctx, request)
	if err != nil {
		return convert(nil, err), nil
	}
	started.respondLater(convertingResponder{call, convert})
	return nil, grpcserver.ErrDeferred
}

// ResultConverter returns another protocol's response for the result of a check.
type ResultConverter = func(*tessalyv1.CheckResponse, error) any

type convertingResponder struct {
	*grpcserver.Call
	convert ResultConverter
}

func (r convertingResponder) Respond(response *tessalyv1.CheckResponse, err error) {
	r.Call.Respond(r.convert(response, err), nil)
}

func (s checkService) startCheck(ctx context.Context, request *tessalyv1.CheckRequest) (*singleCheck, error) {
	origin := grpcserver.GetDerivedValue(ctx, func() *checkOrigin {
		origin := new(checkOrigin)
		origin.caller = caller{gateway: s.gateway, lastAuthorization: &origin.lastAuthorization}
		origin.err = origin.caller.readContext(ctx)
		origin.caller.parseAdminToken()
		return origin
	})
	if origin.err != nil {
		return nil, origin.err
	}
	arrival, err := s.gateway.admitSingleCheck(ctx)
	if err != nil {
		return nil, err
	}
	requirement := registry.Requirement{Scope: request.GetScope(), Audience: request.GetAudience()}
	return origin.caller.startCheck(request.GetToken(), arrival, request.GetSendTimeUnixNanos(), requirement), nil
}

// checkOrigin is the credential that consecutive unary checks of a connection present. It holds no decision about a token.
type checkOrigin struct {
	caller            caller
	err               error
	lastAuthorization atomic.Pointer[certificateAuthorization]
}
