package importfile

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func encodeUTF16(t *testing.T, order unicode.Endianness, text string) string {
	encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func TestTextIsDecodedExactlyAtAnyReadSize(t *testing.T) {
	for _, expected := range []string{"", "a", "\U0001F600", strings.Repeat("a\u00e9\ufffd\U0001F600", 3000)} {
		littleEndian, bigEndian := encodeUTF16(t, unicode.LittleEndian, expected), encodeUTF16(t, unicode.BigEndian, expected)
		for _, encoded := range []string{expected, ByteOrderMark + expected, littleEndian, bigEndian} {
			for _, input := range []io.Reader{strings.NewReader(encoded), iotest.OneByteReader(strings.NewReader(encoded))} {
				actual, err := io.ReadAll(NewTextReader(input))
				require.NoError(t, err)
				require.Equal(t, expected, string(actual))
			}
		}
	}
}

// Each "?" is replaced with code units that encode no character. A revocation does not use its document.
func TestUnpairedSurrogateInAUTF16FileIsRefused(t *testing.T) {
	for _, content := range []string{
		"account,sha256,revoked,document\na,$1,f,x?y\na,$2,t,?\na,$2,f,\ufffd\na,$1,f,?",
		`{"account": "a", "sha256": "$1", "document": "x?y"}
		{"sha256": "$2", "revoked": true, "document": "?"}
		{"account": "a", "sha256": "$2", "document": "\ufffd"}
		{"account": "a", "sha256": "$1", "document": {"key": "?"}}`,
	} {
		for _, codeUnits := range []string{"\x3d\xd8", "\x00\xde", "\x00\xde\x3d\xd8"} {
			encoded := strings.ReplaceAll(encodeUTF16(t, unicode.LittleEndian, expandDigests(content)), "?\x00", codeUnits)
			lines := slices.Collect(ReadTokenLines(strings.NewReader(encoded)))
			require.Len(t, lines, 4)
			require.ErrorContains(t, lines[0].Err, "unpaired surrogate")
			require.NoError(t, lines[1].Err)
			require.Equal(t, "\ufffd", string(lines[2].Token.Document))
			require.ErrorContains(t, lines[3].Err, "unpaired surrogate")
		}
	}
}

func TestUTF16FileThatEndsInACodeUnitIsRefused(t *testing.T) {
	encoded := encodeUTF16(t, unicode.BigEndian, expandDigests("account,sha256,document\na,$1,xy"))
	lines := slices.Collect(ReadTokenLines(strings.NewReader(encoded[:len(encoded)-1])))
	require.Len(t, lines, 1)
	require.ErrorContains(t, lines[0].Err, "document is not UTF-8")
}
