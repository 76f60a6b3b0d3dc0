package token_test

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
)

func TestEverySpellingOfASHA256GivesTheSecretsDigest(t *testing.T) {
	// The Base64 form of this secret's SHA-256 differs between the two alphabets.
	const secret = "sk_live_4"
	hash := sha256.Sum256([]byte(secret))
	require.NotEqual(t, base64.StdEncoding.EncodeToString(hash[:]), base64.URLEncoding.EncodeToString(hash[:]))
	expected, isImportable := token.ComputeImportedDigest(secret)
	require.True(t, isImportable)
	hexText := hex.EncodeToString(hash[:])
	for _, text := range []string{
		hexText, strings.ToUpper(hexText), `\x` + hexText, base64.StdEncoding.EncodeToString(hash[:]),
		base64.RawStdEncoding.EncodeToString(hash[:]), base64.URLEncoding.EncodeToString(hash[:]), base64.RawURLEncoding.EncodeToString(hash[:]),
	} {
		actual, err := token.ParseSHA256(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	require.True(t, expected.ID().IsDigestID())
	require.False(t, expected.BuildID(expected.Slot(), token.NoExpiry).IsDigestID())
}

func TestParseSHA256RejectsOtherTextWithoutQuotingIt(t *testing.T) {
	empty := sha256.Sum256(nil)
	for _, text := range []string{
		"sk_live_secret", strings.Repeat("g", 64), strings.Repeat("ab", 20), strings.Repeat("*", 43), strings.Repeat("A", 41) + "\r\n",
		hex.EncodeToString(empty[:]),
	} {
		_, err := token.ParseSHA256(text)
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), text)
	}
}

func TestTextsThatNoImportMakesValid(t *testing.T) {
	for _, text := range []string{"", token.Prefix + "x", strings.Repeat("x", token.MaxImportedLength+1)} {
		_, isImportable := token.ComputeImportedDigest(text)
		require.False(t, isImportable, "length=%d", len(text))
	}
}

func TestAnyWhiteSpaceMayFollowTheBearerScheme(t *testing.T) {
	for text, expected := range map[string]string{"Bearer  a": "a", "bearer\ta": "a", "Bearer\u00a0 a": "a", "Bearera": "Bearera", "Bearer": "Bearer"} {
		require.Equal(t, expected, token.UnwrapSecret(text))
	}
}

func TestWhiteSpaceInsideQuotesDoesNotEndUnwrapping(t *testing.T) {
	for text, expected := range map[string]string{`" Bearer a"`: "a", `" 'a' "`: "a", `"Bearer 'a' "`: "a", `" a "`: " a ", `" ' a' "`: " a"} {
		require.Equal(t, expected, token.UnwrapSecret(text), text)
	}
}
