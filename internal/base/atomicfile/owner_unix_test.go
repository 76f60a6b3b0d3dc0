//go:build unix

package atomicfile_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/atomicfile"
)

func TestReplacedFileKeepsItsOwner(t *testing.T) {
	// Only root can give a file to another user.
	userID, groupID := os.Geteuid(), os.Getegid()
	if userID == 0 {
		userID, groupID = 65534, 65533
	}
	path := filepath.Join(t.TempDir(), "keys.json")
	require.NoError(t, atomicfile.Create(path, []byte("first"), 0o600))
	require.NoError(t, os.Chown(path, userID, groupID))
	require.NoError(t, atomicfile.Write(path, []byte("second"), 0o600))
	var actual syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &actual))
	require.Equal(t, []int{userID, groupID}, []int{int(actual.Uid), int(actual.Gid)})
}
