package codec

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxDecodingOverheadBytes bounds the memory of a Limited message beyond its encoded size. The largest
	// valid batch needs about 28 MB.
	maxDecodingOverheadBytes = 32 << 20
	// maxUnchargedOverheadBytes spares a message of up to 512 bytes the computation.
	maxUnchargedOverheadBytes = 64 << 10
	// The approximate memory of a decoded nested message, and of a string or byte slice, without contents.
	messageOverheadBytes = 256
	stringOverheadBytes  = 24
	// minFieldBytes is the encoded size of an empty nested message.
	minFieldBytes = 2
)

// Limited is a target of DecodeMessage for untrusted input, where two bytes can decode to a large struct.
// A refusal is stored in Err, because gRPC would report a codec's error as INTERNAL.
type Limited struct {
	Message proto.Message
	// MaxSize bounds the encoded message, in bytes. A larger one is not decoded.
	MaxSize int
	// Charge, if not nil, is asked for the memory that the decoded message takes beyond its encoded size.
	Charge interface{ Add(byteCount int) error }
	// Admit, if not nil, may delay or refuse the decoding. It must not retain encoded.
	Admit func(message proto.Message, encoded []byte) error
	Err   error
}

func (l *Limited) decode(data []byte) error {
	if size := len(data); size > l.MaxSize {
		return fmt.Errorf("%s: size=%d bytes, expected at most %d", l.Message.ProtoReflect().Descriptor().Name(), size, l.MaxSize)
	}
	if l.Admit != nil {
		if err := l.Admit(l.Message, data); err != nil {
			return err
		}
	}
	if bound := len(data) / minFieldBytes * messageOverheadBytes; bound > maxDecodingOverheadBytes || l.Charge != nil && bound > maxUnchargedOverheadBytes {
		overheadBytes, err := computeOverhead(l.Message.ProtoReflect().Descriptor(), data)
		if err == nil && l.Charge != nil {
			err = l.Charge.Add(overheadBytes)
		}
		if err != nil {
			return err
		}
	}
	if err := DecodeMessage(data, l.Message); err != nil {
		return err
	}
	return checkExpectedRevisions(l.Message, data)
}

// computeOverhead fails if data is malformed or would exceed maxDecodingOverheadBytes. It decodes nothing.
func computeOverhead(root protoreflect.MessageDescriptor, data []byte) (int, error) {
	type remainder struct {
		descriptor protoreflect.MessageDescriptor
		data       []byte
	}
	overheadBytes := 0
	for stack := []remainder{{root, data}}; len(stack) > 0; {
		top := &stack[len(stack)-1]
		if len(top.data) == 0 {
			stack = stack[:len(stack)-1]
			continue
		}
		number, wireType, size := protowire.ConsumeField(top.data)
		if size < 0 {
			return 0, protowire.ParseError(size)
		}
		field, encoded := top.descriptor.Fields().ByNumber(number), top.data[:size]
		top.data = top.data[size:]
		switch {
		case field == nil || wireType != protowire.BytesType:
		case field.Message() == nil:
			overheadBytes += stringOverheadBytes
		default:
			_, _, tagSize := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			overheadBytes, stack = overheadBytes+messageOverheadBytes, append(stack, remainder{field.Message(), nested})
		}
		if overheadBytes > maxDecodingOverheadBytes {
			return 0, fmt.Errorf("%s has too many fields: they need more than %d bytes of memory", root.Name(), maxDecodingOverheadBytes)
		}
	}
	return overheadBytes, nil
}
