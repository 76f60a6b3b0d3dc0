package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A segment is a header followed by frames. A frame is what one fsync made durable: a header
// followed by records. Integers are little-endian and checksums are CRC-32C.
//
//	segment header: magic[8] version[4] number[4] salt[8] checksum[4]
//	frame header:   salt[8] sequence[8] payload_size[4] checksum[4]
//	record:         checksum[4] body_size[4] kind[1] group[4] body
//
// The segment header and each frame are padded with zeros to whole blocks, so no write touches a block that is durable
// already, which a power loss during that write could destroy. Version 1 had no padding, and is only read.
//
// The random salt marks frame headers and seeds record checksums, so neither the earlier contents
// of a recycled file nor bytes inside an entry can pass for a frame or a record.
const (
	segmentMagic  = "TSRAFTLG"
	formatVersion = 2
	// unpaddedFormatVersion is the version without padding.
	unpaddedFormatVersion = 1

	segmentHeaderSize = 28
	frameHeaderSize   = 24
	recordHeaderSize  = 13
	stateBodySize     = 48
	entryPrefixSize   = 17
	// entryOverhead is the size of an entry record without its data.
	entryOverhead = recordHeaderSize + entryPrefixSize
)

type recordKind uint8

const (
	// kindState holds a groupState. It precedes the entries that it adds to the index range.
	kindState recordKind = iota + 1
	// kindEntry holds index[8] term[8] type[1] data. It replaces any earlier record of that index.
	kindEntry
	// kindMetadata holds the group's opaque metadata.
	kindMetadata
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)

	errInvalidRecord = errors.New("invalid record")
)

// groupState is everything about a group except its entries and metadata. The group's entries are
// those in (truncated.Index, lastIndex].
type groupState struct {
	hardState HardState
	truncated Position
	lastIndex uint64
}

// record is a parsed record. Its data refers to the parsed buffer.
type record struct {
	kind  recordKind
	group uint32
	// offset and size locate the whole record, header included, in its segment.
	offset, size uint32

	state     groupState
	position  Position
	entryType raftpb.EntryType
	data      []byte
}

func computeChecksum(salt uint64, data []byte) uint32 {
	return crc32.Update(uint32(salt), checksumTable, data)
}

func encodeSegmentHeader(number uint32, salt uint64) []byte {
	header := byteOrder.AppendUint32([]byte(segmentMagic), formatVersion)
	header = byteOrder.AppendUint32(header, number)
	header = byteOrder.AppendUint64(header, salt)
	return byteOrder.AppendUint32(header, computeChecksum(0, header))
}

// segmentHeader holds what the frames of a segment depend on.
type segmentHeader struct {
	version uint32
	salt    uint64
}

// skipPadding returns the offset of the frame that follows data which ends at offset.
func (h segmentHeader) skipPadding(offset int) int {
	if h.version == unpaddedFormatVersion {
		return offset
	}
	return roundUpToBlock(offset)
}

// parseSegmentHeader reports an unknown version as an error, but not as ErrCorrupt.
func parseSegmentHeader(data []byte, number uint32) (segmentHeader, error) {
	if len(data) < segmentHeaderSize || string(data[:8]) != segmentMagic ||
		byteOrder.Uint32(data[24:]) != computeChecksum(0, data[:24]) {
		return segmentHeader{}, fmt.Errorf("%w: invalid segment header", ErrCorrupt)
	}
	version := byteOrder.Uint32(data[8:])
	if version != formatVersion && version != unpaddedFormatVersion {
		return segmentHeader{}, fmt.Errorf("format_version=%d, expected %d or %d", version, unpaddedFormatVersion, formatVersion)
	}
	if actual := byteOrder.Uint32(data[12:]); actual != number {
		return segmentHeader{}, fmt.Errorf("%w: segment_number=%d, expected %d", ErrCorrupt, actual, number)
	}
	return segmentHeader{version, byteOrder.Uint64(data[16:])}, nil
}

// frameEncoder builds a segment's frames one at a time, and lists the records of the current one.
type frameEncoder struct {
	salt uint64
	// buffer holds the current frame, which starts at frameOffset of its segment.
	buffer      []byte
	frameOffset int64
	records     []record
}

// startFrame requires that offset is a multiple of blockSize.
func (e *frameEncoder) startFrame(salt uint64, offset int64) {
	e.salt, e.frameOffset = salt, offset
	e.buffer = growBlocks(e.buffer[:0], frameHeaderSize)[:frameHeaderSize]
	clear(e.records)
	e.records = e.records[:0]
}

func (e *frameEncoder) addState(group uint32, state groupState) {
	e.addRecord(record{kind: kindState, group: group, state: state})
}

func (e *frameEncoder) addMetadata(group uint32, metadata []byte) {
	e.addRecord(record{kind: kindMetadata, group: group, data: metadata})
}

func (e *frameEncoder) addEntry(group uint32, entry *raftpb.Entry) {
	position := Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
	e.addRecord(record{kind: kindEntry, group: group, position: position, entryType: entry.GetType(), data: entry.GetData()})
}

func (e *frameEncoder) addRecord(r record) {
	start := len(e.buffer)
	buffer := append(byteOrder.AppendUint64(growBlocks(e.buffer, recordHeaderSize+stateBodySize+len(r.data)), 0), byte(r.kind))
	buffer = byteOrder.AppendUint32(buffer, r.group)
	switch r.kind {
	case kindState:
		s := r.state
		for _, value := range [...]uint64{s.hardState.Term, s.hardState.Vote, s.hardState.Commit, s.truncated.Index, s.truncated.Term, s.lastIndex} {
			buffer = byteOrder.AppendUint64(buffer, value)
		}
	case kindEntry:
		buffer = byteOrder.AppendUint64(buffer, r.position.Index)
		buffer = byteOrder.AppendUint64(buffer, r.position.Term)
		buffer = append(buffer, byte(r.entryType))
	case kindMetadata:
	}
	buffer = append(buffer, r.data...)
	e.buffer = buffer

	encoded := e.buffer[start:]
	byteOrder.PutUint32(encoded[4:], uint32(len(encoded)-recordHeaderSize))
	byteOrder.PutUint32(encoded, computeChecksum(e.salt, encoded[4:]))
	r.offset, r.size = uint32(e.frameOffset)+uint32(start), uint32(len(encoded))
	e.records = append(e.records, r)
}

// finishFrame fills in the frame header. It returns the frame, and the blocks to write at frameOffset.
func (e *frameEncoder) finishFrame(sequence uint64) (frame, blocks []byte) {
	frame = e.buffer
	byteOrder.PutUint64(frame, e.salt)
	byteOrder.PutUint64(frame[8:], sequence)
	byteOrder.PutUint32(frame[16:], uint32(len(frame)-frameHeaderSize))
	byteOrder.PutUint32(frame[20:], computeChecksum(0, frame[:20]))
	return frame, padBlocks(e.buffer)
}

// parseRecord parses the record at the start of data. It does not set the record's offset.
func parseRecord(data []byte, salt uint64) (record, error) {
	if len(data) < recordHeaderSize {
		return record{}, errInvalidRecord
	}
	size := recordHeaderSize + int64(byteOrder.Uint32(data[4:]))
	if size > int64(len(data)) || byteOrder.Uint32(data) != computeChecksum(salt, data[4:size]) {
		return record{}, errInvalidRecord
	}
	r := record{kind: recordKind(data[8]), group: byteOrder.Uint32(data[9:]), size: uint32(size)}
	body := data[recordHeaderSize:size:size]
	field := func(index int) uint64 { return byteOrder.Uint64(body[8*index:]) }
	switch {
	case r.kind == kindState && len(body) == stateBodySize && field(3) <= field(5):
		r.state = groupState{HardState{Term: field(0), Vote: field(1), Commit: field(2)}, Position{Index: field(3), Term: field(4)}, field(5)}
	case r.kind == kindEntry && len(body) >= entryPrefixSize:
		r.position = Position{Index: field(0), Term: field(1)}
		r.entryType, r.data = raftpb.EntryType(body[16]), body[entryPrefixSize:]
	case r.kind == kindMetadata:
		r.data = body
	default:
		return record{}, errInvalidRecord
	}
	return r, nil
}

// frame is a parsed frame.
type frame struct {
	sequence uint64
	records  []record
	// end is the offset that follows the frame.
	end int
}

func hasFrameHeader(data []byte, salt uint64) bool {
	return len(data) >= frameHeaderSize && byteOrder.Uint64(data) == salt &&
		byteOrder.Uint32(data[20:]) == computeChecksum(0, data[:20])
}

// parseFrame parses the frame at segment[offset:] into f, and reports whether all of it is intact.
func parseFrame(segment []byte, offset int, salt uint64, f *frame) bool {
	header := segment[offset:]
	if !hasFrameHeader(header, salt) || int64(byteOrder.Uint32(header[16:])) > int64(len(header)-frameHeaderSize) {
		return false
	}
	f.sequence, f.records = byteOrder.Uint64(header[8:]), f.records[:0]
	f.end = offset + frameHeaderSize + int(byteOrder.Uint32(header[16:]))
	for offset += frameHeaderSize; offset < f.end; {
		r, err := parseRecord(segment[offset:f.end], salt)
		if err != nil {
			return false
		}
		r.offset = uint32(offset)
		f.records = append(f.records, r)
		offset += int(r.size)
	}
	return true
}

// scanFrames visits the intact frames of a segment. Only the last frame can be torn, because a frame
// is written only after its predecessor's fsync; a frame header beyond a damaged one is corruption.
func scanFrames(segment []byte, header segmentHeader, visit func(*frame) error) error {
	var f frame
	salt, offset := header.salt, header.skipPadding(segmentHeaderSize)
	for ; offset < len(segment) && parseFrame(segment, offset, salt, &f); offset = header.skipPadding(f.end) {
		if err := visit(&f); err != nil {
			return err
		}
	}
	marker := byteOrder.AppendUint64(nil, salt)
	for next := offset + 1; next < len(segment); next++ {
		distance := bytes.Index(segment[next:], marker)
		if distance < 0 {
			break
		}
		if next += distance; hasFrameHeader(segment[next:], salt) {
			return fmt.Errorf("%w: the frame at offset=%d is damaged, and another follows at offset=%d", ErrCorrupt, offset, next)
		}
	}
	return nil
}
