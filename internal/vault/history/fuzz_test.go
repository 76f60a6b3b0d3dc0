package history

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

func FuzzParseManifest(f *testing.F) {
	keys, err := keyring.Generate()
	require.NoError(f, err)
	signed, err := signManifest(keys, &vaultpb.Manifest{Copy: "a", Number: 1})
	require.NoError(f, err)
	f.Add(signed.encoded)
	f.Add(append(bytes.Clone(signed.encoded), 0x18, 1))
	options := Options{Copy: "a", Keys: keys}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, err := options.parseManifest(0, encoded)
		require.Equal(t, bytes.Equal(encoded, signed.encoded), err == nil)
	})
}

func FuzzRowPrefix(f *testing.F) {
	f.Add(logentry.NameKey(logentry.KindAccount, "a"), logentry.NameKey(logentry.KindAccount, "a\x00\x06"))
	f.Add(logentry.OwnerKey(logentry.KindAccountDocument, "a", 1), logentry.OwnerKey(logentry.KindToken, "a", 1))
	f.Add(logentry.NameKey(logentry.KindPrefixRevocation, ""), logentry.NameKey(logentry.KindPrefixRevocation, "a"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if len(first) > 0 && len(second) > 0 {
			prefix := appendRowPrefix(nil, 1, first)
			decoded, _ := decodeRowPrefix(prefix)
			require.Equal(t, first, decoded)
			require.Equal(t, bytes.Equal(first, second), bytes.HasPrefix(appendRowPrefix(nil, 1, second), prefix))
		}
	})
}

// FuzzDeriveRecords indexes any entry that decodes. No two of its records may share a nonce.
func FuzzDeriveRecords(f *testing.F) {
	f.Add(logentry.Encode(&logentry.Entry{
		Sequence:   1,
		Mutations:  []*logentry.Mutation{{Key: logentry.OwnerKey(logentry.KindAccountDocument, "a/b/c", 1), Value: []byte("x")}, {Key: []byte{1}, Type: 1}},
		Operations: []*logentry.OperationRecord{{Name: "a/b/c"}, {MutationCount: 9}},
	}))
	block, err := aes.NewCipher(make([]byte, 32))
	require.NoError(f, err)
	valueCipher, err := cipher.NewGCM(block)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entry, err := logentry.Decode(encoded)
		if err != nil {
			return
		}
		frame := decodedFrame{Frame: segment.Frame{Items: []segment.Item{{Offset: 16, Data: encoded}}}, entries: []*logentry.Entry{entry}}
		records, err := deriveRecords(valueCipher, nil, frame)
		require.NoError(t, err)
		nonces := map[string]bool{}
		for _, record := range records {
			nonces[string(record.value[:locationSize])] = true
		}
		require.Len(t, nonces, len(records))
	})
}
