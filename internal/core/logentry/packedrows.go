package logentry

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// packedRowsVersion is the first byte of packed rows. Each row that follows is the length of the prefix that its key
// shares with the previous one, the rest of the key, and the value. Each of the three starts with a varint.
const packedRowsVersion = 1

// RowPacker encodes rows in key order without repeating an account's name for each of its tokens.
type RowPacker struct{ previousKey []byte }

// AppendRow appends a row to packed, which is empty or the result of the previous call.
func (p *RowPacker) AppendRow(packed, key, value []byte) []byte {
	if len(packed) == 0 {
		packed, p.previousKey = append(packed, packedRowsVersion), p.previousKey[:0]
	}
	shared := countSharedBytes(p.previousKey, key)
	p.previousKey = append(p.previousKey[:shared], key[shared:]...)
	return protowire.AppendBytes(protowire.AppendBytes(protowire.AppendVarint(packed, uint64(shared)), key[shared:]), value)
}

func countSharedBytes(first, second []byte) (count int) {
	length := min(len(first), len(second))
	for count+8 <= length && binary.LittleEndian.Uint64(first[count:]) == binary.LittleEndian.Uint64(second[count:]) {
		count += 8
	}
	for count < length && first[count] == second[count] {
		count++
	}
	return count
}

// UnpackRows calls visit for each row until it fails. A key is valid during that call, and a value aliases packed.
func UnpackRows(packed []byte, visit func(key, value []byte) error) error {
	if len(packed) == 0 {
		return nil
	}
	if packed[0] != packedRowsVersion {
		return fmt.Errorf("unpack rows: version=%d, expected %d", packed[0], packedRowsVersion)
	}
	var key []byte
	for rest := packed[1:]; len(rest) > 0; {
		// A size is negative after an error.
		shared, sharedSize := protowire.ConsumeVarint(rest)
		suffix, suffixSize := protowire.ConsumeBytes(rest[max(sharedSize, 0):])
		value, valueSize := protowire.ConsumeBytes(rest[max(sharedSize, 0)+max(suffixSize, 0):])
		if min(sharedSize, suffixSize, valueSize) < 0 || shared > uint64(len(key)) {
			return fmt.Errorf("unpack rows: the row at offset=%d of length=%d is malformed", len(packed)-len(rest), len(packed))
		}
		key, rest = append(key[:shared], suffix...), rest[sharedSize+suffixSize+valueSize:]
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}
