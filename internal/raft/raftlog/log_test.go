package raftlog

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// testSegmentSize holds the header and 13 small frames.
const testSegmentSize = 14 * blockSize

func getTestOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "log", SegmentSize: testSegmentSize, CacheSize: 6 << 10}
}

func openTestLog(t testing.TB, fs vfs.FS) *Log {
	l, err := Open(getTestOptions(fs))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	return l
}

// newEntry derives the data from the position.
func newEntry(index, term uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: bytes.Repeat([]byte{byte(index*31 + term)}, size)}
}

// appendEntries writes one frame for each entry.
func appendEntries(t testing.TB, g *Group, count int) {
	for range count {
		require.NoError(t, g.Commit(Write{Entries: []*raftpb.Entry{newEntry(g.LastPosition().Index+1, 1, 200)}}))
	}
}

func requireEntries(t testing.TB, g *Group, first, last uint64) {
	t.Helper()
	require.Equal(t, [2]uint64{first, last}, [2]uint64{g.FirstIndex(), g.LastPosition().Index})
	entries, err := g.ReadEntries(first, last+1, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, int(last+1-first))
	for i, entry := range entries {
		require.Equal(t, newEntry(first+uint64(i), 1, 200).Data, entry.Data)
	}
}

func TestLargeEntriesStayDecodedUpToTheCacheSize(t *testing.T) {
	const cacheSize, entryCount = 4 << 20, 100
	for entrySize, limit := range map[int]int{largeEntryBytes / 2: cacheSize / entryCacheDivisor, 2 * largeEntryBytes: cacheSize} {
		l, err := Open(Options{FS: vfs.NewMem(), Directory: "log", CacheSize: cacheSize})
		require.NoError(t, err)
		g := l.Group(1)
		for index := range uint64(entryCount) {
			require.NoError(t, g.Commit(Write{Entries: []*raftpb.Entry{newEntry(index+1, 1, entrySize)}}))
		}
		entries, err := g.DeferredEntries(1, entryCount+1, math.MaxUint64)
		require.NoError(t, err)
		decodedBytes := len(slices.DeleteFunc(entries, isDeferred)) * entrySize
		require.LessOrEqual(t, decodedBytes, limit)
		require.Greater(t, decodedBytes, limit*3/4)
		require.NoError(t, l.Close())
	}
}

func TestReadsRespectBoundsAndTheSizeLimit(t *testing.T) {
	l := openTestLog(t, vfs.NewMem())
	g := l.Group(1)
	appendEntries(t, g, 30)
	require.NoError(t, l.Truncate(map[*Group]uint64{g: 5}))
	requireEntries(t, g, 6, 30)
	require.Equal(t, int64(25*(200+entryOverhead)), l.LiveBytes())

	_, err := g.ReadEntries(5, 7, 1000)
	require.ErrorIs(t, err, ErrCompacted)
	_, err = g.ReadEntries(30, 32, 1000)
	require.ErrorIs(t, err, ErrUnavailable)
	require.True(t, g.Contains(Position{Index: 5, Term: 1}))
	require.False(t, g.Contains(Position{Index: 4, Term: 1}))
	for maxBytes, expected := range map[uint64]int{0: 1, 3 * (200 + entryOverhead): 3} {
		entries, err := g.ReadEntries(6, 31, maxBytes)
		require.NoError(t, err)
		require.Len(t, entries, expected)
	}
}

func TestDeferredEntryIsNotLoadedAfterItsReplacement(t *testing.T) {
	g := openTestLog(t, vfs.NewMem()).Group(1)
	appendEntries(t, g, 30)
	deferred, err := g.DeferredEntries(2, 3, 0)
	require.NoError(t, err)
	require.True(t, isDeferred(deferred[0]))
	require.Len(t, deferred[0].Data, 200)
	require.NoError(t, g.Commit(Write{Entries: []*raftpb.Entry{newEntry(2, 2, 200)}}))
	_, err = g.Load(deferred)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestWritesQueuedDuringAnFsyncShareTheNextFrame(t *testing.T) {
	l := openTestLog(t, vfs.NewMem())
	blocked, unblock := make(chan struct{}), make(chan struct{})
	require.NoError(t, l.Group(0).Enqueue(Write{}, func(error) { close(blocked); <-unblock }))
	<-blocked
	for id := range uint32(50) {
		require.NoError(t, l.Group(id).Enqueue(Write{Entries: []*raftpb.Entry{newEntry(1, 1, 200)}}, func(error) {}))
	}
	require.Greater(t, l.QueuedBytes(), int64(50*200))
	close(unblock)
	require.NoError(t, l.WaitDurable())
	require.Equal(t, uint64(1), l.Sequence())
	require.Zero(t, l.QueuedBytes())
	requireEntries(t, l.Group(49), 1, 1)
}

func TestStagedWritesWaitForFlush(t *testing.T) {
	l := openTestLog(t, vfs.NewMem())
	var pending sync.WaitGroup
	for id := range uint32(50) {
		pending.Add(1)
		require.NoError(t, l.Group(id).Stage(Write{Entries: []*raftpb.Entry{newEntry(1, 1, 200)}}, func(error) { pending.Done() }))
		runtime.Gosched()
	}
	require.Zero(t, l.Sequence())
	l.Flush()
	pending.Wait()
	require.Equal(t, uint64(1), l.Sequence())
}

// The real file system is written with direct I/O and read through the page cache, which must not go stale.
func TestRealFilesAreFilledRecycledAndReadBack(t *testing.T) {
	t.Parallel()
	options := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentSize: (fillFrameCount + 8) * blockSize, CacheSize: 1}
	l, err := Open(options)
	require.NoError(t, err)
	g := l.Group(1)
	appendEntries(t, g, fillFrameCount)
	require.Eventually(t, func() bool {
		info, err := os.Stat(options.formatPath(2, segmentSuffix))
		return err == nil && info.Size() == options.SegmentSize
	}, time.Minute, time.Millisecond)
	for l.listSegments()[len(l.listSegments())-1].number < 5 {
		appendEntries(t, g, 1)
		last := g.LastPosition().Index
		entries, err := g.ReadEntries(last, last+1, 0)
		require.NoError(t, err)
		require.Equal(t, newEntry(last, 1, 200).Data, entries[0].Data)
		if last%100 == 0 {
			require.NoError(t, errors.Join(l.Truncate(map[*Group]uint64{g: last - 50}), l.Compact()))
		}
	}
	first, last := g.FirstIndex(), g.LastPosition().Index
	require.NoError(t, l.Close())
	l, err = Open(options)
	require.NoError(t, err)
	requireEntries(t, l.Group(1), first, last)
	require.NoError(t, l.Close())
}

func TestUnfilledSegmentEndsOnceTheNextIsFilled(t *testing.T) {
	t.Parallel()
	options := Options{FS: vfs.NewMem(), Directory: "log", SegmentSize: 8 << 20}
	l, err := Open(options)
	require.NoError(t, err)
	g := l.Group(1)
	appendEntries(t, g, fillFrameCount)
	require.Eventually(t, func() bool { return l.allocator.filledNumber.Load() == 2 }, time.Minute, time.Millisecond)
	appendEntries(t, g, 2*fillFrameCount)
	require.Len(t, l.listSegments(), 2, "the filled segment continues")
	require.NoError(t, l.Close())

	l, err = Open(options)
	require.NoError(t, err)
	requireEntries(t, l.Group(1), 1, 3*fillFrameCount)
	require.NoError(t, l.Close())
}

func TestRingHoldsOnlyTheNewestBytes(t *testing.T) {
	ring, buffer := frameRing{contents: make([]byte, 8)}, make([]byte, 4)
	ring.append([]byte("abcde"), 0)
	require.False(t, ring.read(buffer, -1))
	ring.append([]byte("fghijklmnopqr"), 0)
	for position, expected := range map[int64]string{9: "", 10: "klmn", 14: "opqr", 15: ""} {
		if isFound := ring.read(buffer, position); assert.Equal(t, expected != "", isFound, "position=%d", position) && isFound {
			require.Equal(t, expected, string(buffer))
		}
	}
}

func TestCompactionMovesAStragglerOutOfDeadSegments(t *testing.T) {
	fs := vfs.NewMem()
	l := openTestLog(t, fs)
	idle, straggler, busy := l.Group(0), l.Group(1), l.Group(2)
	require.NoError(t, idle.Commit(Write{HardState: &HardState{Term: 3, Vote: 9}, Metadata: []byte("metadata")}))
	appendEntries(t, straggler, 2)

	var readers sync.WaitGroup
	var isDone atomic.Bool
	readers.Go(func() {
		for !isDone.Load() {
			if entries, err := straggler.ReadEntries(1, 2, 0); err != nil || !bytes.Equal(entries[0].Data, newEntry(1, 1, 200).Data) {
				t.Errorf("concurrent read: entries=%v error=%v", entries, err)
				return
			}
		}
	})
	for range 10 {
		appendEntries(t, busy, 100)
		require.Greater(t, busy.FindRetentionIndex(2*testSegmentSize), busy.LastPosition().Index-40)
		require.Zero(t, busy.FindRetentionIndex(l.DiskBytes()))
		require.NoError(t, l.Truncate(map[*Group]uint64{busy: busy.LastPosition().Index}))
		require.NoError(t, l.Compact())
		require.LessOrEqual(t, l.DiskBytes(), int64(3*testSegmentSize))
	}
	isDone.Store(true)
	readers.Wait()
	require.NoError(t, l.Close())
	names, err := fs.List("log")
	require.NoError(t, err)
	require.LessOrEqual(t, len(names), 3+maxSpareFiles+2)

	l = openTestLog(t, fs)
	requireEntries(t, l.Group(1), 1, 2)
	requireEntries(t, l.Group(2), 1001, 1000)
	require.Equal(t, HardState{Term: 3, Vote: 9}, l.Group(0).HardState())
	require.Equal(t, "metadata", string(l.Group(0).Metadata()))
}

// editFile passes the contents without the zeros that pad the last block.
func editFile(t *testing.T, fs vfs.FS, path string, edit func(contents []byte)) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	edit(bytes.TrimRight(contents, "\x00"))
	_, err = file.WriteAt(contents, 0)
	require.NoError(t, errors.Join(err, file.Close()))
}

// writeSegments returns a closed log of 45 entries in one frame each, and its segments.
func writeSegments(t *testing.T) (*vfs.MemFS, []string) {
	fs := vfs.NewMem()
	l := openTestLog(t, fs)
	appendEntries(t, l.Group(1), 45)
	var paths []string
	for _, s := range l.listSegments() {
		paths = append(paths, l.options.formatPath(s.number, segmentSuffix))
	}
	require.NoError(t, l.Close())
	require.Len(t, paths, 4)
	return fs, paths
}

func TestTornLastFrameIsDropped(t *testing.T) {
	fs, paths := writeSegments(t)
	editFile(t, fs, paths[3], func(contents []byte) { contents[len(contents)-1] ^= 1 })
	l := openTestLog(t, fs)
	requireEntries(t, l.Group(1), 1, 44)
	require.Equal(t, uint64(44), l.Sequence())
	appendEntries(t, l.Group(1), 2)
	require.NoError(t, l.Close())
	requireEntries(t, openTestLog(t, fs).Group(1), 1, 46)
}

func TestDamageBeforeTheLastFrameIsCorruption(t *testing.T) {
	flipByte := func(segmentIndex, offset int) func(vfs.FS, []string) {
		return func(fs vfs.FS, paths []string) {
			editFile(t, fs, paths[segmentIndex], func(contents []byte) { contents[(offset+len(contents))%len(contents)] ^= 1 })
		}
	}
	removeSegment := func(segmentIndex int) func(vfs.FS, []string) {
		return func(fs vfs.FS, paths []string) { require.NoError(t, fs.Remove(paths[segmentIndex])) }
	}
	for name, damage := range map[string]func(vfs.FS, []string){
		"segment header":                 flipByte(1, 17),
		"frame header in last segment":   flipByte(3, blockSize+17),
		"entry in last segment":          flipByte(3, 2*blockSize+200),
		"last frame of an older segment": flipByte(2, -1),
		"missing first segment":          removeSegment(0),
		"missing middle segment":         removeSegment(2),
	} {
		fs, paths := writeSegments(t)
		damage(fs, paths)
		_, err := Open(getTestOptions(fs))
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	fs, paths := writeSegments(t)
	editFile(t, fs, paths[0], func(contents []byte) {
		contents[8] = formatVersion + 1
		byteOrder.PutUint32(contents[24:], computeChecksum(0, contents[:24]))
	})
	_, err := Open(getTestOptions(fs))
	require.ErrorContains(t, err, "format_version=3, expected 1 or 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestDamageFoundByAReadFailsTheLog(t *testing.T) {
	fs, paths := writeSegments(t)
	l := openTestLog(t, fs)
	editFile(t, fs, paths[0], func(contents []byte) { contents[len(contents)-1] ^= 1 })
	_, err := l.Group(1).ReadEntries(1, 46, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
	<-l.Done()
	require.ErrorIs(t, l.Err(), ErrCorrupt)
}

func TestFailedWriteIsNeverVisibleAndEndsTheLog(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData, errorfs.OpFilePreallocate} {
		var isFull atomic.Bool
		fs := vfs.NewCrashableMem()
		l := openTestLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() && op.Kind == kind {
				return syscall.ENOSPC
			}
			return nil
		})))
		g := l.Group(1)
		appendEntries(t, g, 3)
		isFull.Store(true)
		var err error
		last := uint64(3)
		for ; last < 100; last++ {
			if err = g.Commit(Write{Entries: []*raftpb.Entry{newEntry(last+1, 1, 200)}}); err != nil {
				break
			}
		}
		require.ErrorIs(t, err, syscall.ENOSPC, kind)
		isFull.Store(false)
		require.ErrorIs(t, g.Commit(Write{}), syscall.ENOSPC)
		require.Equal(t, last, g.LastPosition().Index)
		requireEntries(t, openTestLog(t, fs.CrashClone(vfs.CrashCloneCfg{})).Group(1), 1, last)
	}
}

// A preallocation that fails keeps the blocks that it has found, which are all that the disk had left.
func TestFailedPreallocationLeavesNoFile(t *testing.T) {
	fs := vfs.NewMem()
	l, err := Open(getTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	}))))
	require.NoError(t, err)
	require.ErrorIs(t, l.Probe(), syscall.ENOSPC)
	require.NoError(t, l.Close())
	names, err := fs.List("log")
	require.NoError(t, err)
	require.Equal(t, []string{lockFileName}, names)
}

func TestInvalidUseIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	_, err := Open(Options{FS: fs, Directory: "log", SegmentSize: 1})
	require.ErrorContains(t, err, "segment_size=1")
	l := openTestLog(t, fs)
	_, err = Open(getTestOptions(fs))
	require.ErrorContains(t, err, "lock raft log")
	require.ErrorContains(t, l.Group(1).Commit(Write{Entries: []*raftpb.Entry{newEntry(2, 1, 0)}}), "first_index=2, expected 1 to 1")
}
