package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzClaimOwnership requires that no content of the owner file lets two nodes use one data directory.
func FuzzClaimOwnership(f *testing.F) {
	directory := &dataDirectory{path: f.TempDir()}
	first, second := directoryOwner{ownerFormatVersion, "cluster", "a1"}, directoryOwner{ownerFormatVersion, "cluster", "b1"}
	require.NoError(f, directory.claimOwnership(first))
	seed, err := os.ReadFile(directory.locate(ownerFileName))
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte("null"))
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(directory.locate(ownerFileName), content, 0o600))
		require.False(t, directory.claimOwnership(first) == nil && directory.claimOwnership(second) == nil)
	})
}
