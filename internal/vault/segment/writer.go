package segment

import (
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/tink-crypto/tink-go/v2/tink"

	"github.com/tessaly/registry/internal/base/memory"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// chunkBlockCount is the number of blocks in one write. A chunk fits in a core's cache, unlike a whole frame.
	chunkBlockCount = 512
	chunkSize       = chunkBlockCount * BlockSize
)

// chunkBuffer holds the part of a frame that has not been written yet. It is empty between frames.
type chunkBuffer struct {
	// ciphertext lies within a huge page and starts at a page boundary, for direct writes.
	ciphertext *[chunkSize]byte
	plaintext  *[chunkBlockCount * payloadSize]byte
	nonce      [nonceSize]byte
	size       int
}

// chunkBuffers is shared by all writers, so that an idle shard holds no buffer.
var chunkBuffers sync.Pool

// takeChunkBuffer refills an empty pool with the buffers of one huge page.
func takeChunkBuffer() *chunkBuffer {
	chunk, _ := chunkBuffers.Get().(*chunkBuffer)
	if chunk != nil {
		return chunk
	}
	for region := range slices.Chunk(memory.AllocateHugePages(1), 2*chunkSize) {
		if chunk != nil {
			chunkBuffers.Put(chunk)
		}
		chunk = &chunkBuffer{ciphertext: (*[chunkSize]byte)(region), plaintext: (*[chunkBlockCount * payloadSize]byte)(region[chunkSize:])}
	}
	return chunk
}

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

// AppendFrame writes items as one frame. The result aliases items. After an error of the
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
	chunk := takeChunkBuffer()
	defer chunkBuffers.Put(chunk)
	frame := Frame{Offset: w.endOffset, EndOffset: w.endOffset + uint32(blockCount*payloadSize), ReceiptTime: receiptTime, Items: make([]Item, len(items))}
	var header [frameHeaderSize]byte
	binary.BigEndian.PutUint32(header[:], uint32(size-frameHeaderSize))
	binary.BigEndian.PutUint64(header[4:], uint64(receiptTime))
	w.appendPlaintext(chunk, header[:])
	for index, item := range items {
		binary.BigEndian.PutUint32(header[:], uint32(len(item)))
		w.appendPlaintext(chunk, header[:itemHeaderSize])
		frame.Items[index] = Item{Offset: w.endOffset + uint32(chunk.size), Data: item}
		w.appendPlaintext(chunk, item)
	}
	if w.writeChunk(chunk); w.err != nil {
		return Frame{}, w.err
	}
	return frame, nil
}

func (w *Writer) appendPlaintext(chunk *chunkBuffer, data []byte) {
	for len(data) > 0 {
		count := copy(chunk.plaintext[chunk.size:], data)
		if data, chunk.size = data[count:], chunk.size+count; chunk.size == len(chunk.plaintext) {
			w.writeChunk(chunk)
		}
	}
}

// writeChunk pads, encrypts and writes the chunk's plaintext, and empties it. After an error it only empties it.
func (w *Writer) writeChunk(chunk *chunkBuffer) {
	blockCount := countBlocks(chunk.size)
	clear(chunk.plaintext[chunk.size : blockCount*payloadSize])
	if chunk.size = 0; w.err != nil || blockCount == 0 {
		return
	}
	ciphertext := chunk.ciphertext[:0]
	for index := range blockCount {
		binary.BigEndian.PutUint32(chunk.nonce[:], w.endOffset/payloadSize+uint32(index))
		ciphertext = w.cipher.Seal(ciphertext, chunk.nonce[:], chunk.plaintext[index*payloadSize:][:payloadSize], nil)
	}
	if _, err := w.output.Write(ciphertext); err != nil {
		w.err = fmt.Errorf("append frame: offset=%d: %w", w.endOffset, err)
	}
	w.endOffset += uint32(blockCount * payloadSize)
}
