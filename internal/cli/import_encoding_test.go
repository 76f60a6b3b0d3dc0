package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tessaly/registry/internal/cli/importfile"
)

func TestAccountAndReissueFilesRefuseAnUnpairedSurrogate(t *testing.T) {
	readLine := func(text string) []byte {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		lines := importfile.NewLineReader(strings.NewReader(strings.ReplaceAll(encoded, "?\x00", "\x3d\xd8")))
		require.True(t, lines.Scan())
		return lines.GetLine()
	}
	for _, document := range []string{`"x?y"`, `"x\ud83dy"`} {
		_, err := parseAccountLine(readLine(`{"name": "a", "document": ` + document + "}"))
		require.ErrorContains(t, err, "unpaired surrogate")
		_, err = parseReissueLine(readLine(`{"account": "a", "document": `+document+"}"), 1)
		require.ErrorContains(t, err, "unpaired surrogate")
	}
}
