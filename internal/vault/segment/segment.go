// Package segment encodes the vault's immutable data files.
//
// A segment is a sequence of blocks of BlockSize bytes. The first holds the version, a length and a
// vaultpb.SegmentHeader. Each later one is an AES-256-GCM message under the segment's own key, with its
// block index as the nonce, so any byte range can be read and authenticated alone. The plaintext of those
// blocks is a sequence of frames, each starting at a block boundary:
//
//	frame = body_length:uint32 receipt_time:int64 item*
//	item  = length:uint32 bytes
//
// Integers are big-endian. Offsets count plaintext bytes.
package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// BlockSize is the unit of encryption and of reading.
	BlockSize = 512
	// MaxFrameSize bounds the plaintext of one frame.
	MaxFrameSize = 128 << 20

	formatVersion   = 1
	keySize         = 32
	nonceSize       = 12
	payloadSize     = BlockSize - 16
	headerPrefix    = 3
	frameHeaderSize = 12
	itemHeaderSize  = 4
)

// ErrCorrupt is wrapped by every error that proves stored bytes wrong, as opposed to unavailable.
var ErrCorrupt = errors.New("corrupt data")

// Frame is a group of items that were written together.
type Frame struct {
	Offset uint32
	// EndOffset is the offset of the next frame.
	EndOffset uint32
	// ReceiptTime is the vault's clock when it wrote the frame, in Unix nanoseconds.
	ReceiptTime int64
	Items       []Item
}

// Item is an encoded entry or row.
type Item struct {
	Offset uint32
	Data   []byte
}

// ParseHeader decodes a segment's first block. The result is authenticated only by NewReader.
func ParseHeader(block []byte) (*vaultpb.SegmentHeader, error) {
	if len(block) < BlockSize || block[0] != formatVersion {
		return nil, fmt.Errorf("%w: segment header: length=%d version=%v, expected version %d", ErrCorrupt, len(block), block[:min(len(block), 1)], formatVersion)
	}
	header, end := new(vaultpb.SegmentHeader), headerPrefix+int(binary.BigEndian.Uint16(block[1:]))
	if end > BlockSize || header.UnmarshalVT(block[headerPrefix:end]) != nil {
		return nil, fmt.Errorf("%w: segment header: end=%d does not delimit a header", ErrCorrupt, end)
	}
	return header, nil
}

// encodeKeyContext returns the associated data that binds a wrapped key to its header.
func encodeKeyContext(header *vaultpb.SegmentHeader) []byte {
	after := header.GetAfter()
	return fmt.Appendf(nil, "tessaly segment %d %d %d %d %d %x",
		formatVersion, header.GetId(), header.GetShard(), after.GetSequence(), after.GetCommitTime(), after.GetHash())
}

func newBlockCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, fmt.Errorf("create segment cipher: %w", err)
	}
	return cipher.NewGCM(block)
}

func countBlocks(plaintextSize int) int { return (plaintextSize + payloadSize - 1) / payloadSize }

// ComputeItemOffset returns the offset of a frame's first item, if each earlier frame has one item of itemSize bytes.
func ComputeItemOffset(frameIndex uint32, itemSize int) uint32 {
	return frameIndex*uint32(countBlocks(frameHeaderSize+itemHeaderSize+itemSize)*payloadSize) + frameHeaderSize + itemHeaderSize
}
