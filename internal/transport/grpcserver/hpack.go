package grpcserver

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
)

// The constants of RFC 7541.
const (
	staticTableLength  = 61
	maxTableBytes      = 4096
	entryOverheadBytes = 32

	indexedPattern    = 0x80
	indexingPattern   = 0x40
	sizeUpdatePattern = 0x20
	huffmanFlag       = 0x80
)

// field is a decoded header. Its bytes must not be modified.
type field struct{ name, value []byte }

func (f field) size() int { return len(f.name) + len(f.value) + entryOverheadBytes }

var staticTable = buildStaticTable()

func buildStaticTable() (table [staticTableLength]field) {
	for index := range table {
		decoded, err := hpack.NewDecoder(0, nil).DecodeFull([]byte{indexedPattern | byte(index+1)})
		if err != nil {
			panic(err)
		}
		table[index] = field{[]byte(decoded[0].Name), []byte(decoded[0].Value)}
	}
	return table
}

// tableEntry locates a field in hpackDecoder.data. start counts all bytes ever added, modulo 2^32.
type tableEntry struct {
	start                   uint32
	nameLength, valueLength uint16
}

// hpackDecoder decodes header blocks without allocating per field. gRPC clients add every call's grpc-timeout
// to the dynamic table, for which package hpack's decoder maintains two maps of strings per connection.
type hpackDecoder struct {
	// entries and data hold the oldest field first. Eviction advances both slices and overwrites nothing.
	entries []tableEntry
	data    []byte
	// dataStart is the position of data[0].
	dataStart uint32
	maxSize   int
}

// decode passes each field of a complete block to emit, and stops at emit's first error. A field is valid
// only during that call. scratch is temporary memory.
func (d *hpackDecoder) decode(block []byte, scratch *bytes.Buffer, emit func(field) error) error {
	input := hpackInput{remainder: block, scratch: scratch}
	for len(input.remainder) > 0 && input.remainder[0]>>5 == sizeUpdatePattern>>5 {
		size := input.readInteger(5)
		if input.isMalformed || size > maxTableBytes {
			return errCompression
		}
		d.maxSize = size
		d.evict()
	}
	for len(input.remainder) > 0 {
		decoded := d.readField(&input)
		if input.isMalformed {
			return errCompression
		}
		if err := emit(decoded); err != nil {
			return err
		}
	}
	return nil
}

func (d *hpackDecoder) readField(input *hpackInput) field {
	switch first := input.remainder[0]; {
	case first&indexedPattern != 0:
		return d.getField(input.readInteger(7), input)
	case first&indexingPattern != 0:
		decoded := d.readLiteral(input.readInteger(6), input)
		d.addField(decoded)
		return decoded
	case first&sizeUpdatePattern != 0:
		input.isMalformed = true // A size update may only start a block.
		return field{}
	default:
		return d.readLiteral(input.readInteger(4), input)
	}
}

func (d *hpackDecoder) readLiteral(nameIndex int, input *hpackInput) (decoded field) {
	input.scratch.Reset()
	if nameIndex == 0 {
		decoded.name = input.readString()
	} else {
		decoded.name = d.getField(nameIndex, input).name
	}
	decoded.value = input.readString()
	return decoded
}

func (d *hpackDecoder) getField(index int, input *hpackInput) field {
	switch {
	case index == 0 || index > staticTableLength+len(d.entries):
		input.isMalformed = true
		return field{}
	case index <= staticTableLength:
		return staticTable[index-1]
	}
	entry := d.entries[len(d.entries)-(index-staticTableLength)]
	data := d.data[entry.start-d.dataStart:]
	return field{data[:entry.nameLength], data[entry.nameLength:][:entry.valueLength]}
}

func (d *hpackDecoder) addField(added field) {
	if added.size() > d.maxSize {
		d.entries, d.data = nil, nil
		return
	}
	d.entries = append(d.entries, tableEntry{d.dataStart + uint32(len(d.data)), uint16(len(added.name)), uint16(len(added.value))})
	d.data = append(append(d.data, added.name...), added.value...)
	d.evict()
}

func (d *hpackDecoder) evict() {
	for len(d.data)+len(d.entries)*entryOverheadBytes > d.maxSize {
		length := d.entries[0].nameLength + d.entries[0].valueLength
		d.entries, d.data, d.dataStart = d.entries[1:], d.data[length:], d.dataStart+uint32(length)
	}
}

// hpackInput is the unread part of a block. After malformed input its methods return zero values.
type hpackInput struct {
	remainder   []byte
	scratch     *bytes.Buffer
	isMalformed bool
}

func (i *hpackInput) readInteger(prefixBits int) int {
	const maxInteger = 1 << 30
	if len(i.remainder) == 0 {
		i.isMalformed = true
		return 0
	}
	mask := 1<<prefixBits - 1
	value := int(i.remainder[0]) & mask
	if i.remainder = i.remainder[1:]; value < mask {
		return value
	}
	excess, length := binary.Uvarint(i.remainder)
	if length <= 0 || excess > maxInteger {
		i.isMalformed = true
		return 0
	}
	i.remainder = i.remainder[length:]
	return value + int(excess)
}

func (i *hpackInput) readString() []byte {
	isHuffman := len(i.remainder) > 0 && i.remainder[0]&huffmanFlag != 0
	length := i.readInteger(7)
	if length > len(i.remainder) {
		i.isMalformed = true
		return nil
	}
	encoded := i.remainder[:length]
	if i.remainder = i.remainder[length:]; !isHuffman {
		return encoded
	}
	start := i.scratch.Len()
	if _, err := hpack.HuffmanDecode(i.scratch, encoded); err != nil {
		i.isMalformed = true
	}
	return i.scratch.Bytes()[start:]
}

// appendField encodes a literal that the client does not index, so the server needs no encoder state.
func appendField(block []byte, name, value string) []byte {
	return appendString(appendString(append(block, 0), name), value)
}

func appendString(block []byte, text string) []byte {
	const maxPrefix = huffmanFlag - 1
	if len(text) < maxPrefix {
		return append(append(block, byte(len(text))), text...)
	}
	return append(binary.AppendUvarint(append(block, maxPrefix), uint64(len(text)-maxPrefix)), text...)
}
