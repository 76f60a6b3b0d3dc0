package token_test

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
)

// The vectors were computed outside Go from the documented layout: expiry 2030-01-01, slot 0x1234, and
// the secret bytes 0 to 23. Issued tokens depend on them, so they never change.
const (
	vectorToken   = "tsr_afynxweaci2aaaicamcakbqhbaequcymbuha6earcijrifiwc54bk2vv"
	vectorID      = "tid1_odn5raasgtt22eij6rmtaufk7blx7xu55dqa"
	version2Token = "tsr_ajynxweaci2aaaicamcakbqhbaequcymbuha6earcijrifiwc7y7zszc"
)

func TestFormatVector(t *testing.T) {
	var secret [token.SecretSize]byte
	for index := range secret {
		secret[index] = byte(index)
	}
	expiry := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	text, id := token.Build(0x1234, token.ExpiryAt(expiry), secret)
	require.Equal(t, vectorToken, text)
	require.Equal(t, vectorID, id.String())
	require.Equal(t, token.Slot(0x1234), id.Slot())
	require.Equal(t, expiry, id.Expiry().Time())

	parsed, err := token.Parse(vectorToken)
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	parsed, err = token.ParseID(vectorID)
	require.NoError(t, err)
	require.Equal(t, id, parsed)
}

func TestSlotVectors(t *testing.T) {
	// XXH64 of "" is 0xef46db3751d8e999, and of "abc" 0x44bc2cf5ad770999.
	require.Equal(t, token.Slot(0xe999), token.SlotOf(""))
	require.Equal(t, token.Slot(0x0999), token.SlotOf("abc"))
	require.Equal(t, uint32(9), token.SlotOf("abc").Shard(12))
	require.Equal(t, uint64(0x0999_ffff_ffff_ffff), token.BuildUID(0x0999, math.MaxUint64))
	require.NotZero(t, token.BuildUID(0, 0))
}

func TestParseNamesTheCauseAndOmitsTheText(t *testing.T) {
	for text, expected := range map[string]string{
		"":                               "prefix",
		vectorID:                         "prefix",
		vectorToken[:59]:                 "length=59, expected 60",
		vectorToken + "\n":               "length=61",
		vectorToken[:59] + "A":           "outside a-z and 2-7",
		vectorToken[:59] + "\n":          "outside a-z and 2-7",
		version2Token:                    "version=2",
		"tsr_" + strings.Repeat("a", 56): "checksum mismatch",
	} {
		_, err := token.Parse(text)
		require.ErrorIs(t, err, token.ErrMalformed)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), vectorToken[20:30])
	}
}

func TestEverySingleCharacterChangeIsDetected(t *testing.T) {
	for index := range len(vectorToken) {
		for character := range 256 {
			changed := []byte(vectorToken)
			changed[index] = byte(character)
			_, err := token.Parse(string(changed))
			require.Equal(t, string(changed) == vectorToken, err == nil, "index=%d character=%#x", index, character)
		}
	}
}

func TestParseIDAcceptsOnlyTheCanonicalForm(t *testing.T) {
	for text, expected := range map[string]string{
		vectorToken:          "is a token secret",
		"id":                 "prefix",
		vectorID[:40]:        "length=40, expected 41",
		vectorID[:40] + "b":  "not canonical",
		vectorID[:40] + "\n": "not canonical",
	} {
		_, err := token.ParseID(text)
		require.ErrorIs(t, err, token.ErrMalformedID)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), vectorToken[20:30])
	}
}

func TestGeneratedTokensDifferAndIDsSortByExpiry(t *testing.T) {
	first, earlierID := token.Generate(math.MaxUint16, 255)
	second, _ := token.Generate(math.MaxUint16, 255)
	_, laterID := token.Generate(0, 256)
	require.NotEqual(t, first, second)
	require.Negative(t, bytes.Compare(earlierID[:], laterID[:]))
}

func TestExpiryAtRoundsUpWithinItsRange(t *testing.T) {
	require.Equal(t, token.Expiry(10), token.ExpiryAt(time.Unix(10, 0)))
	require.Equal(t, token.Expiry(11), token.ExpiryAt(time.Unix(10, 1)))
	require.Zero(t, token.ExpiryAt(time.Unix(-5, 0)))
	require.Equal(t, token.Expiry(math.MaxUint32), token.ExpiryAt(time.Unix(1<<40, 0)))
}

func TestParseDoesNotAllocate(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(100, func() { _, _ = token.Parse(vectorToken) }))
}

func BenchmarkParse(b *testing.B) {
	for b.Loop() {
		_, _ = token.Parse(vectorToken)
	}
}

func FuzzBuildAndParse(f *testing.F) {
	f.Add(uint16(1), uint32(2), []byte("secret"))
	f.Fuzz(func(t *testing.T, slot uint16, expiry uint32, random []byte) {
		var secret [token.SecretSize]byte
		copy(secret[:], random)
		text, id := token.Build(token.Slot(slot), token.Expiry(expiry), secret)
		parsed, err := token.Parse(text)
		require.NoError(t, err)
		require.Equal(t, id, parsed)
		require.Equal(t, token.Slot(slot), id.Slot())
		require.Equal(t, token.Expiry(expiry), id.Expiry())
	})
}

func FuzzParseText(f *testing.F) {
	f.Add(vectorToken)
	f.Add(vectorID)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := token.Parse(text); err == nil {
			require.Regexp(t, `^tsr_[a-z2-7]{56}$`, text)
		}
		if id, err := token.ParseID(text); err == nil {
			require.Equal(t, text, id.String())
		}
	})
}
