package placement

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/tessaly/registry/internal/raft/multiraft"
)

// The file of the metadata group's applied state ends with checksumPrefix and a big-endian CRC-32 of what precedes that
// prefix. The two form protobuf field 15, which a release without the checksum skips.
const checksumPrefix = "\x7a\x0ccrc32v1:"

func appendChecksum(message []byte) []byte {
	return binary.BigEndian.AppendUint32(append(slices.Clip(message), checksumPrefix...), crc32.ChecksumIEEE(message))
}

func cutChecksum(data []byte) (message []byte, hasChecksum bool) {
	return bytes.CutSuffix(data[:max(len(data)-crc32.Size, 0)], []byte(checksumPrefix))
}

// decodeAppliedFile requires exactly the bytes that encoding the result gives, with or without the checksum.
func decodeAppliedFile(data []byte) (applied multiraft.AppliedState, err error) {
	if err := applied.UnmarshalBinary(data); err != nil {
		return applied, err
	}
	message, err := applied.MarshalBinary()
	if err == nil && !bytes.Equal(data, message) && !bytes.Equal(data, appendChecksum(message)) {
		err = errors.New("the checksum does not match")
	}
	return applied, err
}
