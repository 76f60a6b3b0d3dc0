package adapter

import (
	"errors"
	"io"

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

// addString adds syntax as it is, and then value as a JSON string.
func addString(document *jx.Writer, syntax, value string) {
	document.RawStr(syntax)
	document.Str(value)
}

// addPrefixedString adds the JSON string of prefix, which must need no escape, followed by value.
func addPrefixedString(document *jx.Writer, prefix, value string) {
	document.RawStr(`"`)
	document.RawStr(prefix)
	addEscapedText(document, value)
	document.RawStr(`"`)
}

// addEscapedText adds value as part of a JSON string, without quotation marks.
func addEscapedText(document *jx.Writer, value string) {
	start := len(document.Buf)
	document.Str(value)
	document.Buf = append(document.Buf[:start], document.Buf[start+1:len(document.Buf)-1]...)
}

// addUID adds syntax as it is, and then uid as a JSON string.
func addUID(document *jx.Writer, syntax string, uid uint64) {
	document.RawStr(syntax)
	document.Buf = append(appendUID(append(document.Buf, '"'), uid), '"')
}

// addStrings adds syntax as it is, and then an array that has prefix before each of the values.
func addStrings(document *jx.Writer, syntax, prefix string, values []string) {
	document.RawStr(syntax)
	document.ArrStart()
	for index, value := range values {
		if index > 0 {
			document.Comma()
		}
		addPrefixedString(document, prefix, value)
	}
	document.ArrEnd()
}
