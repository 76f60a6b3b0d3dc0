// Package codec is a gRPC codec that uses the generated vtprotobuf methods instead of reflection.
// Importing it registers nothing: pass Codec to grpc.ForceCodecV2 or grpc.ForceServerCodecV2.
package codec

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/bufferpool"
)

// Codec implements encoding.CodecV2 with the standard protobuf wire format. Messages without
// vtprotobuf methods, such as those of the health and reflection services, go through package proto.
// A decoded message never refers to gRPC's pooled buffers. Strings are not validated as UTF-8.
type Codec struct{}

// pool replaces gRPC's default one, which has no size between 32 KiB and 1 MiB, and zeroes a buffer's whole capacity on each use.
var pool mem.BufferPool = sharedPool{}

type sharedPool struct{}

func (sharedPool) Get(length int) *[]byte { return bufferpool.Get(length) }

func (sharedPool) Put(buffer *[]byte) { bufferpool.Put(buffer) }

type vtMessage interface {
	Reset()
	SizeVT() int
	MarshalToSizedBufferVT(data []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Name returns the content subtype of standard gRPC.
func (Codec) Name() string { return "proto" }

// Marshal encodes value.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case vtMessage:
		return marshalVT(message)
	case proto.Message:
		data, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("marshal: type=%T, expected a protobuf message", value)
	}
}

func marshalVT(message vtMessage) (mem.BufferSlice, error) {
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		data := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	data := pool.Get(size)
	if _, err := message.MarshalToSizedBufferVT(*data); err != nil {
		pool.Put(data)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(data, pool)}, nil
}

// Unmarshal resets value and decodes data into it.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	buffer := data.MaterializeToBuffer(pool)
	defer buffer.Free()
	return DecodeMessage(buffer.ReadOnlyData(), value)
}

// AppendMessage appends the encoding of value to data.
func AppendMessage(data []byte, value any) ([]byte, error) {
	switch message := value.(type) {
	case vtMessage:
		start, size := len(data), message.SizeVT()
		data = slices.Grow(data, size)[:start+size]
		_, err := message.MarshalToSizedBufferVT(data[start:])
		return data, err
	case proto.Message:
		return proto.MarshalOptions{}.MarshalAppend(data, message)
	default:
		return nil, fmt.Errorf("marshal: type=%T, expected a protobuf message", value)
	}
}

// DecodeMessage resets value and decodes data into it. The result does not refer to data.
func DecodeMessage(data []byte, value any) error {
	switch message := value.(type) {
	case *Limited:
		message.Err = message.decode(data)
		return nil
	case *Buffered:
		return message.decode(data)
	// The strings of a check share one copy of the message, so that a scope or a further token costs no allocation.
	case *tessalyv1.CheckRequest:
		message.Reset()
		return message.UnmarshalVTUnsafe(bytes.Clone(data))
	case *tessalyv1.CheckStreamRequest:
		*message = tessalyv1.CheckStreamRequest{Tokens: message.Tokens[:0], Scopes: message.Scopes[:0], Audiences: message.Audiences[:0]}
		return message.UnmarshalVTUnsafe(bytes.Clone(data))
	case *tessalyv1.WriteStreamRequest:
		message.Reset()
		return decodeWriteStreamRequest(data, message)
	case vtMessage:
		message.Reset()
		return message.UnmarshalVT(data)
	case proto.Message:
		return proto.Unmarshal(data, message)
	default:
		return fmt.Errorf("unmarshal: type=%T, expected a protobuf message", value)
	}
}
