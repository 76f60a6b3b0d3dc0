package importfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"
)

const (
	// ByteOrderMark is that of UTF-8.
	ByteOrderMark = "\ufeff"
	// invalidByte occurs in no UTF-8 text.
	invalidByte  = 0xff
	codeUnitSize = 2
)

// NewTextReader converts input with a byte order mark to UTF-8 without one. An unpaired surrogate or half a code unit of UTF-16
// becomes a byte that is not UTF-8, so that its record is refused. The usual U+FFFD would pass for a character of the file.
func NewTextReader(input io.Reader) io.Reader { return transform.NewReader(input, new(textDecoder)) }

type textDecoder struct {
	hasStarted bool
	// byteOrder is nil for UTF-8.
	byteOrder binary.ByteOrder
}

// Reset implements transform.Transformer.
func (d *textDecoder) Reset() { *d = textDecoder{} }

// Transform implements transform.Transformer.
func (d *textDecoder) Transform(output, input []byte, atEnd bool) (outputSize, inputSize int, err error) {
	if !d.hasStarted {
		if len(input) < len(ByteOrderMark) && !atEnd {
			return 0, 0, transform.ErrShortSrc
		}
		d.hasStarted = true
		d.byteOrder, inputSize = parseByteOrderMark(input)
	}
	if d.byteOrder == nil {
		outputSize, _, err = transform.Nop.Transform(output, input[inputSize:], atEnd)
		return outputSize, inputSize + outputSize, err
	}
	for inputSize < len(input) {
		if len(input)-inputSize < 2*codeUnitSize && !atEnd {
			return outputSize, inputSize, transform.ErrShortSrc
		} else if len(output)-outputSize < utf8.UTFMax {
			return outputSize, inputSize, transform.ErrShortDst
		}
		decoded, size := d.appendCharacter(output[:outputSize], input[inputSize:])
		outputSize, inputSize = len(decoded), inputSize+size
	}
	return outputSize, inputSize, nil
}

func parseByteOrderMark(input []byte) (utf16Order binary.ByteOrder, size int) {
	switch {
	case bytes.HasPrefix(input, []byte{0xff, 0xfe}):
		return binary.LittleEndian, codeUnitSize
	case bytes.HasPrefix(input, []byte{0xfe, 0xff}):
		return binary.BigEndian, codeUnitSize
	case bytes.HasPrefix(input, []byte(ByteOrderMark)):
		return nil, len(ByteOrderMark)
	default:
		return nil, 0
	}
}

// appendCharacter converts the first character of input.
func (d *textDecoder) appendCharacter(output, input []byte) (extended []byte, inputSize int) {
	if len(input) < codeUnitSize {
		return append(output, invalidByte), len(input)
	}
	first := rune(d.byteOrder.Uint16(input))
	if !utf16.IsSurrogate(first) {
		return utf8.AppendRune(output, first), codeUnitSize
	}
	if len(input) >= 2*codeUnitSize {
		if character := utf16.DecodeRune(first, rune(d.byteOrder.Uint16(input[codeUnitSize:]))); character != utf8.RuneError {
			return utf8.AppendRune(output, character), 2 * codeUnitSize
		}
	}
	return append(output, invalidByte), codeUnitSize
}

// CheckLosslessJSON refuses an object that encoding/json would decode with a loss: it keeps the last of two equal keys, and
// replaces invalid UTF-8 and an escaped unpaired surrogate with U+FFFD.
func CheckLosslessJSON(object []byte) error {
	if !utf8.Valid(object) {
		return errors.New("the line is not UTF-8 or has an unpaired surrogate; use document_base64 for binary documents")
	}
	if err := protojson.Unmarshal(object, new(structpb.Struct)); err != nil {
		return fmt.Errorf("expected an object without a repeated key or an unpaired surrogate: %w", err)
	}
	return nil
}
