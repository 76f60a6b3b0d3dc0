package requestid

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const testTag = "12345678"

func TestGeneratedIDIsBoundToItsRecords(t *testing.T) {
	revokeAccount := func(name string) *tessalyv1.Operation {
		return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeAccount{RevokeAccount: &tessalyv1.RevokeAccountRequest{Name: name}}}
	}
	revokePrefix := &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokePrefix{RevokePrefix: &tessalyv1.RevokePrefixRequest{Prefix: "a"}}}
	id := Generate(revokeAccount("a"))
	require.True(t, IsGeneratedFor(id, revokeAccount("a")))
	require.False(t, IsGeneratedFor(id, revokeAccount("b")))
	require.False(t, IsGeneratedFor(id, revokeAccount("a"), revokeAccount("b")))
	require.False(t, IsGeneratedFor(id, revokePrefix))
	require.False(t, IsGeneratedFor("chosen", revokeAccount("a")))

	for _, generated := range []string{AddTag(id, testTag), AddTag(id, ""), AddTag(RemoveTime(id), testTag), AddTag(RemoveTime(id), "")} {
		require.False(t, IsGeneratedForOthers(generated, revokeAccount("a")), "request_id=%s", generated)
		require.True(t, IsGeneratedForOthers(generated, revokeAccount("b")), "request_id=%s", generated)
	}
	for _, chosen := range []string{
		id, id + ".retry", id + ".rollback", AddTag(id, "") + ".2", AddTag(id, "") + "-2", AddTag(id, "") + ".rollback", AddTag("chosen", ""),
		"0123456789ABCDEF0123456789ABCDEF.20270101", "ORDER000000000000000000000012345.20270109", "chosen.",
	} {
		require.False(t, IsGeneratedForOthers(chosen, revokeAccount("b")), "request_id=%s", chosen)
	}
}

// A caller that copies the ID from an error message would omit a trailing separator.
func TestIDWithAnEmptyTagIsAlphanumeric(t *testing.T) {
	require.Regexp(t, "^[0-9A-V]+$", AddTag(Generate(), ""))
}

// The third release passes everything before the separator to the decoder.
func TestMarkersDecodeToNoByte(t *testing.T) {
	id := Generate()
	for _, marker := range []string{untaggedMarker, taggedMarker} {
		decoded, err := encoding.DecodeString(id + marker)
		require.NoError(t, err)
		require.Equal(t, decodeID(id), decoded)
	}
}

func TestOnlyATruncatedTagFailsTheCheck(t *testing.T) {
	id, deletion := Generate(), &tessalyv1.Operation{Kind: &tessalyv1.Operation_DeleteAccount{DeleteAccount: new(tessalyv1.DeleteAccountRequest)}}
	revocation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: new(tessalyv1.RevokeTokenRequest)}}
	tagged := AddTag(id, testTag)
	for length := len(id + taggedMarker); length < len(tagged); length++ {
		require.Error(t, CheckTag(tagged[:length], deletion), "length=%d", length)
		require.NoError(t, CheckTag(tagged[:length], revocation), "length=%d", length)
	}
	for _, complete := range []string{"", id, tagged, tagged + "-2", AddTag(id, ""), "chosen" + taggedMarker} {
		require.NoError(t, CheckTag(complete, deletion))
	}
}

func TestIDsAreDistinctAndOrderedByTime(t *testing.T) {
	first := Generate()
	require.Regexp(t, "^[0-9A-V]{32}$", first)
	require.NotEqual(t, first, Generate())
	time.Sleep(2 * time.Millisecond)
	require.Less(t, first[:OrderedPrefixLength], Generate()[:OrderedPrefixLength])
}
