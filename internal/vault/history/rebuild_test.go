package history_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// countReplayedManifests opens and closes an archive.
func (f *fixture) countReplayedManifests(options history.Options) (manifestCount int) {
	options.ReportProgress = func(step string) { manifestCount += strings.Count(step, "rebuilding the index") }
	require.NoError(f, f.tryOpen(options))
	return manifestCount
}

func TestRebuildResumesAfterAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := newFixture(t, 1, useFileSystem(fileSystem))
	for range 9 {
		f.write(5)
	}
	resumed := f.options
	f.options.ReportProgress = func(step string) {
		if strings.Contains(step, " manifest=6 ") {
			f.clock.Advance(time.Minute)
		} else if strings.Contains(step, " manifest=7 ") {
			// The flush is asynchronous.
			require.Eventually(t, func() bool {
				useFileSystem(fileSystem.CrashClone(vfs.CrashCloneCfg{}))(&resumed)
				return f.countReplayedManifests(resumed) == 4
			}, time.Minute, time.Millisecond)
		}
	}
	f.reopen("/data/index")
	require.NotSame(t, f.options.FS, resumed.FS)
	f.options = resumed
	f.reopen()
	f.requireState(45)
	f.requireIntact()
}

func TestResumedRebuildSkipsNoDamage(t *testing.T) {
	f := newFixture(t, 1)
	for range 5 {
		f.write(10)
	}
	f.close()
	f.flipByte(f.listFiles("segments")[1], 900)
	require.NoError(t, f.options.FS.RemoveAll("/data/index"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupted := f.options
	interrupted.ReportProgress = func(step string) {
		if strings.Contains(step, " manifest=5 ") {
			cancel()
		}
	}
	_, err := history.Open(ctx, interrupted)
	require.ErrorIs(t, err, context.Canceled)
	f.open()
	require.Equal(t, [][2]uint64{{11, 20}}, listGapBounds(f.shard.ListGaps()))
}

func TestFailedReadsAtAStartDoNotDiscardTheIndex(t *testing.T) {
	f, _, store := newUnreadableFixture(t)
	f.close()
	store.isFailing = true
	require.ErrorIs(t, f.tryOpen(f.options), objectstore.ErrUnreadable)
	store.isFailing = false
	require.Equal(t, 1, f.countReplayedManifests(f.options))
}
