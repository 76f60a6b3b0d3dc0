package adapter

import (
	"errors"
	"io"
	"net/http"

	"github.com/go-faster/jx"
)

// The JSON of checks is read and written with package jx, because reflection would be most of their cost.

var errTrailingInput = errors.New("more input follows the object")

// decodeObject calls decodeField for each member of the one object in body. decodeField must consume the value.
func decodeObject(body []byte, decodeField func(input *jx.Decoder, key []byte) error) error {
	input := jx.GetDecoder()
	defer jx.PutDecoder(input)
	input.ResetBytes(body)
	if err := input.ObjBytes(decodeField); err != nil {
		return err
	}
	if input.Next() != jx.Invalid || !errors.Is(input.Skip(), io.EOF) {
		return errTrailingInput
	}
	return nil
}

// decodeString returns a string that may share the body's memory.
func decodeString(input *jx.Decoder) (string, error) {
	text, err := input.StrBytes()
	return shareAsString(text), err
}

// writeDocument sends what encode produces, with status 200.
func writeDocument(response http.ResponseWriter, encode func(*jx.Writer)) {
	document := jx.GetWriter()
	defer jx.PutWriter(document)
	encode(document)
	writeEncodedJSON(response, http.StatusOK, document.Buf)
}

// addString adds syntax as it is, and then value as a JSON string.
func addString(document *jx.Writer, syntax, value string) {
	document.RawStr(syntax)
	document.Str(value)
}

// addStrings adds syntax as it is, and then an array that has prefix before each of the values.
func addStrings(document *jx.Writer, syntax, prefix string, values []string) {
	document.RawStr(syntax)
	document.ArrStart()
	for index, value := range values {
		if index > 0 {
			document.Comma()
		}
		document.Str(prefix + value)
	}
	document.ArrEnd()
}
