package segment

import (
	"context"
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"github.com/tink-crypto/tink-go/v2/tink"

	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// ReadFunc fills buffer with a segment's stored bytes from offset on.
type ReadFunc func(ctx context.Context, buffer []byte, offset int64) error

// ReadFromMemory returns a ReadFunc over a whole segment.
func ReadFromMemory(content []byte) ReadFunc {
	return func(_ context.Context, buffer []byte, offset int64) error {
		if offset+int64(len(buffer)) > int64(len(content)) {
			return fmt.Errorf("%w: read of offset=%d length=%d passes size=%d", ErrCorrupt, offset, len(buffer), len(content))
		}
		copy(buffer, content[offset:])
		return nil
	}
}

// Reader returns only authenticated bytes. It is safe for concurrent use.
type Reader struct {
	id     uint64
	cipher cipher.AEAD
	read   ReadFunc
}

// NewReader unwraps the data key of header. It reads nothing.
func NewReader(keys tink.AEAD, header *vaultpb.SegmentHeader, read ReadFunc) (*Reader, error) {
	key, err := keys.Decrypt(header.GetWrappedKey(), encodeKeyContext(header))
	if err != nil {
		return nil, fmt.Errorf("%w: segment=%016x: no key in the keyset unwraps the data key", ErrCorrupt, header.GetId())
	}
	blockCipher, err := newBlockCipher(key)
	if err != nil {
		return nil, err
	}
	return &Reader{id: header.GetId(), cipher: blockCipher, read: read}, nil
}

// InterceptReads returns a reader that first offers each read to copyPrefix, which returns how many stored bytes it has filled in.
func (r *Reader) InterceptReads(copyPrefix func(ctx context.Context, buffer []byte, offset int64) int) *Reader {
	return &Reader{id: r.id, cipher: r.cipher, read: func(ctx context.Context, buffer []byte, offset int64) error {
		if count := copyPrefix(ctx, buffer, offset); count < len(buffer) {
			return r.read(ctx, buffer[count:], offset+int64(count))
		}
		return nil
	}}
}

// ReadRange returns size plaintext bytes from offset on. It reads only the blocks that hold them.
func (r *Reader) ReadRange(ctx context.Context, offset, size uint32) ([]byte, error) {
	firstBlock, skipped := offset/payloadSize, int(offset%payloadSize)
	blockCount := countBlocks(skipped + int(size))
	buffer := make([]byte, blockCount*BlockSize+nonceSize)
	buffer, nonce := buffer[:blockCount*BlockSize], buffer[blockCount*BlockSize:]
	if err := r.read(ctx, buffer, (1+int64(firstBlock))*BlockSize); err != nil {
		return nil, err
	}
	for index := range blockCount {
		binary.BigEndian.PutUint32(nonce, firstBlock+uint32(index))
		block := buffer[index*BlockSize:][:BlockSize]
		payload, err := r.cipher.Open(block[:0], nonce, block, nil)
		if err != nil {
			return nil, fmt.Errorf("%w: segment=%016x block=%d fails authentication", ErrCorrupt, r.id, firstBlock+uint32(index))
		}
		copy(buffer[index*payloadSize:], payload)
	}
	return buffer[skipped:][:size], nil
}

// ReadFrame returns the frame that starts at offset.
func (r *Reader) ReadFrame(ctx context.Context, offset uint32) (Frame, error) {
	header, err := r.ReadRange(ctx, offset, frameHeaderSize)
	if err != nil {
		return Frame{}, err
	}
	bodySize := binary.BigEndian.Uint32(header)
	if bodySize > MaxFrameSize {
		return Frame{}, fmt.Errorf("%w: segment=%016x frame_offset=%d has size=%d", ErrCorrupt, r.id, offset, bodySize)
	}
	body, err := r.ReadRange(ctx, offset+frameHeaderSize, bodySize)
	if err != nil {
		return Frame{}, err
	}
	items, err := parseItems(body, offset+frameHeaderSize)
	return Frame{
		Offset:      offset,
		EndOffset:   offset + uint32(countBlocks(frameHeaderSize+len(body))*payloadSize),
		ReceiptTime: int64(binary.BigEndian.Uint64(header[4:])),
		Items:       items,
	}, err
}

func parseItems(body []byte, offset uint32) ([]Item, error) {
	var items []Item
	for len(body) > 0 {
		if len(body) < itemHeaderSize || int64(binary.BigEndian.Uint32(body)) > int64(len(body)-itemHeaderSize) {
			return nil, fmt.Errorf("%w: item at offset=%d passes the end of its frame", ErrCorrupt, offset)
		}
		end := itemHeaderSize + binary.BigEndian.Uint32(body)
		items = append(items, Item{Offset: offset + itemHeaderSize, Data: body[itemHeaderSize:end]})
		body, offset = body[end:], offset+end
	}
	return items, nil
}
