package registry

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The first byte of a stored document is its format. An empty document has no stored form and no row.
const (
	documentFormatRaw  = 0
	documentFormatZstd = 1

	// minCompressedDocumentSize is the size below which a zstd frame's overhead exceeds its savings.
	minCompressedDocumentSize = 64
)

// The fastest level skips ahead when it finds no matches, so incompressible input costs little. Frames
// have no checksum, because the hash chain and the storage engine already cover their bytes.
var (
	// A shared encoder rotates through one hash table per core, each cold in the cache. A pool hands a
	// core the table that it used last.
	documentEncoders = sync.Pool{New: func() any {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(MaxDocumentSize), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
		if err != nil {
			panic(fmt.Sprintf("create zstd encoder: %v", err))
		}
		return &documentEncoder{encoder: encoder}
	}}
	getDocumentDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxDocumentSize))
		if err != nil {
			panic(fmt.Sprintf("create zstd decoder: %v", err))
		}
		return decoder
	})
)

type documentEncoder struct {
	encoder *zstd.Encoder
	buffer  []byte
}

// CompressDocument returns the stored form of a document, which is at most one byte longer.
func CompressDocument(document []byte) []byte {
	if len(document) == 0 {
		return document
	}
	if len(document) >= minCompressedDocumentSize {
		pooled, _ := documentEncoders.Get().(*documentEncoder)
		defer documentEncoders.Put(pooled)
		pooled.buffer = pooled.encoder.EncodeAll(document, append(pooled.buffer[:0], documentFormatZstd))
		if len(pooled.buffer) < len(document) {
			return bytes.Clone(pooled.buffer)
		}
	}
	return append([]byte{documentFormatRaw}, document...)
}

// DecompressDocument returns the document of a stored form. The result may alias stored, and is never
// larger than MaxDocumentSize.
func DecompressDocument(stored []byte) ([]byte, error) {
	switch {
	case len(stored) == 0:
		return nil, nil
	case len(stored)-1 > MaxDocumentSize:
		return nil, fmt.Errorf("decompress document: stored_size=%d, expected at most %d", len(stored), MaxDocumentSize+1)
	case stored[0] == documentFormatRaw:
		return stored[1:], nil
	case stored[0] == documentFormatZstd:
		document, err := getDocumentDecoder().DecodeAll(stored[1:], nil)
		if err != nil {
			return nil, fmt.Errorf("decompress document: stored_size=%d: %w", len(stored), err)
		}
		return document, nil
	default:
		return nil, fmt.Errorf("decompress document: format=%d, expected %d or %d", stored[0], documentFormatRaw, documentFormatZstd)
	}
}

func prepareDocument(document *[]byte) error {
	if len(*document) > MaxDocumentSize {
		return newArgumentError("document: size=%d bytes, expected at most %d", len(*document), MaxDocumentSize)
	}
	*document = CompressDocument(*document)
	return nil
}
