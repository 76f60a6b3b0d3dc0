package codec

import (
	"google.golang.org/protobuf/encoding/protowire"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/bufferpool"
)

// The numbers of the fields on the way from a WriteStreamRequest to a document.
const (
	callsField, operationField                     = 1, 2
	createAccountField, createAccountDocumentField = 1, 4
	updateAccountField, updateAccountDocumentField = 2, 5
	issueTokenField, issueTokenDocumentField       = 5, 7
	updateTokenField, updateTokenDocumentField     = 7, 4
)

// decodeWriteStreamRequest is UnmarshalVT into an empty message, except that documents get buffers from bufferpool. The gateway
// returns each once it has compressed it. The generated code still decodes every call.
func decodeWriteStreamRequest(data []byte, message *tessalyv1.WriteStreamRequest) error {
	for len(data) > 0 {
		number, encodedCall, rest := cutLengthDelimitedField(data)
		if number != callsField {
			return message.UnmarshalVT(data)
		}
		call := &tessalyv1.WriteCall{Operation: prepareOperation(findField(encodedCall, operationField))}
		if err := call.UnmarshalVT(encodedCall); err != nil {
			return err
		}
		message.Calls, data = append(message.Calls, call), rest
	}
	return nil
}

// prepareOperation returns an operation with an empty buffer for the document of encoded, or nil if that needs none.
func prepareOperation(encoded []byte) *tessalyv1.Operation {
	number, request, _ := cutLengthDelimitedField(encoded)
	if len(request) < bufferpool.MinBytes {
		return nil
	}
	getBuffer := func(documentField protowire.Number) []byte {
		if size := len(findField(request, documentField)); size > 0 {
			return (*bufferpool.Get(size))[:0]
		}
		return nil
	}
	operation := new(tessalyv1.Operation)
	switch number {
	case createAccountField:
		operation.Kind = &tessalyv1.Operation_CreateAccount{CreateAccount: &tessalyv1.CreateAccountRequest{Document: getBuffer(createAccountDocumentField)}}
	case updateAccountField:
		operation.Kind = &tessalyv1.Operation_UpdateAccount{UpdateAccount: &tessalyv1.UpdateAccountRequest{Document: getBuffer(updateAccountDocumentField)}}
	case issueTokenField:
		operation.Kind = &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{Document: getBuffer(issueTokenDocumentField)}}
	case updateTokenField:
		operation.Kind = &tessalyv1.Operation_UpdateToken{UpdateToken: &tessalyv1.UpdateTokenRequest{Document: getBuffer(updateTokenDocumentField)}}
	default:
	}
	return operation
}

// cutLengthDelimitedField returns the first field of data, or a number of zero if that is malformed or of another wire type.
func cutLengthDelimitedField(data []byte) (number protowire.Number, content, rest []byte) {
	number, wireType, tagSize := protowire.ConsumeTag(data)
	if tagSize < 0 || wireType != protowire.BytesType {
		return 0, nil, nil
	}
	content, size := protowire.ConsumeBytes(data[tagSize:])
	if size < 0 {
		return 0, nil, nil
	}
	return number, content, data[tagSize+size:]
}

// findField returns the content of the first length-delimited field with a number, or nil.
func findField(data []byte, expected protowire.Number) []byte {
	for {
		number, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return nil
		} else if number == expected {
			_, content, _ := cutLengthDelimitedField(data)
			return content
		}
		data = data[size:]
	}
}
