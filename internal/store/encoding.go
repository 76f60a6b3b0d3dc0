package store

import (
	"fmt"
	"slices"
)

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(encoded []byte) error
}

// encodeVersioned returns version followed by the protobuf form of value, reusing the capacity of buffer.
func encodeVersioned(buffer []byte, version byte, value message) []byte {
	size := 1 + value.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	buffer[0] = version
	if _, err := value.MarshalToSizedBufferVT(buffer[1:]); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return buffer
}

// decodeVersioned reverses encodeVersioned. value aliases encoded afterwards.
func decodeVersioned(encoded []byte, version byte, value message) error {
	if len(encoded) == 0 || encoded[0] != version {
		return fmt.Errorf("format_version=%d, expected [%d]", encoded[:min(len(encoded), 1)], version)
	}
	return value.UnmarshalVTUnsafe(encoded[1:])
}
