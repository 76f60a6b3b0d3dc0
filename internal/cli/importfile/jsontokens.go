package importfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-faster/jx"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// readJSONTokens starts with the current line.
func readJSONTokens(lines *LineReader, yield func(TokenLine) bool) {
	for hasLine := true; hasLine; hasLine = lines.Scan() {
		if line := bytes.TrimSpace(lines.GetLine()); len(line) > 0 {
			fields, err := decodeJSONFields(line)
			if !yield(buildTokenLine(lines.Number, &fields, err)) {
				return
			}
		}
	}
	if err := lines.GetError(); err != nil {
		yield(TokenLine{Number: lines.Number + 1, Err: err})
	}
}

func decodeJSONFields(line []byte) (fields tokenFields, err error) {
	if !jx.Valid(line) || line[0] != '{' {
		return fields, errors.New("expected one complete JSON object per line")
	}
	var isPresent [tokenFieldCount]bool
	// unrevokedErr concerns a field that a revocation does not read. No error ends the decoding, so that a bad record is known to be revoked.
	var recordErr, unrevokedErr error
	err = jx.DecodeBytes(line).ObjBytes(func(decoder *jx.Decoder, key []byte) error {
		index := slices.Index(tokenFieldNames[:], string(key))
		if index < 0 {
			recordErr = cmp.Or(recordErr, newUnknownFieldError("key", string(key)))
			return decoder.Skip()
		} else if isPresent[index] {
			recordErr = cmp.Or(recordErr, fmt.Errorf("key %q is repeated", key))
			return decoder.Skip()
		}
		var fieldErr error
		isPresent[index] = true
		if fields[index], fieldErr = decodeJSONField(decoder, index); isRevocationField(index) {
			recordErr = cmp.Or(recordErr, fieldErr)
		} else {
			unrevokedErr = cmp.Or(unrevokedErr, fieldErr)
		}
		return nil
	})
	if fields.isRevoked() {
		unrevokedErr = nil
	}
	return fields, cmp.Or(recordErr, unrevokedErr, err)
}

var errDocumentEncoding = errors.New("document is not UTF-8 or has an unpaired surrogate; use document_base64 for binary documents")

// decodeDocumentString uses protojson, because jx replaces an unpaired surrogate with U+FFFD.
func decodeDocumentString(decoder *jx.Decoder) (string, error) {
	text, err := decoder.Raw()
	var document wrapperspb.StringValue
	if err == nil && protojson.Unmarshal(text, &document) != nil {
		err = errDocumentEncoding
	}
	return document.GetValue(), err
}

func decodeJSONField(decoder *jx.Decoder, index int) (string, error) {
	switch valueType := decoder.Next(); {
	case valueType == jx.Null:
		return "", decoder.Null()
	case valueType == jx.String && index == fieldDocument:
		return decodeDocumentString(decoder)
	case valueType == jx.String:
		return decoder.Str()
	case valueType == jx.Array && (index == fieldScopes || index == fieldAudiences), (valueType == jx.Bool || valueType == jx.Number) && index == fieldRevoked,
		(valueType == jx.Array || valueType == jx.Object) && index == fieldDocument:
		text, err := decoder.Raw()
		return strings.TrimSpace(string(text)), err
	default:
		return "", cmp.Or(decoder.Skip(), fmt.Errorf("%s is a JSON %s, expected a string", tokenFieldNames[index], valueType))
	}
}
