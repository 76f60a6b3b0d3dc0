package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Earlier releases open a directory only with format_version=1 to 3.
func TestUpgradedStoreDirectoryIsClosedToEarlierReleases(t *testing.T) {
	directory := &dataDirectory{path: t.TempDir()}
	require.NoError(t, os.WriteFile(directory.locate(ownerFileName), []byte(`{"format_version":1,"cluster_id":"cluster","node_name":"a1"}`), 0o600))
	for range 2 {
		require.NoError(t, directory.claimOwnership(directoryOwner{ownerFormatVersion, "cluster", "a1"}))
		require.NoError(t, directory.preventDowngrade())
		content, err := os.ReadFile(directory.locate(ownerFileName))
		require.NoError(t, err)
		require.JSONEq(t, `{"format_version":4,"cluster_id":"cluster","node_name":"a1"}`, string(content))
	}
}
