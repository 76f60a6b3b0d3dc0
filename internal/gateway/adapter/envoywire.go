package adapter

import (
	"cmp"
	"strings"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	"google.golang.org/protobuf/encoding/protowire"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
)

// Envoy's messages have only reflective codecs, and a check needs a few values from a request that has dozens.
// So the request and the approval are handled in wire format. These are their field numbers.
const (
	attributesField, attributesRequestField       protowire.Number = 1, 4
	contextExtensionsField                        protowire.Number = 10
	requestHTTPField                              protowire.Number = 2
	headersField, headerMapField, headerListField protowire.Number = 3, 13, 1
	keyField, valueField, rawValueField           protowire.Number = 1, 2, 3
	statusField, okResponseField                  protowire.Number = 1, 3
	addedHeadersField, removedHeadersField        protowire.Number = 2, 5
	optionHeaderField, optionAppendActionField    protowire.Number = 1, 3
)

// envoyIdentityHeaders is identityHeaders in lower case.
var envoyIdentityHeaders = strings.Fields(strings.ToLower(strings.Join(identityHeaders[:], " ")))

// wireMessage is an encoded protobuf message. Malformed input ends it.
type wireMessage []byte

// cutField returns the encoded value of the first field with that number and type, and the fields after it.
// The value is nil if there is none.
func (m wireMessage) cutField(number protowire.Number, wireType protowire.Type) (value []byte, remainder wireMessage) {
	for len(m) > 0 {
		fieldNumber, fieldType, size := protowire.ConsumeField(m)
		if size < 0 {
			break
		}
		if fieldNumber == number && fieldType == wireType {
			_, _, tagSize := protowire.ConsumeTag(m)
			return m[tagSize:size], m[size:]
		}
		m = m[size:]
	}
	return nil, nil
}

// cutBytes is cutField for a nested message or a string.
func (m wireMessage) cutBytes(number protowire.Number) (content, remainder wireMessage) {
	value, remainder := m.cutField(number, protowire.BytesType)
	content, _ = protowire.ConsumeBytes(value)
	return content, remainder
}

func (m wireMessage) getBytes(number protowire.Number) wireMessage {
	content, _ := m.cutBytes(number)
	return content
}

// parseEnvoyRequest converts an envoy.service.auth.v3.CheckRequest. Its time is no send time: Envoy reads it at the
// first byte, after which the end user can delay the token at will. The result shares the memory of encoded.
func parseEnvoyRequest(encoded wireMessage) (*tessalyv1.CheckRequest, error) {
	attributes := encoded.getBytes(attributesField)
	authorization, err := findAuthorization(attributes.getBytes(attributesRequestField).getBytes(requestHTTPField))
	converted := &tessalyv1.CheckRequest{Token: token.ParseBearer(authorization)}
	return converted, cmp.Or(err, readContextExtensions(attributes, converted))
}

// readContextExtensions sets the requirement of request from the settings of Envoy's route.
func readContextExtensions(attributes wireMessage, request *tessalyv1.CheckRequest) error {
	for entry, remainder := attributes.cutBytes(contextExtensionsField); entry != nil; entry, remainder = remainder.cutBytes(contextExtensionsField) {
		switch key, value := shareAsString(entry.getBytes(keyField)), shareAsString(entry.getBytes(valueField)); {
		case key == scopeParameter && value != "" && request.GetScope() == "":
			request.Scope = value
		case key == audienceParameter && value != "" && request.GetAudience() == "":
			request.Audience = value
		default:
			return newArgumentError("context_extensions has key=%.40q, expected only one non-empty %s and %s", key, scopeParameter, audienceParameter)
		}
	}
	return nil
}

// findAuthorization reads either encoding of the headers, and refuses an alias of an identity header. Repeated values
// are joined with commas, as Envoy joins them in the default encoding, and are then no valid token.
func findAuthorization(http wireMessage) (string, error) {
	parent, listField, textField := http, headersField, valueField
	if headerMap := http.getBytes(headerMapField); headerMap != nil {
		parent, listField, textField = headerMap, headerListField, rawValueField
	}
	values := make([]string, 0, 1)
	for header, remainder := parent.cutBytes(listField); header != nil; header, remainder = remainder.cutBytes(listField) {
		if name := shareAsString(header.getBytes(keyField)); name == "authorization" {
			values = append(values, shareAsString(header.getBytes(textField)))
		} else if err := refuseIdentityAlias(name); err != nil {
			return "", err
		}
	}
	return strings.Join(values, ","), nil
}

// encodeApproval returns an envoy.service.auth.v3.CheckResponse with status OK and the identity headers.
func encodeApproval(checked *tessalyv1.CheckResponse) []byte {
	// These buffers stay on the stack unless an identity is unusually long.
	const typicalSize = 512
	header, option, approval := make([]byte, 0, typicalSize), make([]byte, 0, typicalSize), make([]byte, 0, typicalSize)
	for index, value := range listIdentityValues(checked) {
		// Envoy may drop a mutation with an empty value, which would leave the end user's header in place.
		if value == "" {
			approval = appendBytesField(approval, removedHeadersField, envoyIdentityHeaders[index])
			continue
		}
		header = appendBytesField(appendBytesField(header[:0], keyField, envoyIdentityHeaders[index]), valueField, value)
		option = protowire.AppendTag(appendBytesField(option[:0], optionHeaderField, header), optionAppendActionField, protowire.VarintType)
		option = protowire.AppendVarint(option, uint64(corev3.HeaderValueOption_OVERWRITE_IF_EXISTS_OR_ADD))
		approval = appendBytesField(approval, addedHeadersField, option)
	}
	return appendBytesField(appendBytesField(nil, statusField, ""), okResponseField, approval)
}

func appendBytesField[Content string | []byte](message []byte, number protowire.Number, content Content) []byte {
	return append(protowire.AppendVarint(protowire.AppendTag(message, number, protowire.BytesType), uint64(len(content))), content...)
}
