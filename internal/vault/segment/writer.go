package segment

import (
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/tink-crypto/tink-go/v2/tink"

	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// frameBuffers is shared by all writers, so that an idle shard holds no buffer.
var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Writer appends frames to a new segment. There is no way to reopen a segment for writing, because a block
// written twice would reuse a nonce.
type Writer struct {
	output    io.Writer
	cipher    cipher.AEAD
	endOffset uint32
	err       error
}

// NewWriter generates a data key, sets header.WrappedKey and writes the header block.
func NewWriter(output io.Writer, keys tink.AEAD, header *vaultpb.SegmentHeader) (*Writer, error) {
	key := make([]byte, keySize)
	_, _ = rand.Read(key) // Never fails.
	blockCipher, err := newBlockCipher(key)
	if err != nil {
		return nil, err
	}
	if header.WrappedKey, err = keys.Encrypt(key, encodeKeyContext(header)); err != nil {
		return nil, fmt.Errorf("wrap segment key: %w", err)
	}
	block, size := make([]byte, BlockSize), header.SizeVT()
	if size > BlockSize-headerPrefix {
		return nil, fmt.Errorf("write segment header: size=%d, maximum %d", size, BlockSize-headerPrefix)
	}
	block[0] = formatVersion
	binary.BigEndian.PutUint16(block[1:], uint16(size))
	if _, err = header.MarshalToVT(block[headerPrefix:]); err == nil {
		_, err = output.Write(block)
	}
	if err != nil {
		return nil, fmt.Errorf("write segment header: %w", err)
	}
	return &Writer{output: output, cipher: blockCipher}, nil
}

// AppendFrame writes items with one call to the output. The result aliases items. After an error of the
// output, every call fails.
func (w *Writer) AppendFrame(receiptTime int64, items [][]byte) (Frame, error) {
	size := frameHeaderSize
	for _, item := range items {
		size += itemHeaderSize + len(item)
	}
	blockCount := countBlocks(size)
	if w.err != nil || size > MaxFrameSize || w.endOffset > math.MaxUint32-2*MaxFrameSize {
		return Frame{}, cmp.Or(w.err, fmt.Errorf("append frame: size=%d offset=%d, maximum size %d", size, w.endOffset, MaxFrameSize))
	}
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	if cap(*buffer) < blockCount*(payloadSize+BlockSize) {
		*buffer = make([]byte, blockCount*(payloadSize+BlockSize))
	}
	plaintext, ciphertext := (*buffer)[:0], (*buffer)[blockCount*payloadSize:][:0]

	frame := Frame{Offset: w.endOffset, EndOffset: w.endOffset + uint32(blockCount*payloadSize), ReceiptTime: receiptTime, Items: make([]Item, len(items))}
	plaintext = binary.BigEndian.AppendUint32(plaintext, uint32(size-frameHeaderSize))
	plaintext = binary.BigEndian.AppendUint64(plaintext, uint64(receiptTime))
	for index, item := range items {
		plaintext = binary.BigEndian.AppendUint32(plaintext, uint32(len(item)))
		frame.Items[index] = Item{Offset: frame.Offset + uint32(len(plaintext)), Data: item}
		plaintext = append(plaintext, item...)
	}
	plaintext = plaintext[:blockCount*payloadSize]
	clear(plaintext[size:])

	nonce := make([]byte, nonceSize)
	for index := range blockCount {
		binary.BigEndian.PutUint32(nonce, frame.Offset/payloadSize+uint32(index))
		ciphertext = w.cipher.Seal(ciphertext, nonce, plaintext[index*payloadSize:][:payloadSize], nil)
	}
	if _, err := w.output.Write(ciphertext); err != nil {
		w.err = fmt.Errorf("append frame: offset=%d: %w", frame.Offset, err)
		return Frame{}, w.err
	}
	w.endOffset = frame.EndOffset
	return frame, nil
}
