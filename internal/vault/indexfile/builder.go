// Package indexfile writes and reads the vault's immutable index files.
//
//	file = segment header signature header_length:uint32 signature_length:uint32
//
// The segment's frames hold a Pebble sstable, so that any block can be read and authenticated alone. The signature
// covers the object's name and a vaultpb.IndexFileHeader. Keys that start with two 0xff bytes are reserved.
package indexfile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

const (
	// formatVersion must change with the layout of a file, and with the records that are derived from a segment.
	formatVersion    = 1
	signatureContext = "tessaly index file\x00"
	trailerSize      = 8
	// tableBytesPerFrame is the size of the only item of each frame but the last.
	tableBytesPerFrame = 1 << 20
	bufferSize         = 1 << 20
	recordOverhead     = 32
)

// Builder collects a file's records in memory. The zero value is ready to use.
type Builder struct {
	records   []record
	rowHashes []RowHash
	// buffer is the unused rest of the allocation that the records' bytes are cut from.
	buffer []byte
	size   int
}

type record struct {
	content         []byte
	keySize, number uint32
}

func (r record) getKey() []byte { return r.content[:r.keySize] }

// AddRecord copies a record. Keys may come in any order, and the last value of a key counts.
func (b *Builder) AddRecord(key, value []byte) {
	size := len(key) + len(value)
	if size > cap(b.buffer) {
		b.buffer = make([]byte, 0, max(size, min(b.size, bufferSize)))
	}
	content := append(append(b.buffer, key...), value...)
	b.records = append(b.records, record{content, uint32(len(key)), uint32(len(b.records))})
	b.buffer, b.size = content[size:], b.size+size+recordOverhead
}

// AddRow makes File.MayContainRow true for hash.
func (b *Builder) AddRow(hash RowHash) { b.rowHashes = append(b.rowHashes, hash) }

// GetSize returns the bytes of memory that the records take.
func (b *Builder) GetSize() int { return b.size }

// Encode returns the content of the object with the given name. It may be called once.
func (b *Builder) Encode(keys *keyring.Keyring, name string, interval *vaultpb.IndexInterval) ([]byte, error) {
	header := &vaultpb.IndexFileHeader{FormatVersion: formatVersion, Interval: interval, FilterPartitionCount: b.addFilter()}
	table, err := b.encodeTable()
	if err != nil {
		return nil, fmt.Errorf("encode index table: %w", err)
	}
	output, segmentHeader := bytes.NewBuffer(make([]byte, 0, len(table)+len(table)/16)), new(vaultpb.SegmentHeader)
	writer, err := segment.NewWriter(output, keys, segmentHeader)
	if err != nil {
		return nil, err
	}
	for part := range slices.Chunk(table, tableBytesPerFrame) {
		if _, err := writer.AppendFrame(0, [][]byte{part}); err != nil {
			return nil, err
		}
	}
	hash := sha256.Sum256(output.Bytes())
	header.TableSize, header.Sha256 = int64(len(table)), hash[:]
	if header.SegmentHeader, err = segmentHeader.MarshalVT(); err != nil {
		return nil, err
	}
	return appendSignedHeader(output.Bytes(), keys, name, header)
}

func (b *Builder) encodeTable() ([]byte, error) {
	slices.SortFunc(b.records, func(left, right record) int {
		return cmp.Or(bytes.Compare(left.getKey(), right.getKey()), cmp.Compare(right.number, left.number))
	})
	var table objstorage.MemObj
	writer := sstable.NewWriter(&table, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev2, Compression: sstable.SnappyCompression})
	for _, each := range slices.CompactFunc(b.records, func(left, right record) bool { return bytes.Equal(left.getKey(), right.getKey()) }) {
		if err := writer.Set(each.getKey(), each.content[each.keySize:]); err != nil {
			return nil, errors.Join(err, writer.Close())
		}
	}
	b.records = nil
	err := writer.Close()
	return table.Data(), err
}

func appendSignedHeader(content []byte, keys *keyring.Keyring, name string, header *vaultpb.IndexFileHeader) ([]byte, error) {
	encoded, err := header.MarshalVT()
	if err != nil {
		return nil, err
	}
	signature, err := keys.Sign(encodeSignedMessage(name, encoded))
	if err != nil {
		return nil, fmt.Errorf("sign index file: %w", err)
	}
	content = binary.BigEndian.AppendUint32(append(append(content, encoded...), signature...), uint32(len(encoded)))
	return binary.BigEndian.AppendUint32(content, uint32(len(signature))), nil
}

func encodeSignedMessage(name string, header []byte) []byte {
	return append([]byte(signatureContext+name+"\x00"), header...)
}
