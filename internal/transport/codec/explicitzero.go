package codec

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

var errZeroRevision = errors.New("expected_revision is zero, which restricts nothing: give it a value or omit it")

// checkExpectedRevisions refuses an expected_revision of zero that data encodes, and which message, its decoded form, cannot
// tell from an omitted one. It comes from an unset variable, and would make the write unconditional.
func checkExpectedRevisions(message proto.Message, data []byte) error {
	switch message.(type) {
	case *tessalyv1.UpdateAccountRequest, *tessalyv1.DeleteAccountRequest, *tessalyv1.UpdateTokenRequest, *tessalyv1.DeleteTokenRequest,
		*tessalyv1.BatchWriteRequest, *tessalyv1.WriteStreamRequest:
		// The shortest encoding has no zero.
		if len(data) != message.(vtMessage).SizeVT() && hasZeroRevision(message.ProtoReflect().Descriptor(), data) {
			return errZeroRevision
		}
	}
	return nil
}

// hasZeroRevision requires a message type that does not contain itself.
func hasZeroRevision(descriptor protoreflect.MessageDescriptor, data []byte) bool {
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return false
		}
		_, _, tagSize := protowire.ConsumeTag(data)
		field, value := descriptor.Fields().ByNumber(number), data[tagSize:size]
		switch data = data[size:]; {
		case field == nil:
		case wireType == protowire.VarintType && field.Name() == "expected_revision":
			if revision, _ := protowire.ConsumeVarint(value); revision == 0 {
				return true
			}
		case wireType == protowire.BytesType && field.Message() != nil:
			if nested, _ := protowire.ConsumeBytes(value); hasZeroRevision(field.Message(), nested) {
				return true
			}
		}
	}
	return false
}
