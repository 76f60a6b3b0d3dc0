package importfile

import (
	"encoding/base64"
	"errors"
	"fmt"
	"unicode/utf8"
)

// DocumentFields is the JSON form of an opaque document: a string if it is UTF-8, otherwise base64.
// It is never embedded as a JSON value, which would not preserve its bytes.
type DocumentFields struct {
	Document       string `json:"document,omitempty"`
	DocumentBase64 string `json:"document_base64,omitempty"`
}

// EncodeDocument sets at most one of the fields.
func EncodeDocument(document []byte) DocumentFields {
	if utf8.Valid(document) {
		return DocumentFields{Document: string(document)}
	}
	return DocumentFields{DocumentBase64: base64.StdEncoding.EncodeToString(document)}
}

// Decode undoes EncodeDocument.
func (d DocumentFields) Decode() ([]byte, error) {
	if d.DocumentBase64 == "" {
		return []byte(d.Document), nil
	}
	if d.Document != "" {
		return nil, errors.New("both document and document_base64 are set, expected at most one")
	}
	document, err := base64.StdEncoding.DecodeString(d.DocumentBase64)
	if err != nil {
		return nil, fmt.Errorf("document_base64: %w", err)
	}
	return document, nil
}
