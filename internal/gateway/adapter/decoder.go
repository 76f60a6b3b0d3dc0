package adapter

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/go-faster/jx"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/cpushare"
)

// restrictingFields lists the fields that narrow a request, and whose zero value means that they are absent.
// JSON and queries can tell the two apart, so there an explicit zero is refused: it comes from an unset variable
// or an empty intersection, and would select every account, every scope or an unconditional write.
var restrictingFields = []protoreflect.FullName{
	"tessaly.v1.CheckRequest.scope", "tessaly.v1.CheckRequest.audience",
	"tessaly.v1.IssueTokenRequest.scopes", "tessaly.v1.IssueTokenRequest.revocations_per_minute", "tessaly.v1.ImportedToken.scopes",
	"tessaly.v1.IssueTokenRequest.scope_subset", "tessaly.v1.ImportedToken.scope_subset", "tessaly.v1.ExchangeAssertionRequest.scopes",
	"tessaly.v1.KeyRange.prefix", "tessaly.v1.KeyRange.start", "tessaly.v1.KeyRange.end",
	"tessaly.v1.RestoreSpecification.changed_by_principal", "tessaly.v1.SearchTokensRequest.account",
}

func isRestrictingField(field protoreflect.FieldDescriptor) bool {
	return field.Name() == "expected_revision" || field.Name() == "if_revision" || slices.Contains(restrictingFields, field.FullName())
}

func newZeroValueError(name string) error {
	return newArgumentError("%s is zero or empty, which restricts nothing: give it a value or omit it", name)
}

// strictMarshaler refuses the parts of a body that the generated handlers would ignore.
type strictMarshaler struct {
	*runtime.JSONPb
	// A large batch and its results each take several time slices, so many at once would delay checks and Raft's heartbeats.
	largeDecodings, largeEncodings cpushare.Share
}

// minLargeResultCount results take about 2 ms to encode.
const minLargeResultCount = 256

// Marshal encodes a response.
func (m *strictMarshaler) Marshal(response any) ([]byte, error) {
	if batch, isBatch := response.(interface {
		GetResults() []*tessalyv1.WriteResult
	}); isBatch && len(batch.GetResults()) >= minLargeResultCount {
		m.largeEncodings.Acquire()
		defer m.largeEncodings.Release()
	}
	return m.JSONPb.Marshal(response)
}

// NewDecoder expects the meteredBody of a request that has passed recordPathParameters.
func (m *strictMarshaler) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(target any) error {
		encoded, err := io.ReadAll(body)
		if err != nil || len(bytes.TrimSpace(encoded)) == 0 {
			return err
		}
		message := target.(proto.Message)
		if err := body.(*meteredBody).admitDecoding(message, encoded); err != nil {
			return err
		}
		if isBatch(message) && len(encoded) > maxSmallBodyBytes {
			m.largeDecodings.Acquire()
			defer m.largeDecodings.Release()
		}
		if err := protojson.Unmarshal(encoded, message); err != nil {
			return removeQuotedInput(err)
		}
		if err := matchPathParameters(message.ProtoReflect(), body.(*meteredBody).pathParameters); err != nil {
			return err
		}
		return unwrapCallbackError(refuseExplicitZeros(jx.DecodeBytes(encoded), message.ProtoReflect()))
	})
}

// decodingErrorPattern matches the position in an error of protojson, and its description up to the first input that it
// quotes, other than a field's name.
var decodingErrorPattern = regexp.MustCompile(`\((line \d+:\d+)\): (` +
	`(?:unknown field|duplicate field|error parsing) "[A-Za-z_]{1,31}"(?:, oneof [\w.]+ is already set)?|unknown field|duplicate map key|` +
	`invalid value for \w+ field \w+|invalid [\w.]+ value|[\w.]+ value out of range|invalid (?:value|UTF-8|character|escape code)|unexpected (?:token|character)` +
	`)`)

// removeQuotedInput rewrites an error of protojson. Any value of a body may be a secret, and an imported one has no known form.
func removeQuotedInput(err error) error {
	if match := decodingErrorPattern.FindStringSubmatch(err.Error()); match != nil {
		return fmt.Errorf("decode the JSON body: %s: %s", match[1], match[2])
	}
	return errors.New("decode the JSON body: it is incomplete or malformed")
}

func recordPathParameters(next runtime.HandlerFunc) runtime.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request, pathParameters map[string]string) {
		request.Body.(*meteredBody).pathParameters = pathParameters
		next(response, request, pathParameters)
	}
}

// matchPathParameters fails if the body names another record than the path, which would replace it.
func matchPathParameters(message protoreflect.Message, pathParameters map[string]string) error {
	for name, value := range pathParameters {
		if field := message.Descriptor().Fields().ByTextName(name); message.Has(field) && message.Get(field).String() != value {
			return fmt.Errorf("%s has different values in the path and in the body", name)
		}
	}
	return nil
}

// unwrapCallbackError removes the prefix that package jx adds to a visitor's error at each level of nesting.
func unwrapCallbackError(err error) error {
	for err != nil && strings.HasPrefix(err.Error(), "callback: ") {
		err = errors.Unwrap(err)
	}
	return err
}

// refuseExplicitZeros consumes the JSON value that message was decoded from.
func refuseExplicitZeros(input *jx.Decoder, message protoreflect.Message) error {
	if input.Next() != jx.Object {
		return input.Skip()
	}
	fields := message.Descriptor().Fields()
	return input.ObjBytes(func(input *jx.Decoder, key []byte) error {
		field := fields.ByTextName(shareAsString(key))
		if field == nil {
			field = fields.ByJSONName(shareAsString(key))
		}
		switch {
		case field != nil && !message.Has(field) && isRestrictingField(field):
			return newZeroValueError(field.TextName())
		case field == nil || !message.Has(field) || field.Message() == nil || field.IsMap():
			return input.Skip()
		case !field.IsList():
			return refuseExplicitZeros(input, message.Get(field).Message())
		}
		list, index := message.Get(field).List(), -1
		return input.Arr(func(input *jx.Decoder) error {
			index++
			return refuseExplicitZeros(input, list.Get(index).Message())
		})
	})
}
