package raftlog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const testSalt = 0x0123456789abcdef

// unpaddedSegment was written in version 1. It has the frames of encodeTestSegment.
const unpaddedSegment = "5453524146544c470100000001000000efcdab896745230114212804efcdab896745230101000000000000005e000000b602" +
	"47964f443e213000000001070000000200000000000000030000000000000004000000000000000400000000000000010000" +
	"00000000000500000000000000cfda43d814000000020700000005000000000000000200000000000000009d9d9defcdab89" +
	"6745230102000000000000000e0000003c901787a2848f980100000003070000006d"

var testHeader = segmentHeader{formatVersion, testSalt}

func encodeTestSegment() []byte {
	segment := padBlocks(append(allocateBlocks(blockSize), encodeSegmentHeader(1, testSalt)...))
	var encoder frameEncoder
	encoder.startFrame(testSalt, blockSize)
	encoder.addState(7, groupState{hardState: HardState{Term: 2, Vote: 3, Commit: 4}, truncated: Position{Index: 4, Term: 1}, lastIndex: 5})
	encoder.addEntry(7, newEntry(5, 2, 3))
	_, first := encoder.finishFrame(1)
	segment = append(segment, first...)
	encoder.startFrame(testSalt, 2*blockSize)
	encoder.addMetadata(7, []byte("m"))
	_, second := encoder.finishFrame(2)
	return append(segment, second...)
}

// A change to these bytes needs a new formatVersion.
func TestFormatIsStable(t *testing.T) {
	var actual []string
	for block := range slices.Chunk(encodeTestSegment(), blockSize) {
		actual = append(actual, hex.EncodeToString(bytes.TrimRight(block, "\x00")))
	}
	require.Equal(t, []string{"5453524146544c470200000001000000efcdab8967452301e741d017", unpaddedSegment[56:292], unpaddedSegment[292:]}, actual)
}

func TestUnpaddedSegmentIsReadAndContinued(t *testing.T) {
	fs := vfs.NewMem()
	options := getTestOptions(fs)
	contents, err := hex.DecodeString(unpaddedSegment)
	require.NoError(t, err)
	require.NoError(t, fs.MkdirAll(options.Directory, 0o700))
	file, err := fs.Create(options.formatPath(1, segmentSuffix), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(padBlocks(append(allocateBlocks(blockSize), contents...)))
	require.NoError(t, errors.Join(err, file.Close()))

	expected := groupModel{HardState{Term: 2, Vote: 3, Commit: 4}, Position{Index: 4, Term: 1}, []*raftpb.Entry{newEntry(5, 2, 3)}, []byte("m")}
	for index := uint64(6); index <= 7; index++ {
		l := openTestLog(t, fs)
		require.Equal(t, expected.String(), readModel(t, l.Group(7)).String())
		expected.entries = append(expected.entries, newEntry(index, 2, 100))
		require.NoError(t, errors.Join(l.Group(7).Commit(Write{Entries: []*raftpb.Entry{newEntry(index, 2, 100)}}), l.Close()))
	}
}

// FuzzParseRecord repairs the checksum, so that inputs reach the body's parser. A record that parses
// must encode to the same bytes.
func FuzzParseRecord(f *testing.F) {
	segment := encodeTestSegment()
	require.NoError(f, scanFrames(segment, testHeader, func(parsed *frame) error {
		for _, r := range parsed.records {
			f.Add(segment[r.offset : r.offset+r.size])
		}
		return nil
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = bytes.Clone(data)
		if len(data) >= recordHeaderSize {
			byteOrder.PutUint32(data, computeChecksum(testSalt, data[4:]))
		}
		r, err := parseRecord(data, testSalt)
		if err != nil {
			return
		}
		encoder := frameEncoder{salt: testSalt}
		encoder.addRecord(r)
		require.Equal(t, data[:r.size], encoder.buffer)
	})
}

// FuzzScanFrames requires that any damage yields a prefix of the frames, and an error if an intact
// frame follows a dropped one.
func FuzzScanFrames(f *testing.F) {
	original := encodeTestSegment()
	secondFrame := original[bytes.LastIndex(original, byteOrder.AppendUint64(nil, testSalt)):]
	for index := range 128 {
		for _, offset := range []int{blockSize + index, 2*blockSize + index} {
			f.Add(uint16(offset), []byte{original[offset] ^ 0x80})
		}
	}
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		segment := bytes.Clone(original)
		copy(segment[int(offset)%len(segment):], damage)
		start := blockSize
		err := scanFrames(segment, testHeader, func(parsed *frame) error {
			require.Equal(t, original[start:parsed.end], segment[start:parsed.end])
			start = roundUpToBlock(parsed.end)
			return nil
		})
		if start == blockSize && bytes.HasSuffix(segment, secondFrame) {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
