package requestid

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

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

	const tag = "12345678"
	require.False(t, IsGeneratedForOthers(AddTag(id, tag), revokeAccount("a")))
	require.True(t, IsGeneratedForOthers(AddTag(id, tag), revokeAccount("b")))
	require.True(t, IsGeneratedForOthers(AddTag(RemoveTime(id), tag), revokeAccount("b")))
	for _, chosen := range []string{id, id + ".retry", "0123456789ABCDEF0123456789ABCDEF.20270101", "chosen."} {
		require.False(t, IsGeneratedForOthers(chosen, revokeAccount("b")), "request_id=%s", chosen)
	}
}

// A caller that copies the ID from an error message would omit a trailing separator.
func TestEmptyTagLeavesTheIDUnchanged(t *testing.T) {
	id := Generate()
	require.Equal(t, id, AddTag(id, ""))
}

func TestIDsAreDistinctAndOrderedByTime(t *testing.T) {
	first := Generate()
	require.Regexp(t, "^[0-9A-V]{32}$", first)
	require.NotEqual(t, first, Generate())
	time.Sleep(2 * time.Millisecond)
	require.Less(t, first[:OrderedPrefixLength], Generate()[:OrderedPrefixLength])
}
