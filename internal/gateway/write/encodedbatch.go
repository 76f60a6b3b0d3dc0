package write

import (
	"context"

	"github.com/go-faster/jx"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/batchlimit"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/registry"
)

// maxSampleBytes bounds the operation that is decoded ahead of its batch. Every revocation is smaller.
const maxSampleBytes = 1 << 10

// Encoding is the format of a request.
type Encoding struct {
	// findFirst returns the first element of a repeated field of messages, or nil if that is absent or malformed.
	findFirst func(encoded []byte, field protoreflect.FieldDescriptor) []byte
	unmarshal func(encoded []byte, message proto.Message) error
}

// The encodings of the public API.
var (
	ProtobufEncoding = Encoding{findFirst: findFirstProtobufElement, unmarshal: proto.Unmarshal}
	JSONEncoding     = Encoding{findFirst: findFirstJSONElement, unmarshal: protojson.Unmarshal}
)

// earlyTurn is the share that a batch has taken before it was decoded.
type earlyTurn struct {
	limiter *batchlimit.Limiter
	share   *batchlimit.Share
}

type earlyTurnKey struct{}

// BeginBatch returns the context for a call that may be a batch or an import, and a function that must precede the decoding of its
// request into message. That waits for the batch's turn, so that an excess of batches costs no decoding. It takes the first operation
// to be typical, and admitBatch corrects that.
func (w *Writer) BeginBatch(ctx context.Context, encoding Encoding) (_ context.Context, admit func(message proto.Message, encoded []byte) error) {
	turn := new(earlyTurn)
	return context.WithValue(ctx, earlyTurnKey{}, turn), func(message proto.Message, encoded []byte) (err error) {
		operationCount, isRevocation := w.estimateBatch(encoding, message, encoded)
		if operationCount == 0 {
			return nil
		}
		turn.limiter = w.admission.batches.selectLimiter(isRevocation)
		turn.share, err = w.waitForBatchTurn(ctx, turn.limiter, connlimit.FromContext(ctx).GetPrincipal(), batchlimit.ComputeCost(operationCount, len(encoded)))
		connlimit.GetCharge(ctx).ReleaseOnClose(turn.share.Release)
		return err
	}
}

// estimateBatch returns the operations that the shards would evaluate, or zero for any other request.
func (w *Writer) estimateBatch(encoding Encoding, message proto.Message, encoded []byte) (operationCount int, isRevocation bool) {
	findFirst := func(name protoreflect.Name) (first []byte, length int) {
		if first = encoding.findFirst(encoded, message.ProtoReflect().Descriptor().Fields().ByName(name)); len(first) == 0 {
			return nil, 0
		}
		return first, min(len(encoded)/len(first), registry.MaxBatchOperations)
	}
	switch message.(type) {
	case *tessalyv1.ImportTokensRequest:
		_, length := findFirst("tokens")
		return length * batchlimit.ImportStepCount, false
	case *tessalyv1.BatchWriteRequest:
		first, length := findFirst("operations")
		if length <= 1 {
			return 0, false
		}
		var sample tessalyv1.Operation
		if len(first) <= maxSampleBytes {
			_ = encoding.unmarshal(first, &sample) // The decoding of the batch reports the error.
		}
		return length * w.countShardOperations(&sample), registry.IsRevocation(&sample)
	default:
		return 0, false
	}
}

func findFirstProtobufElement(encoded []byte, field protoreflect.FieldDescriptor) []byte {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		if number == field.Number() && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			element, _ := protowire.ConsumeBytes(encoded[tagSize:])
			return element
		}
		encoded = encoded[size:]
	}
	return nil
}

func findFirstJSONElement(encoded []byte, field protoreflect.FieldDescriptor) []byte {
	input := jx.DecodeBytes(encoded)
	members, err := input.ObjIter()
	for err == nil && members.Next() {
		if string(members.Key()) != field.JSONName() {
			err = input.Skip()
		} else if elements, err := input.ArrIter(); err == nil && elements.Next() {
			element, _ := input.Raw() // It is empty after an error.
			return element
		} else {
			break
		}
	}
	return nil
}
