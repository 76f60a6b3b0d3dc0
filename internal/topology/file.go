package topology

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"github.com/tessaly/registry/internal/base/atomicfile"
)

// The file holds a format version byte, a big-endian CRC-32 of the message, and the message.
const (
	fileFormatVersion = 1
	fileHeaderSize    = 5
)

// readFile returns nil if path does not exist.
func readFile[Content any, Message interface {
	*Content
	UnmarshalVT([]byte) error
}](path string) (Message, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	if len(data) < fileHeaderSize {
		return nil, fmt.Errorf("read topology %s: size=%d, expected at least %d", path, len(data), fileHeaderSize)
	}
	if data[0] != fileFormatVersion {
		return nil, fmt.Errorf("read topology %s: format_version=%d, expected %d", path, data[0], fileFormatVersion)
	}
	message := data[fileHeaderSize:]
	if actual, expected := crc32.ChecksumIEEE(message), binary.BigEndian.Uint32(data[1:]); actual != expected {
		return nil, fmt.Errorf("read topology %s: checksum=%08x, expected %08x", path, actual, expected)
	}
	decoded := Message(new(Content))
	if err := decoded.UnmarshalVT(message); err != nil {
		return nil, fmt.Errorf("read topology %s: %w", path, err)
	}
	return decoded, nil
}

func writeFile(path string, content interface{ MarshalVT() ([]byte, error) }) error {
	message, err := content.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode topology: %w", err)
	}
	data := binary.BigEndian.AppendUint32([]byte{fileFormatVersion}, crc32.ChecksumIEEE(message))
	return atomicfile.Write(path, append(data, message...), 0o600)
}
