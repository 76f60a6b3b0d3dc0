// Package callstreamtest lets a mock gateway answer streamed writes with its unary interceptor.
package callstreamtest

import (
	"sync"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
)

// Registry passes each write of a stream to Intercept, as the request of its unary call.
type Registry struct {
	tessalyv1.UnimplementedRegistryServiceServer
	Intercept grpc.UnaryServerInterceptor
}

// WriteStream implements tessalyv1.RegistryServiceServer.
func (r Registry) WriteStream(stream tessalyv1.RegistryService_WriteStreamServer) error {
	var sendMutex sync.Mutex
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, call := range message.Calls {
			operation := call.Operation.ProtoReflect()
			request := operation.Get(operation.WhichOneof(operation.Descriptor().Oneofs().Get(0))).Message().Interface()
			calls.Go(func() {
				response, err := r.Intercept(stream.Context(), request, nil, nil)
				reply := &tessalyv1.WriteReply{CallId: call.CallId, Result: &tessalyv1.WriteResult{Error: apierror.ToProto(err)}}
				if err == nil {
					reply.Result, _ = response.(*tessalyv1.WriteResult)
				}
				sendMutex.Lock()
				defer sendMutex.Unlock()
				_ = stream.Send(&tessalyv1.WriteStreamResponse{Replies: []*tessalyv1.WriteReply{reply}}) // Recv reports a failure.
			})
		}
	}
}
