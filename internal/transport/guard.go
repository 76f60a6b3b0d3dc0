package transport

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

const (
	publicServicePrefix = "tessaly.v1."
	// anonymousReceiveTimeout bounds how long an unrecognized caller can keep a partial message in memory.
	anonymousReceiveTimeout = 2 * time.Second
	// maxAnonymousUnreadBytes bounds the input that a stream of an unrecognized caller holds. A health watch
	// reads only its first request, and reflection reads none while its responses are unread.
	maxAnonymousUnreadBytes = 16 << 10
	// maxAnonymousRequestBytes bounds a unary request of such a caller. It holds Envoy's largest headers.
	maxAnonymousRequestBytes = 128 << 10
	// maxUnguardedRequestBytes is the largest check that is decoded for any caller if all of it has arrived.
	// That costs about as much as recognizing the caller.
	maxUnguardedRequestBytes = 4 << 10

	reflectionServicePrefix = "grpc.reflection."
	// All unrecognized callers of one version of reflection share this limit, because a request of a few bytes can
	// cost 2 ms. A burst of them would delay Raft heartbeats.
	anonymousReflectionsPerSecond = 50
	maxRateLimitDelay             = 2 * time.Second
)

// maxRequestBytesByMethod lists the methods whose limit is not registry.MaxRequestSize.
var maxRequestBytesByMethod = map[string]int{
	tessalyv1.CheckService_Check_FullMethodName:           64 << 10,
	tessalyv1.CheckService_CheckStream_FullMethodName:     1 << 20,
	tessalyv1.RegistryService_BatchWrite_FullMethodName:   maxPublicRequestBytes,
	tessalyv1.RegistryService_ImportTokens_FullMethodName: maxPublicRequestBytes,
}

func getMaxRequestBytes(serviceName, methodName string) int {
	return cmp.Or(maxRequestBytesByMethod["/"+serviceName+"/"+methodName], registry.MaxRequestSize)
}

// Guard registers services on the public listener so that a request costs little memory until its caller
// is known. An interceptor cannot do that, because gRPC reads and decodes a unary request first. A Guard
// grants nothing: the services still authenticate every request.
//
// An unrecognized caller of a tessaly.v1 service is authenticated before its request is read, except for a
// small check that has arrived already. The other services accept such a caller, but it must send each
// message promptly: health and reflection need no credential, and Envoy must get a denial instead of a failed call.
type Guard struct {
	*grpcserver.Server
	// RecognizeCaller reports, without waiting, whether the caller's credential is probably accepted.
	RecognizeCaller func(context.Context) bool
	// Authenticate returns the error that refuses a caller, or nil.
	Authenticate func(context.Context) error
	// BeginBatch, unless nil, returns the context and the codec.Limited.Admit of a batch or an import.
	BeginBatch func(context.Context) (context.Context, func(proto.Message, []byte) error)
}

// receiveFunc decodes a call's next request into its argument.
type receiveFunc = func(any) error

// RegisterService implements grpc.ServiceRegistrar.
func (g Guard) RegisterService(description *grpc.ServiceDesc, implementation any) {
	guarded := *description
	guarded.Methods, guarded.Streams = slices.Clone(guarded.Methods), slices.Clone(guarded.Streams)
	for index, method := range description.Methods {
		maxSize := getMaxRequestBytes(guarded.ServiceName, method.MethodName)
		isBatch := g.BeginBatch != nil && maxSize == maxPublicRequestBytes
		guarded.Methods[index].Handler = func(service any, ctx context.Context, receive receiveFunc, interceptor grpc.UnaryServerInterceptor) (any, error) {
			g.recognizeConnection(ctx)
			isAnonymous, err := g.admitCall(ctx, guarded.ServiceName, maxAnonymousRequestBytes)
			if err != nil {
				return nil, err
			}
			var admit func(proto.Message, []byte) error
			if isBatch {
				ctx, admit = g.BeginBatch(ctx)
			}
			if receive = limitOnlyMessage(receive, maxSize, connlimit.GetCharge(ctx), admit); isAnonymous {
				receive = limitWait(receive)
			}
			return method.Handler(service, ctx, receive, interceptor)
		}
	}
	var anonymousRequests *rate.Limiter
	if strings.HasPrefix(guarded.ServiceName, reflectionServicePrefix) {
		anonymousRequests = rate.NewLimiter(anonymousReflectionsPerSecond, 1)
	}
	for index, method := range description.Streams {
		maxSize := getMaxRequestBytes(guarded.ServiceName, method.StreamName)
		guarded.Streams[index].Handler = func(service any, stream grpc.ServerStream) error {
			g.recognizeConnection(stream.Context())
			isAnonymous, err := g.admitCall(stream.Context(), guarded.ServiceName, maxAnonymousUnreadBytes)
			if err != nil {
				return err
			}
			if stream = (&limitedStream{stream, codec.Limited{MaxSize: maxSize}}); isAnonymous {
				stream = guardedStream{stream, limitWait(stream.RecvMsg)}
			}
			if anonymousRequests != nil && !g.RecognizeCaller(stream.Context()) {
				stream = guardedStream{stream, limitRate(stream.RecvMsg, anonymousRequests)}
			}
			return method.Handler(service, stream)
		}
	}
	g.Server.RegisterService(&guarded, implementation)
}

// recognizeConnection ends the limits on an anonymous connection if the call has a credential.
func (g Guard) recognizeConnection(ctx context.Context) {
	if ticket := connlimit.FromContext(ctx); ticket.IsAnonymous() && g.RecognizeCaller(ctx) {
		ticket.Recognize()
	}
}

// admitCall returns true if the call may proceed without a credential, and must then be received with limitWait.
func (g Guard) admitCall(ctx context.Context, serviceName string, maxUnreadBytes int) (isAnonymous bool, err error) {
	isRegistryAPI := strings.HasPrefix(serviceName, publicServicePrefix)
	// The other services refuse a caller with other codes than Authenticate, which must not depend on timing.
	maySkipRecognition := !isRegistryAPI || serviceName == tessalyv1.CheckService_ServiceDesc.ServiceName
	switch size, isComplete := grpcserver.GetCompleteRequestSize(ctx); {
	case maySkipRecognition && isComplete && size <= maxUnguardedRequestBytes, g.RecognizeCaller(ctx):
		return false, nil
	case isRegistryAPI:
		err := g.Authenticate(ctx)
		if err == nil {
			connlimit.FromContext(ctx).Recognize()
		}
		return false, err
	default:
		grpcserver.LimitUnreadBytes(ctx, maxUnreadBytes)
		return true, nil
	}
}

// limitedStream has no charge, because a stream holds one message at a time.
type limitedStream struct {
	grpc.ServerStream
	limited codec.Limited
}

func (s *limitedStream) RecvMsg(message any) error {
	return receiveLimited(s.ServerStream.RecvMsg, &s.limited, message)
}

// limitedReceiver decodes the request of a unary call.
type limitedReceiver struct {
	source  receiveFunc
	limited codec.Limited
	// receiveAndRelease stays with a pooled value, so that a unary call allocates no closure.
	receiveAndRelease receiveFunc
}

var limitedReceiverPool sync.Pool

// limitOnlyMessage returns a function that may be called once, and adds the decoded message to charge, which may be nil.
func limitOnlyMessage(source receiveFunc, maxSize int, charge *connlimit.Charge, admit func(proto.Message, []byte) error) receiveFunc {
	r, isPooled := limitedReceiverPool.Get().(*limitedReceiver)
	if !isPooled {
		created := new(limitedReceiver)
		r, created.receiveAndRelease = created, func(message any) error {
			err := receiveLimited(created.source, &created.limited, message)
			created.source, created.limited = nil, codec.Limited{}
			limitedReceiverPool.Put(created)
			return err
		}
	}
	if r.source, r.limited.MaxSize, r.limited.Admit = source, maxSize, admit; charge != nil {
		r.limited.Charge = charge
	}
	return r.receiveAndRelease
}

// receiveLimited decodes message through limited, which it uses until it returns.
func receiveLimited(receive receiveFunc, limited *codec.Limited, message any) error {
	limited.Message = message.(proto.Message)
	defer func() { limited.Message = nil }()
	if err := receive(limited); err != nil || limited.Err == nil {
		return err
	}
	if status.Code(limited.Err) == codes.ResourceExhausted {
		return limited.Err
	}
	return status.Errorf(codes.InvalidArgument, "decode request: %v", limited.Err)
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

func limitRate(receive receiveFunc, limiter *rate.Limiter) receiveFunc {
	return func(message any) error {
		if err := receive(message); err != nil {
			return err
		}
		// Wait fails at once if the request's turn is after the deadline.
		ctx, cancel := context.WithTimeout(context.Background(), maxRateLimitDelay)
		defer cancel()
		if limiter.Wait(ctx) == nil {
			return nil
		}
		return status.Errorf(codes.ResourceExhausted,
			"callers without a credential have exceeded requests_per_second=%g for this service: present a credential or retry later", float64(limiter.Limit()))
	}
}

type guardedStream struct {
	grpc.ServerStream
	receive receiveFunc
}

func (s guardedStream) RecvMsg(message any) error { return s.receive(message) }
