package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/bufferpool"
)

// The first byte of a stored document is its format. An empty document has no stored form and no row. Only this
// file interprets a stored form: stores and the vault copy it unchanged.
const (
	documentFormatRaw  = 0
	documentFormatZstd = 1
	// documentFormatDeflate is followed by the document's size in two big-endian bytes, and by a DEFLATE stream.
	documentFormatDeflate = 2
	deflateHeaderSize     = 3

	// minCompressedDocumentSize is the size below which a format's overhead exceeds its savings.
	minCompressedDocumentSize = 64
	// maxEncodingOverheadBytes exceeds what a format adds to an incompressible document.
	maxEncodingOverheadBytes = 1 << 10
	// maxDeflatedDocumentSize is the size from which zstd is used. Its 256 KiB hash table is not in the CPU cache
	// of a server, where loading it costs twice as much as compressing 12 KB. Stateless DEFLATE has a table of
	// 16 KiB, and needs up to 10% more space. See journal/write-path-cost.md.
	maxDeflatedDocumentSize = 32<<10 - 1
)

// Both encoders skip ahead when they find no matches, so incompressible input costs little. Neither
// adds a checksum, because the hash chain and the storage engine already cover their bytes.
var (
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
	// A shared encoder rotates through one hash table per core, each cold in the cache. A pool hands a
	// core the table that it used last.
	zstdEncoders = sync.Pool{New: func() any {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(MaxDocumentSize), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
		if err != nil {
			panic(fmt.Sprintf("create zstd encoder: %v", err))
		}
		return encoder
	}}
	getDocumentDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxDocumentSize))
		if err != nil {
			panic(fmt.Sprintf("create zstd decoder: %v", err))
		}
		return decoder
	})
)

// CompressDocument returns the stored form of a document, which is at most one byte longer and shares no memory with it.
func CompressDocument(document []byte) []byte {
	if len(document) == 0 {
		return document
	}
	if len(document) >= minCompressedDocumentSize {
		// An encoder that outgrew the buffer would reallocate it several times.
		buffer := bufferpool.Get(len(document) + maxEncodingOverheadBytes)
		defer bufferpool.Put(buffer)
		if stored := appendDocument((*buffer)[:0], document); len(stored) < len(document) {
			return bytes.Clone(stored)
		}
	}
	return append([]byte{documentFormatRaw}, document...)
}

func appendDocument(stored, document []byte) []byte {
	if len(document) <= maxDeflatedDocumentSize {
		buffer := bytes.NewBuffer(binary.BigEndian.AppendUint16(append(stored, documentFormatDeflate), uint16(len(document))))
		_ = flate.StatelessDeflate(buffer, document, true, nil) // Its only errors are those of the writer.
		return buffer.Bytes()
	}
	encoder, _ := zstdEncoders.Get().(*zstd.Encoder)
	defer zstdEncoders.Put(encoder)
	return encoder.EncodeAll(document, append(stored, documentFormatZstd))
}

// documentDecoders is indexed by format, and is the only list of the formats. A decoder receives the whole stored form.
var documentDecoders = [...]func(stored []byte) ([]byte, error){
	documentFormatRaw:     func(stored []byte) ([]byte, error) { return stored[1:], nil },
	documentFormatZstd:    func(stored []byte) ([]byte, error) { return getDocumentDecoder().DecodeAll(stored[1:], nil) },
	documentFormatDeflate: inflateDocument,
}

// validateStoredDocument checks the size and the format of a stored form, without decoding it.
func validateStoredDocument(stored []byte) error {
	if len(stored) > MaxDocumentSize+1 || (len(stored) > 0 && int(stored[0]) >= len(documentDecoders)) {
		return newArgumentError("document: stored_size=%d format=%d is not a stored document", len(stored), stored[0])
	}
	return nil
}

// DecompressDocument returns the document of a stored form. The result may alias stored, and is never
// larger than MaxDocumentSize.
func DecompressDocument(stored []byte) ([]byte, error) {
	if len(stored) == 0 {
		return nil, nil
	}
	if err := validateStoredDocument(stored); err != nil {
		// The cause is not wrapped, because a damaged row is not the caller's invalid argument.
		return nil, errors.New("decompress " + err.Error())
	}
	document, err := documentDecoders[stored[0]](stored)
	if err != nil {
		return nil, fmt.Errorf("decompress document: stored_size=%d format=%d: %w", len(stored), stored[0], err)
	}
	return document, nil
}

func inflateDocument(stored []byte) ([]byte, error) {
	if len(stored) <= deflateHeaderSize {
		return nil, io.ErrUnexpectedEOF
	}
	inflater, _ := inflaters.Get().(interface {
		io.Reader
		flate.Resetter
	})
	defer inflaters.Put(inflater)
	size := int(binary.BigEndian.Uint16(stored[1:]))
	// The extra byte detects a stream that is longer than size.
	document := make([]byte, size+1)
	err := inflater.Reset(bytes.NewReader(stored[deflateHeaderSize:]), nil)
	count := 0
	for err == nil && count < len(document) {
		var readCount int
		readCount, err = inflater.Read(document[count:])
		count += readCount
	}
	if count != size || !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("size=%d, expected %d: %w", count, size, cmp.Or(err, io.ErrShortBuffer))
	}
	return document[:size], nil
}

func prepareDocument(document *[]byte) error {
	if len(*document) > MaxDocumentSize {
		return newArgumentError("document: size=%d bytes, expected at most %d", len(*document), MaxDocumentSize)
	}
	*document = CompressDocument(*document)
	return nil
}

// GetDocument returns the document of an operation, or nil.
func GetDocument(operation *tessalyv1.Operation) []byte {
	for _, document := range [...][]byte{
		operation.GetIssueToken().GetDocument(), operation.GetUpdateToken().GetDocument(),
		operation.GetCreateAccount().GetDocument(), operation.GetUpdateAccount().GetDocument(),
	} {
		if document != nil {
			return document
		}
	}
	return nil
}
