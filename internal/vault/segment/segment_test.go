package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

func generateKeys(t testing.TB) *keyring.Keyring {
	keys, err := keyring.Generate()
	require.NoError(t, err)
	return keys
}

func writeSegment(t testing.TB, keys *keyring.Keyring, frames ...[][]byte) (content []byte, written []Frame) {
	var output bytes.Buffer
	writer, err := NewWriter(&output, keys, &vaultpb.SegmentHeader{Id: 7})
	require.NoError(t, err)
	for index, items := range frames {
		frame, err := writer.AppendFrame(int64(index), items)
		require.NoError(t, err)
		written = append(written, frame)
	}
	return output.Bytes(), written
}

func openSegment(keys *keyring.Keyring, content []byte) (*Reader, error) {
	header, err := ParseHeader(content)
	if err != nil {
		return nil, err
	}
	return NewReader(keys, header, ReadFromMemory(content))
}

func TestItemsOfEverySizeAreReadable(t *testing.T) {
	keys := generateKeys(t)
	var frames [][][]byte
	for size := 1; size < 3*BlockSize; size++ {
		frames = append(frames, [][]byte{bytes.Repeat([]byte{byte(size)}, size), []byte("last")})
	}
	// The end of a chunk falls on each byte of the second item and its header, and on the end of the frame.
	for size := chunkBlockCount*payloadSize - 32; size <= chunkBlockCount*payloadSize; size++ {
		frames = append(frames, [][]byte{bytes.Repeat([]byte{byte(size)}, size), []byte("last")})
	}
	frames = append(frames, [][]byte{bytes.Repeat([]byte("several chunks"), 100_000)})
	content, written := writeSegment(t, keys, frames...)
	reader, err := openSegment(keys, content)
	require.NoError(t, err)
	for _, expected := range written {
		frame, err := reader.ReadFrame(t.Context(), expected.Offset)
		require.NoError(t, err)
		require.Equal(t, expected, frame)
		for _, item := range expected.Items {
			data, err := reader.ReadRange(t.Context(), item.Offset, uint32(len(item.Data)))
			require.NoError(t, err)
			require.Equal(t, item.Data, data)
		}
	}
}

func TestMovedBlockAndWrongKeysAreRejected(t *testing.T) {
	keys := generateKeys(t)
	content, _ := writeSegment(t, keys, [][]byte{[]byte("first")}, [][]byte{[]byte("second")})
	_, err := openSegment(generateKeys(t), content)
	require.ErrorIs(t, err, ErrCorrupt)

	copy(content[BlockSize:], content[2*BlockSize:])
	reader, err := openSegment(keys, content)
	require.NoError(t, err)
	_, err = reader.ReadFrame(t.Context(), 0)
	require.ErrorIs(t, err, ErrCorrupt)
}

// FuzzReadFrame overwrites and truncates a segment. A read fails as corrupt or returns what was written.
func FuzzReadFrame(f *testing.F) {
	keys := generateKeys(f)
	content, written := writeSegment(f, keys, [][]byte{bytes.Repeat([]byte("x"), 1000), []byte("y")})
	f.Add(uint16(0), []byte{}, uint16(len(content)))
	f.Add(uint16(1), []byte{0xff, 0xff}, uint16(len(content)))
	f.Add(uint16(600), []byte{1}, uint16(1100))
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte, size uint16) {
		changed := bytes.Clone(content)
		copy(changed[int(offset)%len(changed):], patch)
		var frame Frame
		reader, err := openSegment(keys, changed[:min(int(size), len(changed))])
		if err == nil {
			frame, err = reader.ReadFrame(t.Context(), 0)
		}
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Equal(t, written[0], frame)
		}
	})
}

func FuzzParseItems(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 'x', 0, 0, 0, 0})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, body []byte) {
		items, err := parseItems(body, 0)
		size := 0
		for _, item := range items {
			require.Equal(t, body[item.Offset:][:len(item.Data)], item.Data)
			size += itemHeaderSize + len(item.Data)
		}
		require.True(t, err != nil || size == len(body))
	})
}
