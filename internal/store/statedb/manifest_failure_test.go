package statedb

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedManifestWriteExitsWithoutAPanic(t *testing.T) {
	const childVariable = "TESSALY_TEST_FAIL_MANIFEST"
	if os.Getenv(childVariable) != "" {
		var isFull atomic.Bool
		db, err := Open(buildOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
				return syscall.ENOSPC
			}
			return nil
		}))))
		require.NoError(t, err)
		isFull.Store(true)
		writeIndex(t, db, 1, 1)
		require.NoError(t, db.Close())
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput()
	require.Equal(t, 1, child.ProcessState.ExitCode(), "output=%s", output)
	require.Regexp(t, "state database failed: .*no space left", string(output))
}
