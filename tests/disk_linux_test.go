package tests

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// A limit on the file size stands for a full disk, because mounting a small one needs privileges.
func TestFullDiskStopsOnlyItsNodeAndLosesNothing(t *testing.T) {
	t.Parallel()
	const fileSizeLimit = 256 << 10
	for expectedCause, overrides := range map[string]map[string]any{
		"raft": nil,
		// Each log segment stays below the limit, and a flushed memtable exceeds it.
		"state database": {"raft.segment_size": "64KiB", "store.memtable_size": "1MiB", "store.flush_interval": "1h"},
	} {
		t.Run(expectedCause, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{ConfigOverrides: overrides})
			load := c.startSteadyLoad()
			c.commitWrite(client.CreateAccount{Name: ledgerAccount})
			c.pinLeader(ledgerAccount, "c1")
			require.NoError(t, unix.Prlimit(c.getNode("c1").PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: fileSizeLimit, Max: fileSizeLimit}, nil))
			c.waitUntil(func() error {
				document := make([]byte, 16<<10)
				_, _ = rand.Read(document)
				c.commitWrite(client.IssueToken{Account: ledgerAccount, Document: document})
				if err := c.Refresh(); err != nil || c.getNode("c1").Crashed {
					return err
				}
				return fmt.Errorf("node=c1 is running with file_size_limit=%d, expected it to exit", fileSizeLimit)
			})
			require.Contains(t, c.readLog("c1"), "add disk space")
			require.Regexp(t, `stopping after a failure.*`+expectedCause, c.readLog("c1"))
			load.waitForProgress()

			c.startNodes("c1")
			c.requireCompleteReplica("c1", load)
		})
	}
}
