package indexfile

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// maxHeaderSize includes the signature and the trailer.
	maxHeaderSize  = 32 << 10
	maxFileSize    = 2 << 30
	verifyReadSize = 16 << 20
)

// ErrUnavailable is the error of a query that could not read a file. It wraps no cause, because it never means that history is lost.
var ErrUnavailable = errors.New("an index file is unavailable")

// File is an index file whose signature is valid. It is safe for concurrent use, and needs no closing.
type File struct {
	Object   objectstore.Object
	Interval *vaultpb.IndexInterval
	// HasFailedRead is set when a query fails with ErrUnavailable, and cleared when Verify succeeds.
	HasFailedRead atomic.Bool

	store  objectstore.Store
	cache  *Cache
	number uint64
	header *vaultpb.IndexFileHeader
	// segmentSize is the offset of header.
	segmentSize int64
	// cachedReader prefers the disk cache, and storeReader replaces its chunks.
	cachedReader, storeReader *segment.Reader
	table                     atomic.Pointer[sstable.Reader]
	filters                   []atomic.Pointer[[]byte]
}

// LocateObject returns the object that selects the authentic version of a name.
func LocateObject(keys *keyring.Keyring, name string) objectstore.Object {
	return objectstore.Object{Name: name, MaxSize: maxFileSize, IsAuthentic: func(content []byte) bool {
		header, size, err := parseHeader(keys, name, content)
		hash := sha256.Sum256(content[:len(content)-size])
		return err == nil && bytes.Equal(hash[:], header.GetSha256())
	}}
}

// Open reads only the file's header.
func Open(ctx context.Context, store objectstore.Store, keys *keyring.Keyring, cache *Cache, name string) (*File, error) {
	object, size, err := store.Stat(ctx, LocateObject(keys, name))
	if err != nil {
		return nil, err
	}
	tail := make([]byte, min(size, maxHeaderSize))
	if err := store.ReadAt(ctx, object, tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	header, headerSize, err := parseHeader(keys, name, tail)
	segmentHeader := new(vaultpb.SegmentHeader)
	if err := errors.Join(err, segmentHeader.UnmarshalVT(header.GetSegmentHeader())); err != nil {
		return nil, err
	}
	if version := header.GetFormatVersion(); version != formatVersion {
		return nil, fmt.Errorf("%w: object=%s has format_version=%d, expected %d", segment.ErrCorrupt, name, version, formatVersion)
	}
	f := &File{
		Object: object, Interval: header.GetInterval(), store: store, cache: cache, number: cache.lastNumber.Add(1), header: header,
		segmentSize: size - int64(headerSize), filters: make([]atomic.Pointer[[]byte], header.GetFilterPartitionCount()),
	}
	if f.cachedReader, err = segment.NewReader(keys, segmentHeader, f.newReadFunc(true)); err == nil {
		f.storeReader, err = segment.NewReader(keys, segmentHeader, f.newReadFunc(false))
	}
	return f, err
}

// parseHeader returns the header at the end of tail, and the number of bytes from its start.
func parseHeader(keys *keyring.Keyring, name string, tail []byte) (header *vaultpb.IndexFileHeader, size int, err error) {
	if end := int64(len(tail) - trailerSize); end >= 0 {
		signatureStart := end - int64(binary.BigEndian.Uint32(tail[end+4:]))
		start := signatureStart - int64(binary.BigEndian.Uint32(tail[end:]))
		if start >= 0 && keys.Verify(tail[signatureStart:end], encodeSignedMessage(name, tail[start:signatureStart])) == nil {
			header = new(vaultpb.IndexFileHeader)
			return header, len(tail) - int(start), header.UnmarshalVT(tail[start:signatureStart])
		}
	}
	return nil, 0, fmt.Errorf("%w: object=%s has no validly signed index header", segment.ErrCorrupt, name)
}

// Verify compares the stored object with its signed hash.
func (f *File) Verify(ctx context.Context, keys *keyring.Keyring) error {
	if _, err := Open(ctx, f.store, keys, f.cache, f.Object.Name); err != nil {
		return err
	}
	hash, buffer := sha256.New(), make([]byte, min(f.segmentSize, verifyReadSize))
	for offset := int64(0); offset < f.segmentSize; offset += verifyReadSize {
		part := buffer[:min(f.segmentSize-offset, verifyReadSize)]
		if err := f.store.ReadAt(ctx, f.Object, part, offset); err != nil {
			return err
		}
		hash.Write(part)
	}
	if sum := hash.Sum(nil); !bytes.Equal(sum, f.header.GetSha256()) {
		return fmt.Errorf("%w: object=%s has sha256=%x, expected %x", segment.ErrCorrupt, f.Object.Name, sum, f.header.GetSha256())
	}
	f.HasFailedRead.Store(false)
	return nil
}

// GetValue returns a copy of the value of key, or nil.
func (f *File) GetValue(ctx context.Context, key []byte) (value []byte, err error) {
	iterator := f.NewIterator(ctx, append(bytes.Clone(key), 0), nil)
	if iterator.SeekGE(key) {
		value = bytes.Clone(iterator.Value())
	}
	return value, errors.Join(iterator.Error(), iterator.Close())
}

func (f *File) newReadFunc(prefersCache bool) segment.ReadFunc {
	return func(ctx context.Context, buffer []byte, offset int64) error {
		if f.cache.getDiskLimit == nil || offset+int64(len(buffer)) > f.segmentSize {
			return f.store.ReadAt(ctx, f.Object, buffer, offset)
		}
		for len(buffer) > 0 {
			key := chunkKey{f.number, offset - offset%chunkSize}
			part := buffer[:min(int64(len(buffer)), key.offset+chunkSize-offset)]
			if err := f.readChunk(ctx, key, part, offset-key.offset, prefersCache); err != nil {
				return err
			}
			buffer, offset = buffer[len(part):], offset+int64(len(part))
		}
		return nil
	}
}

// readChunk fills buffer from offset within a chunk. Concurrent reads of the chunk wait for one download.
func (f *File) readChunk(ctx context.Context, key chunkKey, buffer []byte, offset int64, prefersCache bool) error {
	if prefersCache && f.cache.readChunk(key, buffer, offset) {
		return nil
	}
	unlock, err := f.cache.lockChunk(ctx, key)
	if err != nil {
		return err
	}
	defer unlock()
	if prefersCache && f.cache.readChunk(key, buffer, offset) {
		return nil
	}
	chunk := make([]byte, min(chunkSize, f.segmentSize-key.offset))
	if err := f.store.ReadAt(ctx, f.Object, chunk, key.offset); err != nil {
		return err
	}
	copy(buffer, chunk[offset:])
	f.cache.addChunk(key, chunk)
	return nil
}

func (f *File) openTable(ctx context.Context) (*sstable.Reader, error) {
	if table := f.table.Load(); table != nil {
		return table, nil
	}
	options := f.cache.readerOptions
	assignNumber(&options.CacheOpts.FileNum, f.number)
	table, err := sstable.NewReader(ctx, tableReadable{f}, options)
	if err == nil {
		f.table.Store(table)
	}
	return table, err
}

// assignNumber sets a field whose type Pebble does not export.
func assignNumber[T ~uint64](field *T, number uint64) { *field = T(number) }

// tableReadable is the plaintext of a file's sstable.
type tableReadable struct{ file *File }

func (t tableReadable) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	for len(buffer) > 0 {
		inFrame := uint32(offset % tableBytesPerFrame)
		start := segment.ComputeItemOffset(uint32(offset/tableBytesPerFrame), tableBytesPerFrame) + inFrame
		size := min(uint32(len(buffer)), tableBytesPerFrame-inFrame)
		plaintext, err := t.file.cachedReader.ReadRange(ctx, start, size)
		if errors.Is(err, segment.ErrCorrupt) {
			plaintext, err = t.file.storeReader.ReadRange(ctx, start, size)
		}
		if err != nil {
			return err
		}
		buffer, offset = buffer[copy(buffer, plaintext):], offset+int64(size)
	}
	return nil
}

func (t tableReadable) Close() error { return nil }

func (t tableReadable) Size() int64 { return t.file.header.GetTableSize() }

func (t tableReadable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(t))
}
