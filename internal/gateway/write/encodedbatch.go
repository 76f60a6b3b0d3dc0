package write

import (
	"context"
	"iter"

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

const (
	// maxSampleBytes bounds the operation that is decoded ahead of its batch. Every revocation is smaller.
	maxSampleBytes = 1 << 10
	// A request below minExtrapolatedBytes may be too small to need a turn, so its estimate must not exceed its operations.
	minExtrapolatedBytes = batchlimit.MinCost * batchlimit.BytesPerCost
)

// Encoding is the format of a request.
type Encoding struct {
	// scanElements yields the elements of a repeated field of messages, up to the first malformed one.
	scanElements func(encoded []byte, field protoreflect.FieldDescriptor) iter.Seq[[]byte]
	// findKind returns the first field that an encoded Operation sets, or nil.
	findKind  func(encoded []byte) protoreflect.FieldDescriptor
	unmarshal func(encoded []byte, message proto.Message) error
}

// The encodings of the public API.
var (
	ProtobufEncoding = Encoding{scanElements: scanProtobufElements, findKind: findProtobufKind, unmarshal: proto.Unmarshal}
	JSONEncoding     = Encoding{scanElements: scanJSONElements, findKind: findJSONKind, unmarshal: protojson.Unmarshal}
)

// earlyTurn is the share that a batch has taken before it was decoded.
type earlyTurn struct {
	limiter *batchlimit.Limiter
	share   *batchlimit.Share
}

type earlyTurnKey struct{}

// BeginBatch returns the context for a call that may be a batch or an import, and a function that must precede the decoding of its
// request into message. That waits for the batch's turn, so that an excess of batches costs no decoding. It estimates the cost, and
// admitBatch corrects that. recognizePrincipal names the owner of the turn without waiting.
func (w *Writer) BeginBatch(
	ctx context.Context, encoding Encoding, recognizePrincipal func(context.Context) string,
) (_ context.Context, admit func(message proto.Message, encoded []byte) error) {
	turn := new(earlyTurn)
	return context.WithValue(ctx, earlyTurnKey{}, turn), func(message proto.Message, encoded []byte) (err error) {
		operationCount, isRevocation := w.estimateBatch(encoding, message, encoded)
		cost := batchlimit.ComputeCost(operationCount, len(encoded))
		if operationCount == 0 || cost < batchlimit.MinCost {
			return nil
		}
		turn.limiter = w.admission.batches.selectLimiter(isRevocation, cost)
		turn.share, err = w.waitForBatchTurn(ctx, turn.limiter, recognizePrincipal(ctx), cost)
		connlimit.GetCharge(ctx).ReleaseOnClose(turn.share.Release)
		return err
	}
}

// estimateBatch returns the operations that the shards would evaluate, or zero for any other request.
func (w *Writer) estimateBatch(encoding Encoding, message proto.Message, encoded []byte) (operationCount int, isRevocation bool) {
	scanElements := func(name protoreflect.Name) iter.Seq[[]byte] {
		return encoding.scanElements(encoded, message.ProtoReflect().Descriptor().Fields().ByName(name))
	}
	isExtrapolated := len(encoded) >= minExtrapolatedBytes
	findFirst := func(name protoreflect.Name) (first []byte, length int) {
		for element := range scanElements(name) {
			if length++; length == 1 {
				first = element
			}
			if isExtrapolated {
				break
			}
		}
		if len(first) == 0 {
			return nil, 0
		}
		if isExtrapolated {
			length = len(encoded) / len(first)
		}
		return first, min(length, registry.MaxBatchOperations)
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
		if operationCount = w.countShardOperations(&sample); isExtrapolated {
			operationCount *= length
		} else {
			operationCount += length - 1
		}
		return operationCount, encoding.hasOnlyRevocations(scanElements("operations"))
	default:
		return 0, false
	}
}

// hasOnlyRevocations reads only the kind of each operation. A mixed batch must not take a turn from the batches of revocations.
func (e Encoding) hasOnlyRevocations(operations iter.Seq[[]byte]) bool {
	var previous protoreflect.FieldDescriptor
	for encoded := range operations {
		kind := e.findKind(encoded)
		if kind == nil || kind != previous && !isRevocationKind(kind) {
			return false
		}
		previous = kind
	}
	return true
}

func isRevocationKind(kind protoreflect.FieldDescriptor) bool {
	operation := new(tessalyv1.Operation)
	operation.ProtoReflect().Mutable(kind)
	return registry.IsRevocation(operation)
}

// getOperationKinds returns the fields of the oneof Operation.kind, which are all messages.
func getOperationKinds() protoreflect.FieldDescriptors {
	return (*tessalyv1.Operation)(nil).ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
}

func findProtobufKind(encoded []byte) protoreflect.FieldDescriptor {
	number, _, _ := protowire.ConsumeTag(encoded)
	return getOperationKinds().ByNumber(number)
}

func findJSONKind(encoded []byte) protoreflect.FieldDescriptor {
	input := jx.DecodeBytes(encoded)
	members, err := input.ObjIter()
	for err == nil && members.Next() {
		if input.Next() == jx.Null {
			err = input.Skip()
		} else if kind := getOperationKinds().ByJSONName(string(members.Key())); kind != nil {
			return kind
		} else {
			return getOperationKinds().ByTextName(string(members.Key()))
		}
	}
	return nil
}

func scanProtobufElements(encoded []byte, field protoreflect.FieldDescriptor) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for remaining := encoded; len(remaining) > 0; {
			number, wireType, size := protowire.ConsumeField(remaining)
			if size < 0 {
				return
			}
			if number == field.Number() && wireType == protowire.BytesType {
				_, _, tagSize := protowire.ConsumeTag(remaining)
				if element, _ := protowire.ConsumeBytes(remaining[tagSize:]); !yield(element) {
					return
				}
			}
			remaining = remaining[size:]
		}
	}
}

func scanJSONElements(encoded []byte, field protoreflect.FieldDescriptor) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		input := jx.DecodeBytes(encoded)
		members, err := input.ObjIter()
		for err == nil && members.Next() {
			if string(members.Key()) != field.JSONName() {
				err = input.Skip()
				continue
			}
			elements, err := input.ArrIter()
			for err == nil && elements.Next() {
				if element, err := input.Raw(); err != nil || !yield(element) {
					return
				}
			}
			return
		}
	}
}
