package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// A copy of the disk and the runtime directory, followed by a gap in time, stands for a snapshot of the memory. The two running
// voters are then in the same state as after a pause of one while the third is down. See journal/bug-memory-snapshot-votes.md.
func TestVoterFromAMemorySnapshotLosesNoUnarchivedWrite(t *testing.T) {
	t.Parallel()
	c := startColdCluster(t)
	holder := c.waitForLeader(0)
	restored, lagging := c.listOtherNodes(holder)[0], c.listOtherNodes(holder)[1]
	c.setEndedReport(restored, c.archived)
	snapshot := restored.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	lagging.setIsolated(true)
	holder.write(buildCreateAccount("acknowledged", nil))
	holder.setIsolated(true)
	restored.setIsolated(true)
	holder.stop()
	restored.stop()
	c.peerReports.Clear()

	// Nobody leads until the gap is handled.
	c.pinnedLeader.Store(holder)
	restored.fs = snapshot
	restored.setIsolated(false)
	lagging.setIsolated(false)
	restored.start()
	waitUntil(t, "the replica has resumed", restored.getRaft().IsVerified)
	waitUntil(t, "the store has read its clock", func() bool { return restored.store.getRunningTime() > 0 })
	restored.clock.SetOffset(time.Minute)
	waitUntil(t, "the gap is handled", func() bool { return !restored.store.hasTimeGap() })
	c.pinnedLeader.Store(nil)

	leader := c.waitForLeader(0)
	waitUntil(t, "both voters have compared their histories with the vault", func() bool {
		for _, copyName := range []string{"a", "b", "c"} {
			restored.reportHead(copyName, c.archived)
			lagging.reportHead(copyName, c.archived)
		}
		return restored.hasEndedWait() && lagging.hasEndedWait()
	})
	c.setEndedReport(restored, c.archived)
	c.setEndedReport(lagging, c.archived)
	leader.read(buildGetAccount("later", leader.write(buildCreateAccount("later", nil)).GetRevision()))
	view, err := leader.store.db.NewView(0)
	require.NoError(t, err)
	defer view.Close()
	_, isFound, err := view.Get(logentry.NameKey(logentry.KindAccount, "acknowledged"))
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isFound, "the shard serves without an acknowledged write") })
}
