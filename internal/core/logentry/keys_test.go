package logentry_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

var vectorID = token.ID(bytes.Repeat([]byte{0xee}, token.IDSize))

// encodeKey is the inverse of ParseKey. It returns nil for a kind whose layout ParseKey ignores.
func encodeKey(key logentry.Key) []byte {
	switch name := string(key.Name); key.Kind {
	case logentry.KindPrefixRevocation, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation, logentry.KindAccount:
		return logentry.NameKey(key.Kind, name)
	case logentry.KindTokenRevocation, logentry.KindTokenMarker:
		return logentry.IDKey(key.Kind, key.TokenID)
	case logentry.KindAccountDocument:
		return logentry.OwnerKey(key.Kind, name, key.UID)
	case logentry.KindToken, logentry.KindTokenDocument:
		return logentry.TokenKey(key.Kind, name, key.UID, key.TokenID)
	case logentry.KindDeletedAccount:
		return logentry.DeletedAccountKey(key.DeleteTime, name, key.UID)
	default:
		return nil
	}
}

func TestKeyFormatVectors(t *testing.T) {
	name, owner, id := []byte("a/b"), "612f62"+"00"+"0000000000000102", strings.Repeat("ee", token.IDSize)
	for expected, key := range map[string]logentry.Key{
		"02612f62":                   {Kind: logentry.KindPrefixRevocation, Name: name},
		"03612f62":                   {Kind: logentry.KindAccountRevocation, Name: name},
		"04612f62":                   {Kind: logentry.KindAccountTokensRevocation, Name: name},
		"05" + id:                    {Kind: logentry.KindTokenRevocation, TokenID: vectorID},
		"06612f62":                   {Kind: logentry.KindAccount, Name: name},
		"07" + owner + id:            {Kind: logentry.KindToken, Name: name, UID: 0x102, TokenID: vectorID},
		"10" + owner:                 {Kind: logentry.KindAccountDocument, Name: name, UID: 0x102},
		"11" + owner + id:            {Kind: logentry.KindTokenDocument, Name: name, UID: 0x102, TokenID: vectorID},
		"20" + id:                    {Kind: logentry.KindTokenMarker, TokenID: vectorID},
		"210000000000000009" + owner: {Kind: logentry.KindDeletedAccount, Name: name, UID: 0x102, DeleteTime: 9},
	} {
		require.Equal(t, expected, hex.EncodeToString(encodeKey(key)))
		parsed, err := logentry.ParseKey(encodeKey(key))
		require.NoError(t, err)
		require.Equal(t, key, parsed)
		require.Equal(t, slices.Contains([]string{"06", "07", "10", "11"}, expected[:2]), key.Kind.IsRestorable(), expected)
	}
	for expected, key := range map[string][]byte{
		"01":                     logentry.SingletonKey(logentry.KindWatermark),
		"2200000007ab":           logentry.BucketKey(logentry.KindRequest, 7, []byte{0xab}),
		"2300000007":             logentry.BucketKey(logentry.KindQuota, 7, nil),
		"24":                     logentry.SingletonKey(logentry.KindRoster),
		"25":                     logentry.SingletonKey(logentry.KindPrefixLengths),
		"26":                     logentry.SingletonKey(logentry.KindSweepCursor),
		"27":                     logentry.SingletonKey(logentry.KindRestoreFences),
		"286a":                   logentry.NameKey(logentry.KindRestoreJob, "j"),
		"2900000000000000070661": logentry.FencedWriteKey(7, logentry.NameKey(logentry.KindAccount, "a")),
	} {
		require.Equal(t, expected, hex.EncodeToString(key))
	}
}

func TestParseKeyRefusesAWrongLayout(t *testing.T) {
	tokenKey := logentry.TokenKey(logentry.KindToken, "a", 1, vectorID)
	for _, key := range [][]byte{
		nil,
		tokenKey[:len(tokenKey)-1],
		append(logentry.IDKey(logentry.KindTokenMarker, vectorID), 0),
		logentry.OwnerKey(logentry.KindAccountDocument, "", 1),
		logentry.SingletonKey(logentry.KindDeletedAccount),
	} {
		_, err := logentry.ParseKey(key)
		require.ErrorContains(t, err, "parse row key", "key=%x", key)
	}
}

// A range of names is one range of keys only if no UID can reorder two names.
func TestOwnerKeysAreInNameOrder(t *testing.T) {
	names := rapid.StringMatching(`[a/~]{1,3}`)
	rapid.Check(t, func(t *rapid.T) {
		name, bound := names.Draw(t, "name"), names.Draw(t, "bound")
		key := logentry.OwnerKey(logentry.KindToken, name, rapid.Uint64().Draw(t, "uid"))
		require.Equal(t, name < bound, bytes.Compare(key, logentry.NameKey(logentry.KindToken, bound)) < 0)
	})
}

func TestPrefixEnd(t *testing.T) {
	prefix := []byte{1, 2, 0xff}
	require.Equal(t, []byte{1, 3}, logentry.PrefixEnd(prefix))
	require.Equal(t, []byte{1, 2, 0xff}, prefix)
	require.Nil(t, logentry.PrefixEnd([]byte{0xff}))
	require.Nil(t, logentry.PrefixEnd(nil))
}

func FuzzParseKey(f *testing.F) {
	f.Add(logentry.TokenKey(logentry.KindToken, "a", 1, vectorID))
	f.Add(logentry.DeletedAccountKey(9, "a", 1))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if key, err := logentry.ParseKey(encoded); err == nil && encodeKey(key) != nil {
			require.Equal(t, encoded, encodeKey(key))
		}
	})
}
