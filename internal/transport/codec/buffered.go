package codec

import (
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// maxSpareBytes is what a Buffered may keep beyond twice its message.
const maxSpareBytes = 2 << 10

// Buffered is a target of DecodeMessage that reuses its memory. The strings and lists of a check's request stay valid only until the
// next decoding. Any other message is decoded as usual.
type Buffered struct {
	proto.Message
	encoded []byte
}

// GetEncodedSize returns the size of the last check request.
func (b *Buffered) GetEncodedSize() int { return len(b.encoded) }

func (b *Buffered) decode(data []byte) error {
	switch message := b.Message.(type) {
	case *tessalyv1.CheckRequest:
		b.copyInput(data)
		*message = tessalyv1.CheckRequest{}
		return message.UnmarshalVTUnsafe(b.encoded)
	case *tessalyv1.CheckStreamRequest:
		if b.copyInput(data) {
			*message = tessalyv1.CheckStreamRequest{Tokens: message.Tokens[:0], Scopes: message.Scopes[:0], Audiences: message.Audiences[:0]}
		} else {
			*message = tessalyv1.CheckStreamRequest{}
		}
		return message.UnmarshalVTUnsafe(b.encoded)
	default:
		return DecodeMessage(data, message)
	}
}

// copyInput drops memory that is much larger than data, because a caller is charged only for the size of its message.
func (b *Buffered) copyInput(data []byte) (isReused bool) {
	if isReused = len(data) <= cap(b.encoded) && cap(b.encoded) <= 2*len(data)+maxSpareBytes; !isReused {
		b.encoded = make([]byte, 0, len(data)+len(data)/2)
	}
	b.encoded = append(b.encoded[:0], data...)
	return isReused
}
