package history_test

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/indexfile"
)

// newFiledFixture returns an archive with segmentCount segments of 10 entries, and an index file for every two manifests.
func newFiledFixture(t *testing.T, segmentCount int) *fixture {
	f := newFixture(t, 1, useIndexFiles(2))
	for range segmentCount {
		f.write(10)
	}
	f.maintainIndexFiles()
	return f
}

func (f *fixture) requireEveryState() {
	for sequence := range f.shard.GetHead().GetSequence() {
		f.requireState(sequence + 1)
	}
}

func TestNewNodeReplaysOnlyTheManifestsWithoutAFile(t *testing.T) {
	f := newFiledFixture(t, 9)
	recordCount, err := f.shard.CountLocalRecords()
	require.NoError(t, err)
	require.Zero(t, recordCount)
	f.write(10)
	f.close()
	require.NoError(t, f.options.FS.RemoveAll("/data"))
	require.Equal(t, 1, f.countReplayedManifests(f.options))
	f.open()
	f.requireEveryState()
}

func TestEveryChangedByteOfAnIndexFileIsRepaired(t *testing.T) {
	t.Parallel()
	f := newFiledFixture(t, 1)
	for offset := 0; offset < len(f.readFile(f.listFiles("index")[0])); offset += 37 {
		damaged := f.listFiles("index")[0]
		f.flipByte(damaged, offset)
		online, err := f.archive.Verify(t.Context())
		require.NoError(t, err)
		require.Empty(t, online[0].Damage)
		require.EqualValues(t, 1, online[0].RepairedIndexRecords, "offset=%d", offset)
		f.requireState(10)
		require.NoError(t, f.options.FS.Remove(damaged))
	}
}

func TestQueryFailsUntilItsDamagedFileIsRebuilt(t *testing.T) {
	f := newFiledFixture(t, 3)
	f.flipByte(f.listFiles("index")[0], 600)
	f.reopen()
	_, err := f.shard.ReadEntries(t.Context(), 1)
	for _, rowErr := range f.shard.ReadAllRows(t.Context(), 10) {
		err = rowErr
	}
	require.ErrorIs(t, err, indexfile.ErrUnavailable)
	require.Empty(t, f.shard.ListReadDamage())
	f.maintainIndexFiles()
	f.requireEveryState()
	require.Empty(t, f.shard.ListGaps())
}

func TestNewNodeNoticesThatAFileIsGoneAtItsSecondStart(t *testing.T) {
	f := newFiledFixture(t, 6)
	f.reopen("/data")
	f.reopen(f.listFiles("index")[1])
	f.requireEveryState()
}

func TestFileUnderAnotherFilesNameIsIgnored(t *testing.T) {
	f := newFiledFixture(t, 5)
	paths := f.listFiles("index")
	f.writeFile(paths[1], f.readFile(paths[0]))
	f.writeFile(path.Dir(paths[0])+"/foreign", []byte("foreign"))
	f.reopen()
	f.requireEveryState()
}

func TestFileIsIgnoredIfTheChainLosesTheManifestsThatItWasBuiltUnder(t *testing.T) {
	f := newFixture(t, 1, useIndexFiles(4))
	for range 3 {
		f.write(10)
	}
	restoreFiles := f.hideFiles(f.listFiles("segments")[1])
	f.signLosses()
	f.maintainIndexFiles()
	restoreFiles()
	f.reopen(append(f.listFiles("manifests")[4:], "/data")...)
	require.Empty(t, f.shard.ListGaps())
	f.requireEveryState()
}

func TestFilesOfTwoChainsInOneDirectoryLeaveAGap(t *testing.T) {
	f := newFiledFixture(t, 1)
	kept := map[string][]byte{}
	for _, path := range slices.Concat(f.listFiles("manifests"), f.listFiles("segments"), f.listFiles("index")) {
		kept[path] = f.readFile(path)
	}
	f.generate(50)
	f.replaceChain(50, 58, 60)
	f.open()
	f.maintainIndexFiles()
	for path, content := range kept {
		require.NoError(t, f.options.FS.MkdirAll(f.options.FS.PathDir(path), 0o700))
		f.writeFile(path, content)
	}
	f.reopen("/data")
	require.Equal(t, [][2]uint64{{11, 58}}, listGapBounds(f.shard.ListGaps()))
	f.backfill(f.shard.ListGaps()[0])
	f.requireEveryState()
}

func TestFiledUncheckedImageHidesNoRowsOfALaterBuild(t *testing.T) {
	f := newFiledFixture(t, 1)
	require.NoError(t, f.shard.WriteUncheckedImage(t.Context(), yieldOnce(f.log.ComputeRows(10))))
	f.maintainIndexFiles()
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.requireState(10)
}

// TestMigrationSurvivesAPowerLossAtEveryWrite starts from a local index of the whole history, with the counter of an earlier release.
func TestMigrationSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	var crashes []*vfs.MemFS
	disk, isMigrating := vfs.NewCrashableMem(), false
	var f *fixture
	f = newFixture(t, 1, useIndexFiles(3), useFileSystem(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArchiveWrite(operation) && isMigrating {
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * f.random.IntN(3), RNG: f.random}))
		}
		return nil
	}))))
	for range 3 {
		f.write(5)
		require.NoError(t, f.shard.BuildImage(t.Context()))
	}
	require.NoError(t, f.shard.SetIndexedManifestNumber(len(f.listFiles("manifests"))))
	f.close()
	isMigrating = true
	f.open()
	f.maintainIndexFiles()
	f.reopen()
	isMigrating = false
	for _, crashed := range crashes {
		recovered := &fixture{TB: t, options: f.options, log: f.log}
		useFileSystem(crashed)(&recovered.options)
		recovered.open()
		recovered.requireEveryState()
		recovered.maintainIndexFiles()
		require.Len(t, recovered.listFiles("index"), 3)
		recovered.requireEveryState()
		recovered.close()
	}
}

func TestIndexFilesAreLockedAndExpireWithTheirSegments(t *testing.T) {
	t.Parallel()
	f, store := newLockingFixture(t)
	useIndexFiles(3)(&f.options)
	f.reopen()
	var fileCounts []int
	for range 40 {
		f.runDays(1)
		f.maintainIndexFiles()
		fileCounts = append(fileCounts, len(f.listFiles("index")))
		f.requireState(f.shard.ListIntervals()[0].FirstSequence)
	}
	require.InDelta(t, fileCounts[29], fileCounts[39], 1)
	require.NoError(t, f.shard.ExtendRetention(t.Context(), 60*day))
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	for _, path := range f.listFiles("index")[10:] {
		require.Greater(t, store.locks[strings.TrimPrefix(path, "/objects/")].Sub(f.clock.Now()), 45*day, "path=%s", path)
	}
}

func TestForwardHistoryOfALargeRowHasEveryVersionOnce(t *testing.T) {
	t.Parallel()
	f, key := newFixture(t, 1, useIndexFiles(2)), logentry.NameKey(logentry.KindAccount, "busy")
	for index := range 400 {
		f.clock.Advance(time.Millisecond)
		f.log.Add(&logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{{Key: key, Value: historytest.GenerateBytes(f.random, 10<<10)}}})
		if index%103 == 102 {
			f.appendPending()
			require.NoError(t, f.shard.BuildImage(t.Context()))
		}
	}
	f.appendPending()
	f.maintainIndexFiles()
	versions := collect(t, f.shard.ScanKeyHistoryForward(t.Context(), key))
	require.Len(t, versions, 400)
	for index, version := range versions {
		require.EqualValues(t, index+1, version.Sequence)
	}
}

// nearlyFullDisk has a hundredth of its space left.
type nearlyFullDisk struct{ vfs.FS }

func (nearlyFullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 100 << 30}, nil
}

func TestMigrationOnANearlyFullDiskDeletesLocalRecordsAsItGoes(t *testing.T) {
	f := newFixture(t, 1, useIndexFiles(2), useFileSystem(nearlyFullDisk{vfs.NewMem()}))
	for range 7 {
		f.write(10)
	}
	var recordCounts []int
	f.options.Store = observedStore{Store: f.options.Store, afterCreate: func(string) {
		recordCount, err := f.shard.CountLocalRecords()
		require.NoError(t, err)
		recordCounts = append(recordCounts, recordCount)
	}}
	f.reopen()
	f.maintainIndexFiles()
	require.IsDecreasing(t, recordCounts)
	require.Len(t, recordCounts, 4)
	f.requireEveryState()
}
