package logentry

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/core/token"
)

func collectPackedRows(packed []byte) (rows [][2]string, err error) {
	err = UnpackRows(packed, func(key, value []byte) error {
		rows = append(rows, [2]string{string(key), string(value)})
		return nil
	})
	return rows, err
}

// One packer fills several chunks, each of which must decode alone.
func TestPackedRowsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var packer RowPacker
		for range 3 {
			var packed []byte
			var expected [][2]string
			for range rapid.IntRange(0, 20).Draw(t, "row_count") {
				key := strings.Repeat("a", rapid.IntRange(0, 300).Draw(t, "prefix_length")) + rapid.String().Draw(t, "suffix")
				value := rapid.String().Draw(t, "value")
				packed, expected = packer.AppendRow(packed, []byte(key), []byte(value)), append(expected, [2]string{key, value})
			}
			actual, err := collectPackedRows(packed)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestPackedRowsHoldAnAccountNameOnce(t *testing.T) {
	var packer RowPacker
	name := strings.Repeat("n", 100)
	packed := packer.AppendRow(nil, TokenKey(KindToken, name, 1, token.ID{1}), nil)
	require.Len(t, packer.AppendRow(packed, TokenKey(KindToken, name, 1, token.ID{2}), nil), len(packed)+3+token.IDSize)
}

func TestUnpackRowsReportsErrors(t *testing.T) {
	packed := new(RowPacker).AppendRow(nil, []byte("key"), []byte("value"))
	for length := 2; length < len(packed); length++ {
		_, err := collectPackedRows(packed[:length])
		require.ErrorContains(t, err, "offset=1", "length=%d", length)
	}
	_, err := collectPackedRows(append(packed, 4, 0, 0))
	require.ErrorContains(t, err, "malformed", "the shared prefix exceeds the previous key")
	_, err = collectPackedRows([]byte{packedRowsVersion + 1})
	require.ErrorContains(t, err, "version=2")
	expected := errors.New("visit failed")
	require.ErrorIs(t, UnpackRows(packed, func(_, _ []byte) error { return expected }), expected)
}

// FuzzUnpackRows requires that whatever decodes gives the same rows when it is packed again.
func FuzzUnpackRows(f *testing.F) {
	var packer RowPacker
	f.Add(packer.AppendRow(packer.AppendRow(nil, []byte("key1"), []byte("value")), []byte("key2"), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, _ := collectPackedRows(data)
		var packer RowPacker
		var packed []byte
		for _, row := range expected {
			packed = packer.AppendRow(packed, []byte(row[0]), []byte(row[1]))
		}
		actual, err := collectPackedRows(packed)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
