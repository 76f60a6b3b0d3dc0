package grpcstream

import (
	"context"
	"github.com/tessaly/registry/internal/x"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

var xLibrary = x.Int("XSTREAM", 0) == 1

type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }
func (rawCodec) Marshal(v any) ([]byte, error) {
	return v.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
}
func (rawCodec) Unmarshal(d []byte, v any) error { *v.(*[]byte) = d; return nil }
func openLibrary(ctx context.Context, o Options) (*Stream, error) {
	s := &Stream{}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	c, err := grpc.NewClient("passthrough:///"+o.Address, grpc.WithTransportCredentials(o.Credentials), grpc.WithStaticStreamWindowSize(4<<20), grpc.WithStaticConnWindowSize(4<<20))
	if err != nil {
		return nil, err
	}
	s.library, err = c.NewStream(metadata.NewOutgoingContext(s.ctx, metadata.New(o.Metadata)), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, o.Method, grpc.ForceCodec(rawCodec{}))
	return s, err
}
