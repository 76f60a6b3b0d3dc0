package raftlog

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

const testSalt = 0x0123456789abcdef

func encodeTestSegment() []byte {
	segment := encodeSegmentHeader(1, testSalt)
	var encoder frameEncoder
	encoder.startSegment(1, testSalt)
	encoder.startFrame()
	encoder.addState(7, groupState{hardState: HardState{Term: 2, Vote: 3, Commit: 4}, truncated: Position{Index: 4, Term: 1}, lastIndex: 5})
	encoder.addEntry(7, newEntry(5, 2, 3))
	first, _ := encoder.finishFrame(1)
	segment = append(segment, first...)
	encoder.startFrame()
	encoder.addMetadata(7, []byte("m"))
	second, _ := encoder.finishFrame(2)
	return append(segment, second...)
}

// A change to these bytes needs a new formatVersion.
func TestFormatIsStable(t *testing.T) {
	const expected = "5453524146544c470100000001000000efcdab896745230114212804efcdab896745230101000000000000005e000000b602" +
		"47964f443e213000000001070000000200000000000000030000000000000004000000000000000400000000000000010000" +
		"00000000000500000000000000cfda43d814000000020700000005000000000000000200000000000000009d9d9defcdab89" +
		"6745230102000000000000000e0000003c901787a2848f980100000003070000006d"
	require.Equal(t, expected, hex.EncodeToString(encodeTestSegment()))
}

// FuzzParseRecord repairs the checksum, so that inputs reach the body's parser. A record that parses
// must encode to the same bytes.
func FuzzParseRecord(f *testing.F) {
	segment := encodeTestSegment()
	require.NoError(f, scanFrames(segment, testSalt, func(parsed *frame) error {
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
	for offset := segmentHeaderSize; offset < len(original); offset++ {
		f.Add(uint16(offset), []byte{original[offset] ^ 0x80})
	}
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		segment := bytes.Clone(original)
		copy(segment[int(offset)%len(segment):], damage)
		end := segmentHeaderSize
		err := scanFrames(segment, testSalt, func(parsed *frame) error {
			end = parsed.end
			return nil
		})
		require.Equal(t, original[segmentHeaderSize:end], segment[segmentHeaderSize:end])
		if end == segmentHeaderSize && bytes.HasSuffix(segment, secondFrame) {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
