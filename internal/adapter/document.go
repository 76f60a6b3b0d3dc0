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

// writeDocument sends what encode produces, with status 200.
func writeDocument(response http.ResponseWriter, encode func(*jx.Encoder)) {
	document := jx.GetEncoder()
	defer jx.PutEncoder(document)
	encode(document)
	writeEncodedJSON(response, http.StatusOK, document.Bytes())
}

func addString(document *jx.Encoder, key, value string) {
	document.FieldStart(key)
	document.Str(value)
}

// addStrings adds an array, and puts prefix before each of its values.
func addStrings(document *jx.Encoder, key, prefix string, values []string) {
	document.FieldStart(key)
	document.ArrStart()
	for _, value := range values {
		document.Str(prefix + value)
	}
	document.ArrEnd()
}
