package registry

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecompressDocument(f *testing.F) {
	f.Add(CompressDocument(bytes.Repeat([]byte("policy "), 200)))
	f.Add(CompressDocument([]byte("short")))
	f.Fuzz(func(t *testing.T, data []byte) {
		document, _ := DecompressDocument(data)
		require.LessOrEqual(t, len(document), MaxDocumentSize)
		if len(data) <= MaxDocumentSize {
			document, err := DecompressDocument(CompressDocument(data))
			require.NoError(t, err)
			require.Equal(t, string(data), string(document))
		}
	})
}

func FuzzParseReservedScope(f *testing.F) {
	for _, seed := range []string{"tessaly:check", "tessaly:read:payments/", "tessaly:write:", "tessaly:revoker"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, scope string) {
		if permission, prefix, ok := parseReservedScope(scope); ok && prefix == "" {
			require.Equal(t, permission.String(), scope)
		} else if ok {
			require.Equal(t, permission.String()+":"+prefix, scope)
		}
	})
}
